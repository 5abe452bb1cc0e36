package directory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
)

// drawsFromTheTruth checks that a client is given the consensus in force, and soon.
func (w *world) drawsFromTheTruth(client *node, limit time.Duration) {
	w.t.Helper()
	doc, err := client.InForce(w.within(limit))
	if err != nil || doc.Hash() != w.inForce().Hash() || time.Until(client.Now()).Abs() > clockTolerance(epoch) {
		w.t.Fatalf("epoch %d is in force, and the client has %d at %v: %v", w.inForce().Epoch, client.view.Load().newestEpoch(), client.Now(), err)
	}
	if dials := client.dials.Load(); dials > 0 {
		w.t.Fatalf("the client showed its address to the authorities %d times", dials)
	}
}

func TestAClientWithEntriesNeverContactsAnAuthority(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Minute, 20 * time.Minute, -400 * day, 400 * day} {
		inWorld(t, func(t *testing.T, w *world) {
			w.servers[0].silent.Store(true)
			relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
			w.name(relay.ServeMirror, silent, relay.ServeMirror, silent, silent, silent, silent)
			client := w.follow(dir, skew, relay.ServeMirror)
			w.drawsFromTheTruth(client, 20*time.Second)
			synctest.Wait() // an entry that was asked in the same instant may not be counted yet
			others := client.others.Load()
			w.inStep(2*epoch, client)
			if client.others.Load() != others {
				t.Error("the client asked others, though its own entry delivered")
			}

			client.stop()
			time.Sleep(MaxStaleness + day + epoch/2)
			client = w.follow(dir, -skew, silent) // its entry has gone, and its clock is wrong anew
			w.drawsFromTheTruth(client, 30*time.Second)
			for range 3 {
				time.Sleep(epoch)
				w.drawsFromTheTruth(client, 10*time.Second)
			}
		})
	}
}

// replaying serves one consensus for ever, with the time that clock says.
func replaying(old Signed, clock func() time.Time) func(net.Conn) {
	return func(conn net.Conn) {
		defer conn.Close()
		var request [maxRequestAdditions]byte
		if _, _ = conn.Read(request[:]); request[0] == wantUpdate {
			update := bytes.Join(encodeUpdate(clock(), [][]byte{old.Encode()}), nil)
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(update))), update...))
		}
	}
}

func TestEntriesCannotChooseTheWeightsThatAClientDrawsFrom(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
		w.ready(w.follow(dir, 0, nil)).stop()
		time.Sleep(day)
		chosen := w.newest()
		time.Sleep(day + epoch/2)
		trueClock, oldClock := replaying(chosen, time.Now), replaying(chosen, func() time.Time { return chosen.Document.Start })
		w.name(trueClock, oldClock, relay.ServeMirror)
		for range 20 { // the order is random
			for _, skew := range []time.Duration{0, -day} { // by the second, the old consensus is in force
				client := w.follow("", skew, silent)
				w.drawsFromTheTruth(client, 10*time.Second)
				client.stop()
			}
		}
		w.file = w.file[1:]
		w.drawsFromTheTruth(w.follow(dir, 0, trueClock), 10*time.Second)
	})
}

func TestAClientCarriesOnWhenEntriesHaveNothingNewer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.halted.Store(true)
		relay := w.ready(w.follow("", 0, nil))
		w.name(slices.Repeat([]func(net.Conn){relay.ServeMirror}, 20)...)
		time.Sleep(3 * epoch)
		client := w.follow("", 0, relay.ServeMirror)
		w.drawsFromTheTruth(client, time.Second)
		time.Sleep(epoch / 4) // it keeps asking for a newer consensus, but no further entries
		w.mu.Lock()
		asked := len(client.asked)
		w.mu.Unlock()
		if asked != witnesses {
			t.Errorf("the client asked %d entries", asked)
		}

		client.asleep.Store(true)
		time.Sleep(epoch)
		if _, err := client.InForce(w.ctx); err == nil || !strings.Contains(err.Error(), "no entry gave a consensus") {
			t.Errorf("with no network: %v", err)
		}
		client.asleep.Store(false)
		w.drawsFromTheTruth(client, 2*time.Second)
	})
}

func TestAnExpiredConsensusStillKeepsAClientFromGoingBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first, dir := w.newest(), t.TempDir()
		time.Sleep(3 * epoch)
		w.ready(w.follow(dir, 0, nil)).stop()
		liar := replaying(first, time.Now)
		w.name(liar)
		client := w.follow(dir, 30*day, liar)
		client.skew.Store(0)
		for range 10 {
			if doc := client.Current(); doc == nil || doc.Epoch < 4 {
				t.Fatalf("after a start with a clock that was a month ahead: %+v", doc)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAProcessDoesNotSaveOverANewerConsensus(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		dir := t.TempDir()
		w.name(replaying(w.newest(), time.Now))
		late := w.follow(dir, 0, silent)
		late.asleep.Store(true)
		time.Sleep(3 * epoch)
		w.ready(w.follow(dir, 0, nil)).stop()
		late.asleep.Store(false)
		_, _ = late.InForce(w.within(time.Minute))
		time.Sleep(time.Second)
		late.stop()
		if saved := testkit.Must(NewTracker(TrackerConfig{Authorities: w.authorities, StateDir: dir})).Current(); saved.Epoch < 4 {
			t.Errorf("the folder went back to epoch %d", saved.Epoch)
		}
	})
}

func TestAFastClockDoesNotStartAnEpochEarly(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		entry, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
		w.name(entry.ServeMirror)
		relay, client := w.ready(w.follow(dir, 0, nil)), w.ready(w.follow("", 0, entry.ServeMirror))
		time.Sleep(epoch - 2*time.Minute) // both hold the next epoch
		relay.stop()
		relay = w.follow(dir, 10*time.Minute, nil)
		client.skew.Store(int64(day))
		w.drawsFromTheTruth(client, time.Second)
		time.Sleep(time.Second)
		if _, ok := relay.Admit(2); ok {
			t.Error("a relay that restarted with a fast clock admits the next epoch")
		}
		w.inStep(epoch, relay, client)
	})
}

func TestAnEntryCannotReplayOrForgeTheTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		var recorded bytes.Buffer
		testkit.Must(0, relay.serveTime(&recorded, nonce{1}))
		time.Sleep(day)
		answer := recorded.Bytes()[1+len(nonce{}):]
		for name, serve := range map[string]func(own nonce) []byte{
			"a replay":                 func(nonce) []byte { return recorded.Bytes() },
			"a replay with this nonce": func(own nonce) []byte { return slices.Concat([]byte{1}, own[:], answer) },
			"one authority four times": func(own nonce) []byte {
				var fresh bytes.Buffer
				_ = relay.serveTime(&fresh, own)
				return slices.Concat([]byte{1}, own[:], bytes.Repeat(fresh.Bytes()[1+len(own):][:binary.Size(signedTime{})], 4))
			},
		} {
			client := w.follow("", 0, func(conn net.Conn) {
				defer conn.Close()
				var request [1 + len(nonce{})]byte
				if _, err := io.ReadFull(conn, request[:]); err == nil {
					_, _ = conn.Write(serve(nonce(request[1:])))
				}
			})
			client.stop()
			f := follower{Tracker: client.Tracker}
			if f.proveTime(w.ctx, entrySource{tracker: client.Tracker}) {
				t.Errorf("%s proved the time", name)
			}
		}
	})
}

func TestClientsShareTheirEntrysRequestsForTheTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		w.name(relay.ServeMirror)
		before := relay.dials.Load()
		var clients sync.WaitGroup
		for range 50 {
			client := w.follow("", day, silent)
			clients.Go(func() {
				if _, err := client.InForce(w.within(time.Second)); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		if dials := relay.dials.Load() - before; dials > int64(2*len(w.authorities)) {
			t.Errorf("50 clients made their entry send %d requests", dials)
		}
	})
}

func TestANewClientGetsPastEntriesThatItCannotReach(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		w.name(append(slices.Repeat([]func(net.Conn){silent}, 40), relay.ServeMirror)...)
		w.file[40].Addr6 = netip.MustParseAddrPort("[2001:db8::1]:443")
		w.drawsFromTheTruth(w.follow("", 0, silent), 7*time.Second)

		w.file = w.file[:40]
		client := w.follow("", 0, silent)
		if _, err := client.InForce(w.within(time.Hour)); !errors.Is(err, errStalled) || client.dials.Load() > 0 {
			t.Errorf("with every entry gone: %v, and %d requests to authorities", err, client.dials.Load())
		}
	})
}

func TestStartingEntriesServeEveryRestriction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		doc := &consensus.Document{}
		for i := range rapid.IntRange(0, 200).Draw(t, "relays") {
			r := consensus.Relay{ID: keys.ID{byte(i)}, Side: consensus.Side(i % 3), EndWeight: uint32(i % 7), Addr: netip.MustParseAddrPort("192.0.2.1:8443")}
			switch rapid.IntRange(0, 30).Draw(t, "kind") {
			case 7:
				r.Addr = netip.MustParseAddrPort("192.0.2.1:443")
			case 8:
				r.Addr6 = netip.MustParseAddrPort("[2001:db8::1]:8443")
			case 9:
				r.Addr6 = netip.MustParseAddrPort("[2001:db8::1]:443")
			}
			doc.Relays = append(doc.Relays, r)
		}
		named := StartingEntries(doc, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
		unfit := func(r consensus.Relay) bool { return r.Weight(consensus.Entry) == 0 }
		if slices.ContainsFunc(named, unfit) || len(distinct(named)) != len(named) || len(named) > 48 {
			t.Fatalf("named %v", named)
		}
		for _, r := range restrictions {
			if slices.ContainsFunc(named, r.reaches) != slices.ContainsFunc(slices.DeleteFunc(slices.Clone(doc.Relays), unfit), r.reaches) {
				t.Fatalf("no entry for %+v", r)
			}
		}
	})
}

func FuzzSignedTimes(f *testing.F) {
	f.Add(append([]byte{1}, make([]byte, len(nonce{})+binary.Size(signedTime{}))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		answers := 0
		readTimes(bytes.NewReader(data), nonce{}, func(string, signedTime) bool { answers++; return true })
		if answers > min(consensus.MaxAuthorities, len(data)/binary.Size(signedTime{})) {
			t.Errorf("%d answers in %d bytes", answers, len(data))
		}
	})
}

func TestANewClientOutwaitsRoundTripsOfSeconds(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		w.name(func(conn net.Conn) {
			if sleep(w.ctx, 4*5*time.Second) == nil {
				relay.ServeMirror(conn)
			}
		})
		w.drawsFromTheTruth(w.follow("", 0, silent), 2*time.Minute)
	})
}
