package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/testkit"
)

// runningPeer is one machine's Run.
type runningPeer struct {
	Config
	ended chan error
}

func runPeer(t *testing.T, c Config) runningPeer {
	ctx, stop := context.WithCancel(t.Context())
	ready, done := make(chan struct{}), make(chan struct{})
	c.Ready, c.Memory, c.withoutTokens = func() { close(ready) }, leastMemory, true
	c.Listen, c.API, c.Reporters = testkit.ServerAddress(), testkit.ServerAddress(), testkit.ServerAddress()
	c.OwnAddress = c.Listen
	p := runningPeer{c, make(chan error, 1)}
	go func() { p.ended <- Run(ctx, c); close(done) }()
	t.Cleanup(func() { stop(); <-done })
	select {
	case <-ready:
	case err := <-p.ended:
		t.Fatal(err)
	}
	return p
}

func awaitSettled(ctx context.Context, t *testing.T, remote *Remote) (all Replication) {
	testkit.Eventually(t, "the moves to end", func() bool {
		all, _ = remote.Replicas(ctx) // one that has failed is not settled
		return all.Settled
	})
	return all
}

func TestAServiceAndItsMessagesOutliveTheMachineThatTheyBeganAt(t *testing.T) {
	t.Setenv("GOTMPDIR", testkit.QuietDir(t)) // for the folders
	ctx := t.Context()
	var peers []runningPeer
	for _, c := range copiesOfPeers(t) {
		peers = append(peers, runPeer(t, c))
	}
	first := peers[0]
	service := must(Connect(first.Config))
	defer service.Close()
	awaitSettled(ctx, t, service)
	identity, _, _ := first.identity()
	sources := &rig{t: t, ctx: ctx, identity: identity}
	sources.address.Store(first.Listen)
	var want []string
	for i := range 4 * peerShards {
		source := sources.source()
		want = append(want, fmt.Sprintf("%02d", i))
		check(errors.Join(sources.send(source, want[i]), source.Close()))
	}

	if err := service.RemovePeer(ctx, first.Peers[0]); !errors.Is(err, errBadRequest) {
		t.Errorf("one of three machines was removed: %v", err)
	}
	var file bytes.Buffer
	added, dir := testkit.ServerAddress(), t.TempDir()
	elsewhere := first.Config // a folder whose own machine does not answer
	elsewhere.API = testkit.UnusedAddress()
	check(InvitePeer(ctx, elsewhere, added, "", &file))
	testkit.Eventually(t, "a notice that it has yet to join", func() bool {
		all := must(service.Replicas(ctx))
		return !all.Settled && strings.Contains(fmt.Sprint(all.Notices), added+" has been added")
	})
	must(Join(dir, &file, JoinOptions{}))
	newcomer := runPeer(t, settingsIn(dir))
	reporter := must(NewPinnedRemote(pinnedAddress(identity.ID(), []string{first.Reporters, peers[1].Reporters}), must(service.AddToken(ctx, "alice", false))))
	defer reporter.Close()
	var stored string
	reporter.OnNewKey(func(address string) { stored = address })
	check(service.RemovePeer(ctx, first.Peers[0]))
	if err := <-first.ended; !errors.Is(err, replica.ErrRemoved) {
		t.Errorf("the removed machine ended with %v", err)
	}
	all := awaitSettled(ctx, t, service)
	if len(all.Machines) != 3 || all.Machines[2].Peer != added || all.Machines[2].Copies != peerShards {
		t.Errorf("the machines are %+v", all.Machines)
	}
	testkit.Eventually(t, "the reporter to learn of the new machine", func() bool {
		streams, err := reporter.Streams(ctx, StreamID{}, 0)
		return err == nil && len(streams) == len(want) && strings.Contains(stored, newcomer.Reporters)
	})
	var got []string
	for shard := range peerShards {
		for _, m := range must(service.Next(ctx, "desk", Step{Shard: shard + 1})) {
			got = append(got, string(m.Body))
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the inbox has %v", got)
	}
}
