package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// peerRig is a machine with a copy of a replicated inbox's folder. Its links pass through proxies, which can hold their bytes.
type peerRig struct {
	*rig
	cut         atomic.Bool
	cutFromLast atomic.Bool
	lag         atomic.Int64 // nanoseconds for which its links hold each read
}

const peerShards = 3

func copiesOfPeers(t *testing.T) (copies []Config) {
	dir := t.TempDir()
	must(Init(dir, InitOptions{Peers: []string{testkit.ServerAddress(), testkit.ServerAddress(), testkit.ServerAddress()}, Shards: peerShards}))
	for range 3 {
		own := t.TempDir()
		check(os.CopyFS(own, os.DirFS(dir)))
		check(errors.Join(os.Chmod(filepath.Join(own, keyFile), 0o600), os.Chmod(filepath.Join(own, peersKeyFile), 0o600)))
		c := must(LoadConfig(filepath.Join(own, ConfigFile)))
		c.Memory, c.withoutTokens, c.beginsEmpty = leastMemory, true, true
		copies = append(copies, c)
	}
	return copies
}

func startPeers(t *testing.T) []*peerRig { return startPeersWithin(testkit.Context(t), t) }

func startPeersWithin(ctx context.Context, t *testing.T) (peers []*peerRig) {
	for _, c := range copiesOfPeers(t) {
		identity, _, err := c.identity()
		peers = append(peers, &peerRig{rig: &rig{t: t, ctx: ctx, config: c, identity: must(identity, err)}})
	}
	for i, from := range peers {
		for j, address := range from.config.Peers[i+1:] {
			hold := func([]byte) error {
				time.Sleep(time.Duration(from.lag.Load() + peers[i+1+j].lag.Load()))
				for (from.cut.Load() || peers[i+1+j].cut.Load() || i+1+j == 2 && from.cutFromLast.Load()) && from.ctx.Err() == nil {
					time.Sleep(5 * time.Millisecond)
				}
				return nil
			}
			from.config.Peers[i+1+j] = testkit.Serve(t, func(near *net.TCPConn) {
				if far, err := net.Dial("tcp", address); err == nil {
					go func() { _, _ = io.Copy(exit{far, nil, hold}, near); far.Close() }()
					_, _ = io.Copy(near, exit{far, hold, nil})
				}
			})
		}
		from.run()
	}
	awaitSpread(peers)
	return peers
}

func (p *peerRig) run() {
	in, listener := must(Open(p.ctx, p.config)), must(net.Listen("tcp", "127.0.0.1:0"))
	p.Inbox, p.config.beginsEmpty = in, false
	p.address.Store(listener.Addr().String())
	go func() { _ = in.Serve(listener) }()
	p.t.Cleanup(func() { check(in.Close()) })
}

// awaitSpread waits until all is well, and each machine leads the shard with its own number.
func awaitSpread(peers []*peerRig) {
	for i, p := range peers {
		p.eventually("its own shard", func() bool {
			_, err := p.Status(p.ctx)
			group := p.replicas.Group(i).Status()
			return err == nil && group.Leader == i && len(group.Problems) == 0
		})
	}
}

// sourceIn returns a source of a shard, and fails the test if that ever has to connect again.
func (p *peerRig) sourceIn(shard int) *message.Stream {
	state := p.newState()
	for store.DatabaseOf(state.ID(), peerShards) != shard {
		state = p.newState()
	}
	var dials atomic.Int32
	return p.resumeVia(state, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) > 1 && !p.cut.Load() {
			p.t.Error("a source had to connect again")
		}
		return p.dial(ctx)
	})
}

// echoOnce repeats no call, uses no key, and waits without end.
func (p *peerRig) echoOnce(ctx context.Context, shard int) {
	last := map[StreamID]uint64{}
	for ctx.Err() == nil {
		page, err := p.Next(ctx, "echo", Step{Shard: shard + 1, Wait: time.Hour})
		for _, m := range page {
			if last[m.Stream]++; m.Number != last[m.Stream] {
				p.t.Errorf("message %d came in the place of %d", m.Number, last[m.Stream])
			}
			err = errors.Join(err, p.Delete(ctx, m.Ref))
			_, unsent := p.Post(ctx, Outgoing{Stream: m.Stream, Body: m.Body, Erase: true})
			err = errors.Join(err, unsent)
		}
		if err != nil && ctx.Err() == nil {
			p.t.Errorf("the service got %v", err)
		}
	}
}

// Its nine machines take every core, so other tests do not run beside it.
func TestNobodyOnTheOtherMachinesNoticesAFailover(t *testing.T) {
	t.Setenv("GOTMPDIR", testkit.QuietDir(t)) // for their folders
	for lost, fault := range []string{"cut off", "stopped", "killed and emptied"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			ctx, advanced := testkit.WhileAdvancing(t)
			peers := startPeersWithin(ctx, t)
			victim, others := peers[lost], slices.Delete(slices.Clone(peers), lost, lost+1)
			serving, stop := context.WithCancel(victim.ctx)
			var sources, service sync.WaitGroup
			var ending atomic.Bool
			defer func() { ending.Store(true); sources.Wait(); stop(); service.Wait() }()
			echoes := make([]atomic.Int64, 4*peerShards)
			for shard := range peerShards {
				service.Go(func() { others[shard%2].echoOnce(serving, shard) })
			}
			for i := range echoes {
				p := others[i%2]
				source := p.sourceIn(i % peerShards)
				sources.Go(func() {
					defer source.Close()
					for ; !ending.Load(); echoes[i].Add(1) {
						text := fmt.Sprint(echoes[i].Load(), strings.Repeat(".", i/9*300_000))
						err := p.send(source, text)
						if reply, unread := source.Receive(p.ctx); err != nil || string(reply.Body) != text {
							t.Errorf("the echo of %.9s was %.9s: %v, %v", text, reply.Body, err, unread)
							return
						}
					}
				})
			}
			progress := func() {
				for i := range echoes {
					goal := echoes[i].Load() + 3
					victim.eventually("echoes", func() bool { return echoes[i].Load() >= goal || t.Failed() })
					advanced()
				}
			}

			progress()
			if victim.cut.Store(fault != "stopped"); fault != "cut off" {
				check(victim.Close())
			}
			progress()
			if victim.cut.Store(false); fault == "killed and emptied" {
				check(os.RemoveAll(filepath.Join(victim.config.Dir, storeDir)))
			}
			if fault != "cut off" {
				victim.run()
			}
			awaitSpread(peers)
			if progress(); must(victim.Status(victim.ctx)).LossClaims != 0 {
				t.Error("a source has claimed a loss")
			}
		})
	}
}

func TestAMachineThatIsCutOffGivesNoReceiptAndNoPage(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	old, other := peers[0], peers[1]
	source := old.sourceIn(0)
	check(old.send(source, "deleted"))
	first := must(old.Next(old.ctx, "desk", Step{}))[0]
	old.cut.Store(true)
	delivery := must(source.Send(old.ctx, []byte("in vain")))
	var early sync.WaitGroup
	defer early.Wait()
	read := func() {
		if page, err := old.Next(old.ctx, "desk", Step{Shard: 1}); len(page) > 0 || !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("it gave %d messages, and %v", len(page), err)
		}
	}
	early.Go(read)
	check(other.Delete(other.ctx, first.Ref))
	read()
	brief, cancel := context.WithTimeout(old.ctx, 100*time.Millisecond)
	defer cancel()
	old.wantError(delivery.Wait(brief), context.DeadlineExceeded)
}

func TestTwoMachinesWithoutALinkCallEachOtherThroughTheThird(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	first, last := peers[0], peers[2]
	first.cutFromLast.Store(true)
	source := first.sourceIn(2)
	check(errors.Join(first.send(source, "there"), last.send(last.sourceIn(0), "back")))
	must(last.Reply(last.ctx, source.State().ID(), []byte("news"), ""))
	if reply := must(source.Receive(first.ctx)); string(reply.Body) != "news" {
		t.Errorf("got %q", reply.Body)
	}
}

// Nothing more happens once the machine is back, so no later notice can stand in for those that it missed.
func TestWhatAMachineMissedWakesItsReadersAndSources(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	absent, other := peers[0], peers[1]
	listener, banned := absent.sourceIn(1), absent.sourceIn(1)
	check(errors.Join(absent.send(listener, "hello"), absent.send(banned, "hello"), absent.Skip(absent.ctx, "desk")))
	grown, refusal := absent.store.Grown(2), make(chan error, 1)
	go func() { // a call that began after the refusal would connect again, to see if the ban is lifted
		_, err := banned.Receive(absent.ctx)
		refusal <- err
	}()
	absent.cut.Store(true)
	_, err := absent.Status(absent.ctx) // by then, its links have ended
	absent.wantError(err, kv.ErrUnavailable)
	must(other.Reply(other.ctx, listener.State().ID(), []byte("news"), ""))
	check(errors.Join(other.Ban(other.ctx, banned.State().ID(), true), other.send(other.sourceIn(1), "tip")))
	absent.cut.Store(false)

	if reply := must(listener.Receive(absent.ctx)); string(reply.Body) != "news" {
		t.Errorf("got %q", reply.Body)
	}
	absent.wantError(<-refusal, ErrBanned)
	select {
	case <-grown:
	case <-absent.ctx.Done():
		t.Error("no reader was woken")
	}
}

func TestAFileThatIsBeingPostedOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	peers := startPeers(t)
	p, content := peers[1], testkit.Random(2<<20)
	source := p.sourceIn(0)
	check(p.send(source, "hello"))
	cut := readerFunc(func([]byte) (int, error) { peers[0].cut.Store(true); return 0, io.EOF })
	halves := io.MultiReader(bytes.NewReader(content[:1<<20]), cut, bytes.NewReader(content[1<<20:]))
	must(p.ReplyFile(p.ctx, source.State().ID(), Attachment{"plan", int64(len(content))}, halves, ""))
	replies := must(p.store.Replies(p.ctx, source.State().ID(), 0, 9))
	stored := &store.PieceReader{Size: replies[0].Size, Piece: func(index int64) ([]byte, error) {
		return peers[2].store.Piece(p.ctx, source.State().ID(), replies[0].Position, index)
	}}
	if len(replies) != 1 || !bytes.Equal(must(io.ReadAll(stored)), content) {
		t.Errorf("there are %d replies, or the file differs", len(replies))
	}
	check(source.Close())
}

func TestSettingsThatDoNotSuitTheReplicasAreRefused(t *testing.T) {
	t.Parallel()
	used := copiesOfPeers(t)[0]
	check(must(Open(t.Context(), used)).Close())
	lone := t.TempDir()
	must(Init(lone, InitOptions{Address: "a.test:1"}))
	must(Config{Dir: lone}.foundPeers())
	for want, change := range map[string]func(*Config){
		"from 3 to":           func(c *Config) { c.Peers = c.Peers[:2] },
		"twice":               func(c *Config) { c.Peers = []string{"127.0.0.1", "127.0.0.2", " 127.0.0.1:7402"} },
		"the one for sources": func(c *Config) { c.Peers[2] = "127.0.0.1:7400" },
		"want HOST":           func(c *Config) { c.Peers[2] = "" },
		"inbox import":        func(c *Config) { c.Postgres = "postgres://127.0.0.1:1" },
		"want one of peers":   func(c *Config) { c.Peer = "127.0.0.9" },
		"replicas of peer 1":  func(c *Config) { c.Peer = c.Peers[1] },
		"and 3 shards":        func(c *Config) { c.Shards++ },
		"made for 3 peers":    func(c *Config) { c.Peers = append(c.Peers, "127.0.0.9") },
		"names no peers":      func(c *Config) { c.Peers, c.Shards = nil, 0 },
		"made with one shard": func(c *Config) { c.Dir = lone },
		"without store/":      func(c *Config) { c.Peers[0] = testkit.Serve(t, testkit.Echo) },
	} {
		c := used
		c.Peers = slices.Clone(c.Peers)
		change(&c)
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestATakenPortIsNotBlamedOnNAT(t *testing.T) {
	t.Parallel()
	c := copiesOfPeers(t)[0]
	c.Peers = []string{testkit.Serve(t, testkit.Echo), testkit.Serve(t, testkit.Echo), testkit.Serve(t, testkit.Echo)}
	for _, c.Peer = range []string{"", c.Peers[1]} {
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), "another program") {
			t.Errorf("as the peer %q: %v", c.Peer, err)
		}
	}
}

func TestTheFirstStatusShowsNoMoreRoomThanADiskHas(t *testing.T) {
	t.Parallel()
	var peers []*Inbox
	for _, c := range copiesOfPeers(t) {
		in := must(Open(t.Context(), c))
		defer in.Close()
		peers = append(peers, in)
	}
	disk := must(vfs.Default.GetDiskUsage(t.TempDir())).TotalBytes
	testkit.Eventually(t, "a status", func() bool {
		status, err := peers[0].Status(t.Context())
		if uint64(status.Room) > disk {
			t.Errorf("a disk of %d bytes has room for %d", disk, status.Room)
		}
		return err == nil
	})
}
