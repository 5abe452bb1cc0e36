package inbox

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// movingInbox has sources and a consumer that outlast its processes. The sources reach its first machine.
type movingInbox struct {
	founding bool // its replicas have yet to begin
	*rig
	newDir   func(testing.TB) string
	machines []*peerRig
	sources  []*message.Stream
	rounds   int
	restored atomic.Bool
}

func settingsIn(dir string) Config {
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	c.Memory, c.withoutTokens = leastMemory, true
	return c
}

func peerAddresses(count int) (peers []string) {
	for range count {
		peers = append(peers, testkit.ServerAddress())
	}
	return peers
}

func newMovingInbox(t *testing.T, options InitOptions) *movingInbox {
	return movingInboxIn(t, options, testing.TB.TempDir)
}

// newQuietInbox is for a test that restores several machines, which takes thousands of syncs in turn.
func newQuietInbox(t *testing.T, options InitOptions) *movingInbox {
	return movingInboxIn(t, options, testkit.QuietDir)
}

func movingInboxIn(t *testing.T, options InitOptions, newDir func(testing.TB) string) *movingInbox {
	dir := newDir(t)
	options.Address = "inbox.test:1"
	must(Init(dir, options))
	identity, _, err := settingsIn(dir).identity()
	m := &movingInbox{newDir: newDir, rig: &rig{t: t, ctx: testkit.Context(t), config: settingsIn(dir), identity: must(identity, err)}}
	m.machines, m.founding = []*peerRig{{rig: m.rig}}, m.config.isReplicated()
	m.runAll()
	for range 12 {
		m.sources = append(m.sources, m.source())
	}
	return m
}

// addMachines gives each new peer a copy of the folder without its store.
func (m *movingInbox) addMachines() {
	for len(m.machines) < len(settingsIn(m.config.Dir).Peers) {
		dir := m.newDir(m.t)
		for _, name := range folderFiles {
			if content, err := os.ReadFile(filepath.Join(m.config.Dir, name)); err == nil {
				check(os.WriteFile(filepath.Join(dir, name), content, 0o600))
			}
		}
		m.machines = append(m.machines, &peerRig{rig: &rig{t: m.t, ctx: m.ctx, config: settingsIn(dir)}})
	}
}

// runAll also resumes a store that has been restored.
func (m *movingInbox) runAll() {
	if m.runAsFound(); m.restored.Swap(false) {
		m.goOn()
	}
}

// restore first moves the old store aside.
func (m *movingInbox) restore(c Config, from io.Reader) error {
	m.restored.Store(true)
	moveAside(c.Dir)
	return Restore(testkit.Context(m.t), c, from)
}

func moveAside(dir string) {
	if exists(dir, storeDir) {
		check(os.Rename(filepath.Join(dir, storeDir), filepath.Join(dir, "store.old-"+rand.Text())))
	}
}

func (m *movingInbox) runAsFound() {
	m.addMachines()
	for _, p := range m.machines {
		p.config = settingsIn(p.config.Dir)
		p.run()
	}
	if m.founding {
		m.founding = false
		check(m.BeginEmpty(m.ctx))
	}
	m.eventually("all to be current", func() bool { return len(must(m.Replicas(m.ctx)).Problems) == 0 })
}

func (m *movingInbox) stopAll() {
	for _, p := range m.machines {
		check(p.Close())
	}
}

func (m *movingInbox) sendRound() {
	m.rounds++
	for _, source := range m.sources {
		check(m.send(source, fmt.Sprint(m.rounds)))
	}
}

// answerRound expects each source's last message once, and no other, and replies.
func (m *movingInbox) answerRound() {
	m.t.Helper()
	seen := map[StreamID]bool{}
	for page := must(m.Next(m.ctx, "desk", Step{})); len(page) > 0; page = must(m.Next(m.ctx, "desk", Step{Ack: Refs(page)})) {
		for _, got := range page {
			if string(got.Body) != fmt.Sprint(m.rounds) || seen[got.Stream] {
				m.t.Fatalf("round %d has %q", m.rounds, got.Body)
			}
			seen[got.Stream] = true
			must(m.Post(m.ctx, Outgoing{Stream: got.Stream, Body: bytes.Repeat(got.Body, 200_000)}))
		}
	}
	if len(seen) != len(m.sources) {
		m.t.Fatalf("round %d has %d messages", m.rounds, len(seen))
	}
}

// carriesOnAcross makes a move while messages are acknowledged and unread, and replies untaken.
func (m *movingInbox) carriesOnAcross(move func()) {
	m.t.Helper()
	first := m.rounds + 1
	m.sendRound()
	m.answerRound()
	m.sendRound()
	before := must(m.Status(m.ctx))
	move()
	m.runAll()
	if after := must(m.Status(m.ctx)); after.Bytes-after.Remembered != before.Bytes-before.Remembered || after.Remembered < before.Remembered { // sources that return add marks
		m.t.Errorf("%+v became %+v", before, after)
	}
	m.answerRound()
	m.sendRound()
	m.answerRound()
	for _, source := range m.sources {
		for round := first; round <= m.rounds; round++ {
			if reply := must(source.Receive(m.ctx)); string(reply.Body) != strings.Repeat(fmt.Sprint(round), 200_000) {
				m.t.Fatalf("reply %d is %.9q", round, reply.Body)
			}
		}
	}
	if claims := must(m.Status(m.ctx)).LossClaims; claims > 0 {
		m.t.Errorf("%d sources were told of a loss", claims)
	}
}

func TestSourcesAndConsumersCarryOnAcrossGrowing(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{0, 3} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			t.Parallel()
			m, peers := newMovingInbox(t, InitOptions{Shards: shards}), peerAddresses(3)
			if Grow(m.ctx, m.config.Dir, peers) == nil {
				t.Fatal("a running inbox grew")
			}
			m.carriesOnAcross(func() {
				m.stopAll()
				check(Grow(m.ctx, m.config.Dir, peers))
			})
		})
	}
}

// watchedBuffer calls a function when it is first given a text.
type watchedBuffer struct {
	bytes.Buffer
	text string
	do   func()
}

func (w *watchedBuffer) Write(p []byte) (int, error) {
	if do := w.do; do != nil && bytes.HasPrefix(p, []byte(w.text)) {
		w.do = nil
		do()
	}
	return w.Buffer.Write(p)
}

func (m *movingInbox) backUpTo(to io.Writer) {
	api, c := httptest.NewServer(m.Handler(must(m.config.token()))), m.config
	defer api.Close()
	c.API = api.Listener.Addr().String()
	check(Backup(m.ctx, c, to))
}

func TestSourcesAndConsumersCarryOnAcrossABackupThatLacksNothing(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{0, 3, 4} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			t.Parallel()
			m := newQuietInbox(t, InitOptions{Peers: peerAddresses(peers), Shards: 4})
			m.carriesOnAcross(func() {
				backup := watchedBuffer{text: "pages/2/0", do: func() {
					for i, p := range m.machines[:peers] {
						if group := p.replicas.Group(1); group != nil && group.Status().Leader == i {
							p.replicas.HandOver()
							return
						}
					}
				}}
				if m.backUpTo(&backup); peers > 0 && strings.Count(backup.String(), backup.text) < 2 {
					t.Error("no change of leader made it begin again")
				}
				m.stopAll()
				for _, p := range m.machines {
					check(m.restore(p.config, bytes.NewReader(backup.Bytes())))
					if held := shardsIn(filepath.Join(p.config.Dir, storeDir)); len(held) != 3*4/max(3, peers) {
						t.Errorf("a machine has %v", held)
					}
				}
			})
		})
	}
}

func TestABackupChangesTheNumberOfMachines(t *testing.T) {
	t.Parallel()
	m := newQuietInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 4})
	for _, count := range []int{4, 0} {
		m.carriesOnAcross(func() {
			var backup bytes.Buffer
			m.backUpTo(&backup)
			m.stopAll()
			peers := append([]string{}, peerAddresses(count)...)
			check(os.RemoveAll(filepath.Join(m.config.Dir, storeDir)))
			check(m.config.replaceSettings(fmt.Appendf(nil, "peers = %s", quote(peers)), "peers"))
			m.machines = m.machines[:1]
			m.addMachines()
			for i, p := range m.machines {
				c := settingsIn(p.config.Dir)
				if count > 0 {
					c.Peer = peers[i]
				}
				check(m.restore(c, bytes.NewReader(backup.Bytes())))
			}
		})
	}
}

func TestSourcesAreToldOfWhatARestoredBackupLacks(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 2})
	var backup bytes.Buffer
	m.sendRound()
	m.backUpTo(&backup)
	check(m.send(m.sources[0], "lost"))
	m.stopAll()
	for _, p := range m.machines {
		check(m.restore(p.config, bytes.NewReader(backup.Bytes())))
	}
	m.runAll()
	m.answerRound()
	if lost, whole := m.send(m.sources[0], "next"), m.send(m.sources[1], "next"); !errors.Is(lost, message.ErrLost) || whole != nil {
		t.Errorf("the source that lost a message got %v, and another %v", lost, whole)
	}
}

func TestABadBackupChangesNothing(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	var own, foreign bytes.Buffer
	m.backUpTo(&own)
	newMovingInbox(t, InitOptions{}).backUpTo(&foreign)
	flipped, end := bytes.Clone(own.Bytes()), bytes.Index(own.Bytes(), []byte(digestEntry))
	flipped[bytes.Index(flipped, []byte("pages/1/0"))+512+20] ^= 1
	m.carriesOnAcross(func() {
		m.stopAll()
		for i, bad := range [][]byte{nil, []byte("text"), foreign.Bytes(), flipped, own.Bytes()[:end], own.Bytes()[:end-600]} {
			dir := filepath.Join(m.config.Dir, storeDir)
			check(os.Rename(dir, dir+".old"))
			if Restore(m.ctx, m.config, bytes.NewReader(bad)) == nil {
				t.Fatalf("number %d was restored", i)
			}
			if made, _ := partsOfStore(dir); len(made) > 0 {
				t.Fatalf("number %d has left %q", i, made)
			}
			check(errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)))
		}
	})
}

func TestAnInterruptedRestoreOfSeveralShardsIsNotOpened(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.carriesOnAcross(func() {
		var backup bytes.Buffer
		m.backUpTo(&backup)
		m.stopAll()
		check(errors.Join(os.WriteFile(filepath.Join(m.config.Dir, storeDir, "RESTORING"), nil, 0o600), os.RemoveAll(m.config.shardDir(1))))
		if _, err := Open(m.ctx, m.config); err == nil {
			t.Fatal("it opened")
		}
		m.restored.Store(true)
		check(Restore(m.ctx, m.config, &backup))
	})
}

func TestReplacingSettingsLeavesTheOthersAsWritten(t *testing.T) {
	t.Parallel()
	c := Config{Dir: t.TempDir()}
	path := filepath.Join(c.Dir, ConfigFile)
	check(os.WriteFile(path, []byte("\ufeff# ours\r\n 'Postgres' = 'a'\r\nmore_postgres = [\r\n 'b', # ]\r\n]\r\nretention = '9d' # why"), 0o600))
	check(c.replaceSettings([]byte("\nshards = 2\n"), "postgres", "more_postgres"))
	if got := string(must(os.ReadFile(path))); got != "# ours\r\nretention = '9d' # why\nshards = 2\n" {
		t.Errorf("got %q", got)
	}
}

func TestAStartRemovesTheDraftOfAKilledRestore(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	m.stopAll()
	draft := must(m.config.draftStore())
	check(draft.atHome().removeDraft())
	if _, err := os.Stat(draft.Dir); err != nil {
		t.Fatalf("a draft in the making: %v", err)
	}
	draft.unlock(0)
	m.runAll()
	if _, err := os.Stat(draft.Dir); err == nil {
		t.Error("the draft is still there")
	}
}
