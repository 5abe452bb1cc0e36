package directory

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestClientsFollowTheirEntryByDifferences(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		client := w.ready(w.follow("", 0, relay.ServeMirror))
		whole := client.fetched.Load()
		w.inStep(10*epoch, relay, client)
		if dials := client.dials.Load(); dials != 1 {
			t.Errorf("the client went to the authorities %d times", dials)
		}
		if dials := relay.dials.Load(); dials != 11 {
			t.Errorf("the relay made %d requests in 10 epochs", dials)
		}
		if later := client.fetched.Load() - whole; later > whole/2 {
			t.Errorf("10 epochs took %d bytes, and the whole document %d", later, whole)
		}
	})
}

func TestAClientHoldsTwoConsensusesAtMost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		client := w.ready(w.follow("", 0, w.ready(w.follow("", 0, nil)).ServeMirror))
		sawNext := false
		for range 500 {
			time.Sleep(epoch / 100)
			v := client.view.Load()
			if v.previous != nil && v.next != nil {
				t.Fatal("it holds three")
			}
			sawNext = sawNext || v.next != nil
		}
		if !sawNext {
			t.Error("it never held the next")
		}
	})
}

func TestChangedClosesAtTheBoundary(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		first := relay.Current()
		<-relay.Changed()
		if !time.Now().Equal(end(first)) || relay.Current().Epoch != 2 {
			t.Errorf("changed at %v to epoch %d", time.Now(), relay.Current().Epoch)
		}
		if relay.Lookup(keys.ID{2}).MiddleWeight != 1100 || relay.Lookup(keys.ID{255}) != nil {
			t.Error("Lookup does not prefer the consensus in force")
		}
	})
}

func TestAdmitAllowsOnlyTheGraceAroundABoundary(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		boundary, grace := end(relay.Current()).Add(epoch), Grace(epoch)-clockTolerance(epoch)
		for _, step := range []struct {
			at   time.Duration
			want [3]bool // epochs 1, 2 and 3
		}{
			{-grace - 1, [3]bool{false, true, false}}, {-grace, [3]bool{false, true, true}},
			{grace - 1, [3]bool{false, true, true}}, {grace, [3]bool{false, false, true}},
		} {
			time.Sleep(time.Until(boundary.Add(step.at)))
			for i, want := range step.want {
				if header, ok := relay.Admit(uint64(i + 1)); ok != want || ok == (header != nil) {
					t.Errorf("%v from the boundary, epoch %d: admitted %v", step.at, i+1, ok)
				}
			}
		}
	})
}

func TestFollowsPastSilentAndWithholdingAuthorities(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.servers[0].silent.Store(true)
		w.servers[1].withholds.Store(true)
		var relays []*node
		for range 12 {
			relays = append(relays, w.follow("", 0, nil))
		}
		for _, relay := range relays {
			w.ready(relay)
		}
		w.inStep(3*epoch, relays...)
	})
}

func TestWithholdingEntryCannotHoldAClientBack(t *testing.T) {
	for _, kind := range []string{"old", "silent", "garbage"} {
		t.Run(kind, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.servers[0].withholds.Store(true)
				entry := map[string]func(net.Conn){
					"old":    w.servers[0].tracker.ServeMirror,
					"silent": silent,
					"garbage": func(conn net.Conn) {
						go func() { _, _ = io.Copy(io.Discard, conn) }()
						_, _ = conn.Write(testkit.Random(9000))
					},
				}[kind]
				exit := w.ready(w.follow("", 0, nil))
				busy, idle := w.ready(w.follow("", 0, entry)), w.ready(w.follow("", 0, entry))
				for range 3 * epoch / (11 * time.Second) {
					time.Sleep(11 * time.Second)
					named, doc := w.build(busy, exit), w.inForce()
					if named != doc.Epoch && time.Since(doc.Start) >= Grace(epoch) {
						t.Fatalf("a build used epoch %d, %v into epoch %d", named, time.Since(doc.Start), doc.Epoch)
					}
					if idle.Current().Epoch != doc.Epoch && time.Since(doc.Start) > epoch/4 {
						t.Fatalf("%v into an epoch, an idle client has not asked a second source", time.Since(doc.Start))
					}
				}
			})
		})
	}
}

func TestClockWrongByADay(t *testing.T) {
	for _, skew := range []time.Duration{-day, day, -3650 * day, 3650 * day} {
		inWorld(t, func(t *testing.T, w *world) {
			w.servers[0].tracker.offset.Store(int64(skew)) // a liar agrees with it, but has nothing to serve
			w.servers[0].withholds.Store(true)
			w.servers[0].tracker.view.Store(&view{})
			dir := t.TempDir()
			relay := w.ready(w.follow("", -skew, nil))
			client := w.ready(w.follow(dir, skew, relay.ServeMirror))
			w.inStep(2*epoch, relay, client)
			if time.Until(client.Now()).Abs() > time.Second {
				t.Errorf("network time is %v at %v", client.Now(), time.Now())
			}

			client.stop()
			client = w.follow(dir, skew, relay.ServeMirror)
			w.inStep(2*epoch, client)
			if dials := client.dials.Load(); dials != 0 {
				t.Errorf("after a restart the client went to the authorities %d times", dials)
			}
		})
	}
}

func TestClockThatJumps(t *testing.T) {
	for _, jump := range []time.Duration{-day, day} {
		for _, at := range []time.Duration{epoch / 2, epoch - 2*time.Minute} {
			inWorld(t, func(t *testing.T, w *world) {
				relay := w.ready(w.follow("", 0, nil))
				client := w.ready(w.follow("", 0, relay.ServeMirror))
				idle := w.ready(w.follow("", 0, nil))
				time.Sleep(at)
				client.skew.Store(int64(jump))
				idle.skew.Store(int64(jump))
				time.Sleep(epoch - at + Grace(epoch))
				if named := w.build(client, relay); named != 2 {
					t.Fatalf("after a jump of %v, a build used epoch %d", jump, named)
				}
				w.inStep(2*epoch, client, idle)
			})
		}
	}
}

func TestSleepAcrossEpochs(t *testing.T) {
	for _, epochs := range []int{3, 3 * keptDifferences} {
		inWorld(t, func(t *testing.T, w *world) {
			relay := w.ready(w.follow("", 0, nil))
			client := w.ready(w.follow("", 0, relay.ServeMirror))
			whole := client.fetched.Load()
			client.asleep.Store(true)
			time.Sleep(time.Duration(epochs)*epoch + epoch/3)
			if !client.Stale() || client.LastError() == nil {
				t.Error("the client should say that it is stale, and why")
			}
			client.asleep.Store(false)
			woke := time.Now()
			if named := w.build(client, relay); named != w.inForce().Epoch || time.Since(woke) > time.Second {
				t.Errorf("epoch %d after %v", named, time.Since(woke))
			}
			if got := client.fetched.Load() - whole; epochs < keptDifferences && got > whole/4 {
				t.Errorf("catching up on %d epochs took %d bytes", epochs, got)
			}
			w.inStep(2*epoch, client)
		})
	}
}

func TestHeaderCannotStartAnEpochEarly(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		client := w.ready(w.follow("", 0, nil))
		time.Sleep(epoch - Lead(epoch) + time.Minute)
		err := client.CatchUp(w.within(time.Minute), w.newest().Header.Encode())
		if !errors.Is(err, context.DeadlineExceeded) || client.Current().Epoch != 1 {
			t.Errorf("epoch %d is in force, with error %v", client.Current().Epoch, err)
		}
		forged := w.sign(document(w.newest().Document, time.Now()), 2)
		if err := client.CatchUp(w.ctx, forged.Header.Encode()); !errors.Is(err, consensus.ErrUnsigned) {
			t.Errorf("a forged header: %v", err)
		}
		w.inStep(epoch, client)
	})
}

func TestRefusalsNeverSendAClientToTheAuthorities(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		entry := w.ready(w.follow("", 0, nil))
		client := w.ready(w.follow("", 0, entry.ServeMirror))
		first := w.newest().Header.Encode()
		for range 2 * epoch / time.Minute {
			// A hostile exit shows an old header, and the next one as soon as it is published.
			for _, header := range [][]byte{first, w.newest().Header.Encode()} {
				_ = client.CatchUp(w.within(time.Second), header)
			}
			w.inStep(time.Minute, client)
		}
		if dials := client.dials.Load(); dials != 1 {
			t.Errorf("the client went to the authorities %d times", dials)
		}
	})
}

func TestEpochLengthensUpToTheLimit(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.halted.Store(true)
		relay := w.ready(w.follow("", 0, nil))
		time.Sleep(MaxStaleness)
		if _, ok := relay.Admit(1); !ok || !relay.Stale() {
			t.Error("within the limit, a stale consensus should carry builds")
		}
		if dials := relay.dials.Load(); dials > int64(10*MaxStaleness/epoch) {
			t.Errorf("%d requests", dials)
		}
		time.Sleep(2 * epoch)
		header, ok := relay.Admit(1)
		if err := relay.CatchUp(w.ctx, header); ok || !errors.Is(err, ErrExpired) {
			t.Errorf("past the limit: admitted %v, error %v", ok, err)
		}
		if _, err := w.follow("", 0, nil).Wait(w.within(time.Minute)); !errors.Is(err, ErrExpired) {
			t.Errorf("a new client: %v", err)
		}
		w.halted.Store(false)
		time.Sleep(epoch / 2)
		w.inStep(2*epoch, relay)
	})
}

func TestBadDocumentsAreRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		first := relay.Current()
		greedy, orphan := document(first, end(first)), document(first, end(first))
		greedy.Relays[0].MiddleWeight *= 2
		orphan.Parent[0]++
		swapped := Signed{w.sign(document(first, end(first)), 3).Header, document(first, end(first).Add(time.Second))}
		for name, bad := range map[string]struct {
			Signed
			want error
		}{
			"two signatures": {w.sign(document(first, end(first)), 2), consensus.ErrUnsigned},
			"another's body": {swapped, consensus.ErrUnsigned},
			"growth":         {w.sign(greedy, 3), consensus.ErrGrowth},
			"wrong parent":   {w.sign(orphan, 3), consensus.ErrBrokenChain},
			"early":          {w.sign(document(first, first.Start), 3), consensus.ErrBrokenChain},
		} {
			err := relay.apply([]item{{bad.Header.Encode(), false, bad.Document.Encode()}}, fetched)
			if !errors.Is(err, bad.want) || relay.view.Load().newestEpoch() != 1 {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestRestartRemembersTheHighestEpoch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		dir := t.TempDir()
		client := w.ready(w.follow(dir, 0, nil))
		time.Sleep(2*epoch + time.Minute)
		client.stop()
		for _, s := range w.servers {
			s.silent.Store(true)
		}
		client = w.follow(dir, -day, nil)
		if doc := client.Current(); doc == nil || doc.Epoch != 3 {
			t.Fatalf("after a restart with the clock set back: %+v", doc)
		}
		client.stop()

		if err := os.WriteFile(filepath.Join(dir, savedFile), []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
		w.servers[2].silent.Store(false)
		w.inStep(time.Minute, w.ready(w.follow(dir, 0, nil)))
		synctest.Wait()
	})
}

func TestAFailedFetchDoesNotNameTheClientsAddress(t *testing.T) {
	var own atomic.Value
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		own.CompareAndSwap(nil, conn.RemoteAddr().String())
		_, _ = conn.Read(make([]byte, 1))
		_ = conn.SetLinger(0)
	})
	f := follower{Tracker: testkit.Must(NewTracker(TrackerConfig{Authorities: []consensus.Authority{{Address: address}}})), since: time.Now()}
	if err := f.fetch(t.Context()); err == nil || strings.Contains(err.Error(), own.Load().(string)) {
		t.Errorf("from %s: %v", own.Load(), err)
	}
}
