package inbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestAFolderThatHasLostItsMastheadResumesOnlyOnceItIsGivenOne(t *testing.T) {
	t.Parallel()
	ctx, key, dir := testkit.Context(t), seal.NewNewsroomKey(), t.TempDir()
	cards := seal.Cards{must(seal.NewKey("alice")).Card(), must(seal.NewKey("bob")).Card()}
	first := must(key.Sign(cards, seal.Stamp{}, time.Now(), time.Hour))
	revoking := must(key.Sign(cards[1:], first.Stamp, time.Now(), time.Hour))
	m := newMovingInbox(t, InitOptions{})
	check(m.SetMasthead(ctx, first.Text()))
	var backup bytes.Buffer
	m.backUpTo(&backup)
	m.stopAll()

	restore := func(c Config) (_ *Inbox, resume func() error) {
		moveAside(dir)
		check(Restore(ctx, c, bytes.NewReader(backup.Bytes())))
		in := must(Open(ctx, settingsIn(dir)))
		check(in.followMasthead(ctx)) // as a source who waits has it do
		return in, func() error { return in.Resume(ctx, WentBackSendReplies, must(in.Status(ctx)).Held.AsOf) }
	}
	in, _ := restore(Config{Dir: dir, Alone: true})
	check(errors.Join(in.Close(), os.Remove(dir+"/"+presumedFile)))
	in, resume := restore(settingsIn(dir)) // whose folder now has the backup's masthead
	if err := resume(); !errors.Is(err, errUnconfirmed) {
		t.Fatalf("with the backup's masthead, resuming gave %v", err)
	}
	check(errors.Join(in.SetMasthead(ctx, revoking.Text()), resume(), in.Close()))

	in, resume = restore(settingsIn(dir))
	check(errors.Join(resume(), in.Close()))
}

func TestEveryReplicaOfATipLineKeepsTheLatestMasthead(t *testing.T) {
	t.Parallel()
	var peers []runningPeer
	for _, c := range copiesOfPeers(t) {
		peers = append(peers, runPeer(t, c))
	}
	key, cards, signed := seal.NewNewsroomKey(), seal.Cards{must(seal.NewKey("alice")).Card()}, seal.Masthead{}
	for _, at := range peers[:2] {
		service := must(ConnectHere(at.Config))
		defer service.Close()
		awaitSettled(t.Context(), t, service)
		signed = must(key.Sign(cards, signed.Stamp, time.Now(), time.Hour))
		check(service.SetMasthead(t.Context(), signed.Text()))
	}
	for _, p := range peers {
		testkit.Eventually(t, "its folder to have the latest", func() bool {
			text, _ := os.ReadFile(filepath.Join(p.Dir, mastheadFile))
			return string(text) == signed.Text()
		})
	}
}
