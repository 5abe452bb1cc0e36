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

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// fleet is an inbox whose machines come and go while a source in each shard sends numbered messages.
type fleet struct {
	*rig // its Inbox is any machine that stays

	members []*member // by number
	places  sync.Map  // the running members, by own_address

	saved   [fleetShards]atomic.Int64
	slowest atomic.Int64 // of the receipts, in milliseconds
	hush    func()
}

type member struct {
	*Inbox
	dir, peer string
	barred    atomic.Bool
	ended     chan error // Serve's result
}

const fleetShards = 4

func newFleet(t *testing.T, zones ...string) *fleet {
	ctx, cancel := context.WithTimeout(t.Context(), 3*testkit.Patience)
	t.Cleanup(cancel)
	dir, peers := t.TempDir(), peerAddresses(len(zones))
	for i, zone := range zones {
		peers[i] += "=" + zone
	}
	must(Init(dir, InitOptions{Address: "inbox.test:1", Peers: peers, Shards: fleetShards}))
	identity, _, err := settingsIn(dir).identity()
	f := &fleet{rig: &rig{t: t, ctx: ctx, identity: must(identity, err)}}
	for _, peer := range peers {
		f.run(f.copyFolder(dir, parsePeer(peer).Address))
	}
	f.Inbox = f.members[0].Inbox
	check(f.BeginEmpty(ctx))
	f.settle()
	f.talk()
	return f
}

func (f *fleet) copyFolder(from, peer string) *member {
	m := &member{dir: testkit.QuietDir(f.t), peer: peer}
	for _, name := range append([]string{mapFile}, folderFiles...) {
		if content, err := os.ReadFile(filepath.Join(from, name)); err == nil {
			check(os.WriteFile(filepath.Join(m.dir, name), content, 0o600))
		}
	}
	f.members = append(f.members, m)
	return m
}

func (m *member) settings() Config {
	c := settingsIn(m.dir)
	_, port, _ := net.SplitHostPort(m.peer)
	c.Peer, c.OwnAddress, c.HealAfter, c.Barred = m.peer, "machine.test:"+port, Duration(leastHealAfter), m.barred.Load
	return c
}

func (f *fleet) run(m *member) {
	in, listener, ended := must(Open(f.ctx, m.settings())), must(net.Listen("tcp", "127.0.0.1:0")), make(chan error, 1)
	m.Inbox, m.ended = in, ended
	f.places.Store(in.peers.place, listener.Addr().String())
	go func() {
		err := in.Serve(listener)
		f.places.Delete(in.peers.place)
		ended <- err
	}()
	f.t.Cleanup(func() { check(in.Close()) })
}

func (f *fleet) stop(members ...*member) {
	for _, m := range members {
		check(m.Close())
		check(<-m.ended)
		f.eventually("its port to be free", func() bool { // another test's child has every socket until its exec
			listener, err := net.Listen("tcp", m.peer)
			return err == nil && listener.Close() == nil
		})
	}
}

// add gives the new machine a copy of the first that runs.
func (f *fleet) add(zone string) *member {
	peer := testkit.ServerAddress()
	f.eventually("a peer to be added", func() bool { return f.AddPeer(f.ctx, peer, zone) == nil })
	return f.copyFolder(f.members[f.replicas.Self()].dir, peer)
}

func (f *fleet) remove(members ...*member) {
	for _, m := range members {
		f.eventually("a peer to be asked to leave", func() bool { return f.RemovePeer(f.ctx, m.peer) == nil })
	}
}

// dialPlace takes the inbox's address to any machine that runs.
func (f *fleet) dialPlace(ctx context.Context, place string) (net.Conn, error) {
	address, found := f.places.Load(place)
	for _, running := range f.places.Range {
		if !found && place == "inbox.test:1" {
			address, found = running, true
		}
	}
	if !found {
		return nil, errCut
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
}

func fleetText(number int64) string {
	return fmt.Sprint(number, strings.Repeat(".", int(number%50/49)*200_000))
}

func (f *fleet) talk() {
	var sources sync.WaitGroup
	var ending atomic.Bool
	f.hush = func() { ending.Store(true); sources.Wait() }
	f.t.Cleanup(f.hush)
	for shard := range fleetShards {
		state := f.newState()
		for store.DatabaseOf(state.ID(), fleetShards) != shard {
			state = f.newState()
		}
		source := message.OpenAt(f.ctx, state, message.Route{Dial: f.dialPlace})
		sources.Go(func() {
			defer source.Close()
			for saved := &f.saved[shard]; !ending.Load(); saved.Add(1) {
				began := time.Now()
				if err := f.send(source, fleetText(saved.Load())); err != nil {
					f.t.Errorf("shard %d, message %d: %v", shard+1, saved.Load(), err)
					return
				}
				f.slowest.Store(max(f.slowest.Load(), time.Since(began).Milliseconds()))
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}

func (f *fleet) awaitReceipts() {
	for shard := range f.saved {
		goal := f.saved[shard].Load() + 3
		f.eventually("receipts", func() bool { return f.saved[shard].Load() >= goal || f.t.Failed() })
	}
}

func (f *fleet) await(what string, holds func(Replication) bool) {
	f.t.Helper()
	for {
		all, err := f.Replicas(f.ctx)
		if err != nil {
			f.t.Fatalf("never: %s: %+v", what, all)
		} else if holds(all) {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (f *fleet) settle() { f.await("rest", func(all Replication) bool { return all.Settled }) }

// wantFolders waits until each machine has so many replicas on its disk.
func (f *fleet) wantFolders(count int, members ...*member) {
	for _, m := range members {
		f.eventually(fmt.Sprint(count, " folders"), func() bool { return len(shardsIn(filepath.Join(m.dir, storeDir))) == count })
	}
}

// wantAllSaved expects each message that has a receipt once, in order.
func (f *fleet) wantAllSaved() {
	f.hush()
	name, read := fmt.Sprint("desk-", time.Now().UnixNano()), [fleetShards]int64{}
	for page := must(f.Next(f.ctx, name, Step{})); len(page) > 0; page = must(f.Next(f.ctx, name, Step{Ack: Refs(page)})) {
		for _, m := range page {
			shard := store.DatabaseOf(m.Stream, fleetShards)
			if read[shard]++; string(m.Body) != fleetText(read[shard]-1) {
				f.t.Fatalf("shard %d has %.9q in the place of %d", shard+1, m.Body, read[shard]-1)
			}
		}
	}
	for shard := range read {
		if saved := f.saved[shard].Load(); read[shard] != saved {
			f.t.Errorf("shard %d has %d of %d messages", shard+1, read[shard], saved)
		}
	}
	f.t.Logf("of %v messages, the slowest receipt took %d ms", read, f.slowest.Load())
}

func (f *fleet) wantRemoved(m *member) {
	select {
	case err := <-m.ended:
		f.wantError(err, replica.ErrRemoved)
	case <-f.ctx.Done():
		f.t.Fatal("a removed machine runs on")
	}
	if _, err := m.Status(f.ctx); err == nil {
		f.t.Error("a removed machine answers")
	}
	f.wantFolders(0, m)
	check(m.Close())
}

func TestAnInboxGrowsToSixAndGoesOnWithoutItsFirstThree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "")
	f.awaitReceipts()
	early, first := testkit.QuietDir(t), f.members[0] // on the members' file system, for the rename below
	f.Inbox = f.members[1].Inbox
	f.stop(first)
	check(os.CopyFS(early, os.DirFS(first.dir)))
	f.run(first)

	for range 3 {
		f.run(f.add(""))
	}
	f.settle()
	f.wantFolders(2, f.members...)
	old, later := f.members[:3], f.members[3:]
	f.Inbox = later[0].Inbox
	f.remove(old...)
	for _, m := range old {
		f.wantRemoved(m)
	}
	f.wantFolders(fleetShards, later...)
	f.awaitReceipts()
	f.wantAllSaved()

	// A removed machine returns with its store from before any move.
	check(errors.Join(os.RemoveAll(filepath.Join(first.dir, storeDir)), os.Rename(filepath.Join(early, storeDir), filepath.Join(first.dir, storeDir))))
	f.run(first)
	f.wantRemoved(first)

	// The others start again from their own disks, of which one is empty.
	f.stop(later...)
	moveAside(later[1].dir)
	for _, m := range later {
		f.run(m)
	}
	f.Inbox = later[1].Inbox
	f.settle()
	f.wantFolders(fleetShards, later...)
	f.wantAllSaved()
	f.restoreOnto(later)
	f.wantAllSaved()
}

// restoreOnto numbers some machines anew, and then has the inbox grow again.
func (f *fleet) restoreOnto(members []*member) {
	var backup bytes.Buffer
	f.config = members[0].settings()
	(&movingInbox{rig: f.rig}).backUpTo(&backup)
	f.stop(members...)
	var peers []string
	for _, m := range members {
		peers = append(peers, m.peer)
	}
	for _, m := range members {
		moveAside(m.dir)
		if err := Restore(f.ctx, m.settings(), bytes.NewReader(backup.Bytes())); err == nil || !strings.Contains(err.Error(), string(quote(peers))) {
			f.t.Fatalf("a restore onto the machines that have gone gave %v", err)
		}
		check(m.settings().replaceSettings(fmt.Appendf(nil, "peers = %s", quote(peers)), "peers"))
		check(Restore(f.ctx, m.settings(), bytes.NewReader(backup.Bytes())))
		f.run(m)
	}
	f.members, f.Inbox = slices.Clone(members), members[0].Inbox
	f.settle()
	f.goOn()
	f.run(f.add(""))
	f.settle()
	f.wantFolders(3, f.members...)
}

func TestAMachineThatIsGoneIsReplacedInItsZoneAndErasesWhenItReturns(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "east", "west", "north", "east")
	gone, heir := f.members[0], f.members[3]
	f.Inbox = heir.Inbox
	f.awaitReceipts()
	f.stop(gone)
	f.wantFolders(fleetShards, heir)
	f.await("three copies", func(all Replication) bool { return len(all.Problems) == 0 })
	f.awaitReceipts()

	// It bears the next fault, and an operator can go on after a third.
	f.stop(f.members[1], f.members[2])
	f.run(f.members[2])
	check(f.GoOnWithout(f.ctx, f.members[1].peer))
	f.awaitReceipts()
	f.run(f.members[1])
	f.remove(gone)
	f.settle()
	f.run(gone) // with its whole disk, and the first map
	f.wantRemoved(gone)
	f.wantAllSaved()
}

func TestANewMachineIsOfferedToSourcesOnlyOnceExitsMayReachIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "")
	added := f.add("")
	added.barred.Store(true)
	f.run(added)
	f.settle()
	f.eventually("it to hear the others", func() bool { return added.peers.count() == 4 })
	if added.announce(); f.peers.count() != 3 {
		t.Errorf("sources are told of %d machines", f.peers.count())
	}
	added.barred.Store(false)
	f.eventually("it to be offered", func() bool { return f.peers.count() == 4 })
	f.wantAllSaved()
}

func TestWhatARemovedMachineHasKeptCanBeRead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "", "", "", "")
	f.awaitReceipts()
	f.hush()
	f.settle()
	gone := f.members[3]
	if BackupStopped(f.ctx, gone.settings(), io.Discard) == nil {
		t.Error("a running machine's disk was read")
	}
	f.stop(gone)
	f.remove(gone)
	f.settle()

	var backup bytes.Buffer
	spare := Config{Dir: t.TempDir(), Alone: true}
	check(BackupStopped(f.ctx, gone.settings(), &backup))
	check(Restore(f.ctx, spare, &backup))
	f.Inbox = must(Open(f.ctx, settingsIn(spare.Dir)))
	defer f.Close()
	streams := must(f.Streams(f.ctx, StreamID{}, 0))
	if held := must(f.Status(f.ctx)).Held != nil; !held || len(streams) != 3 {
		t.Errorf("it has %d streams of the machine's 3 shards, and is held: %v", len(streams), held)
	}
	for _, stream := range streams {
		if first := must(f.ReadStream(f.ctx, stream.ID, Ref{}, 0))[0]; string(first.Body) != fleetText(0) {
			t.Errorf("a stream begins with %.9q", first.Body)
		}
	}
}

func TestAnAddedMachineTakesOverItsShareOfTheStreams(t *testing.T) {
	t.Parallel()
	const share = 12
	f := newFleet(t, "", "", "")
	var idle []*message.Stream
	for len(idle) < share*fleetShards {
		if state := f.newState(); store.DatabaseOf(state.ID(), fleetShards) == len(idle)%fleetShards {
			source := message.OpenAt(f.ctx, state, message.Route{Dial: f.dialPlace})
			defer source.Close()
			must(source.Welcome(f.ctx))
			idle = append(idle, source)
		}
	}
	added := f.add("")
	f.run(added)
	f.settle()
	f.eventually("two thirds of its share", func() bool {
		count := 0
		added.eachSession(func(*session) bool { count++; return true })
		return count >= share*2/3
	})
	f.wantAllSaved()
	for _, source := range idle {
		check(f.send(source, "still here"))
	}
}
