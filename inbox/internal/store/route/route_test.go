package route

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
)

// network joins routers of one shard in virtual time. A frame takes a millisecond.
type network struct {
	t       *testing.T
	routers [3]atomic.Pointer[Router]
	frames  atomic.Int64

	mu    sync.Mutex
	loses func(from, to int, class Class) bool
	heard [3][]string
}

// among returns the router of one of the first so many machines.
func among(machines, self int) *Router {
	r, all := New(self, 1), make([]int, machines)
	for number := range all {
		all[number] = number
	}
	r.List(all)
	return r
}

func inNetwork(t *testing.T, test func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t}
		for place := range n.routers {
			n.routers[place].Store(among(len(n.routers), place))
		}
		for place := range n.routers {
			n.start(place)
			t.Cleanup(func() { n.routers[place].Load().Close() })
		}
		time.Sleep(tick / 2)
		test(n)
	})
}

func (n *network) start(from int) {
	type flight struct {
		due   time.Time
		frame []byte
	}
	var wires [3][Classes]chan flight
	for to := range wires {
		for class := range Classes {
			wires[to][class] = make(chan flight, 1<<12)
			go func() {
				for {
					select {
					case f := <-wires[to][class]:
						if wait := time.Until(f.due); wait > 0 { // timers that are already due crash the race detector
							select {
							case <-time.After(wait):
							case <-n.t.Context().Done():
							}
						}
						n.routers[to].Load().Receive(from, class, f.frame)
					case <-n.t.Context().Done():
						return
					}
				}
			}()
		}
	}
	n.routers[from].Load().Start(func(to int, class Class, frame []byte) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.frames.Add(1); to < len(wires) && (n.loses == nil || !n.loses(from, to, class)) {
			wires[to][class] <- flight{time.Now().Add(time.Millisecond), frame}
		}
	}, func(_ int, news []byte) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.heard[from] = append(n.heard[from], string(news))
	})
}

func (n *network) lose(which func(from, to int, class Class) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.loses = which
}

func (n *network) cutOff(place int) {
	n.lose(func(from, to int, _ Class) bool { return from == place || to == place })
}

// each answers every call in a goroutine of its own.
type each struct{ answer func(*Call) []byte }

func (e *each) Serve(calls []*Call) {
	var serving sync.WaitGroup
	defer serving.Wait()
	for _, call := range calls {
		serving.Go(func() { call.Answer(e.answer(call)) })
	}
}

func echo(call *Call) []byte { return call.Request }

func (n *network) serve(place int, term uint64, answer func(*Call) []byte) {
	go n.routers[place].Load().Serve(n.t.Context(), 0, term, &each{answer})
	time.Sleep(10 * time.Millisecond)
}

func (n *network) call(ctx context.Context, from int, shape Shape, request []byte) ([]byte, error) {
	lead, err := n.routers[from].Load().Await(ctx, 0, time.Now().Add(Patience))
	if err != nil {
		return nil, err
	}
	return lead.Call(ctx, shape, request, nil)
}

func TestUnderLossCallsGetTheirOwnAnswersAndNoNewsIsMissedInSilence(t *testing.T) {
	for seed := range uint64(20) {
		inNetwork(t, func(n *network) {
			var running sync.Map
			n.serve(1, 1, func(call *Call) []byte {
				if _, overlaps := running.LoadOrStore(string(call.Request), true); overlaps {
					t.Errorf("seed %d: a repeat began before its call had returned", seed)
				}
				defer running.Delete(string(call.Request))
				time.Sleep(20 * time.Millisecond)
				return call.Request
			})
			random := rand.New(rand.NewPCG(seed, 0))
			n.lose(func(int, int, Class) bool { return random.IntN(40) == 0 })
			var callers sync.WaitGroup
			var repeats atomic.Int64
			for caller := range 12 {
				callers.Go(func() {
					for number := 0; number < 20; {
						request := fmt.Append(nil, caller, number)
						if answer, err := n.call(n.t.Context(), caller%2*2, Shape{Class: Class(caller % 3), Firm: caller < 6}, request); errors.Is(err, kv.ErrUnavailable) {
							repeats.Add(1)
							time.Sleep(time.Millisecond)
						} else if number++; !bytes.Equal(answer, request) {
							t.Errorf("seed %d: %s got %s, %v", seed, request, answer, err)
						}
					}
				})
			}
			const news = 200
			for number := range news {
				n.routers[1].Load().Publish(0, []byte{byte(number)}, Everyone())
				time.Sleep(3 * time.Millisecond)
			}
			callers.Wait()
			n.lose(nil)
			time.Sleep(time.Second)
			n.mu.Lock()
			defer n.mu.Unlock()
			for _, heard := range [][]string{n.heard[0], n.heard[2]} {
				heard = append(heard, string([]byte{news}))
				for i := 1; i < len(heard); i++ {
					if heard[i] != "" && heard[i-1] != "" && heard[i][0] != heard[i-1][0]+1 || repeats.Load() == 0 {
						t.Fatalf("seed %d: %q followed %q, after %d repeats", seed, heard[i], heard[i-1], repeats.Load())
					}
				}
			}
		})
	}
}

func TestCallsLeaveASilentLeaderAsSoonAsThereIsAnother(t *testing.T) {
	inNetwork(t, func(n *network) {
		n.serve(1, 1, func(*Call) []byte { return []byte("old") })
		n.cutOff(1)
		go func() {
			time.Sleep(time.Second)
			n.serve(2, 2, echo)
		}()
		start := time.Now()
		if _, err := n.call(n.t.Context(), 0, Shape{}, nil); !errors.Is(err, errLost) || time.Since(start) > time.Second+10*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
		n.lose(nil)
		time.Sleep(time.Second)
		if answer, err := n.call(n.t.Context(), 0, Shape{}, []byte("new")); string(answer) != "new" {
			t.Errorf("with the old leader back, got %q, %v", answer, err)
		}
	})
}

func TestCallsGoRoundALinkForAsLongAsItIsDown(t *testing.T) {
	for _, ends := range [][2]int{{0, 2}, {1, 0}} {
		inNetwork(t, func(n *network) {
			n.serve(ends[1], 1, echo)
			n.lose(func(from, to int, _ Class) bool { return from+to == ends[0]+ends[1] })
			for _, hops := range []int64{4, 2} {
				time.Sleep(2900 * time.Millisecond)
				start := time.Now()
				if _, err := n.call(n.t.Context(), ends[0], Shape{}, nil); err != nil || time.Since(start).Milliseconds() != hops {
					t.Errorf("got %v after %v, want %d hops", err, time.Since(start), hops)
				}
				n.lose(nil)
			}
		})
	}
}

func TestAMachineThatIsCutOffGivesUpEarly(t *testing.T) {
	inNetwork(t, func(n *network) {
		start := time.Now()
		if _, err := n.call(n.t.Context(), 0, Shape{}, nil); !errors.Is(err, errNoLeader) || time.Since(start) < Patience {
			t.Errorf("among its peers, it got %v after %v", err, time.Since(start))
		}
		n.cutOff(0)
		if _, err := n.call(n.t.Context(), 0, Shape{}, nil); !errors.Is(err, errAlone) {
			t.Errorf("alone, it got %v", err)
		}
	})
}

func TestALeaderLearnsThatACallerHasLeft(t *testing.T) {
	inNetwork(t, func(n *network) {
		var ended atomic.Int64
		n.serve(1, 1, func(call *Call) []byte {
			<-call.Context.Done()
			ended.Add(1)
			return nil
		})
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
		defer cancel()
		_, err := n.call(ctx, 0, Shape{}, nil)
		if time.Sleep(tick); !errors.Is(err, context.DeadlineExceeded) || ended.Load() != 1 {
			t.Errorf("got %v, and %d calls ended", err, ended.Load())
		}
		time.AfterFunc(tick, func() { n.cutOff(0) })
		_, err = n.call(n.t.Context(), 0, Shape{}, nil)
		if time.Sleep(time.Second); !errors.Is(err, errLost) || ended.Load() != 2 {
			t.Errorf("cut off, got %v, and %d calls ended", err, ended.Load())
		}
	})
}

func TestFilesAreBoundedAndHoldUpNoChat(t *testing.T) {
	inNetwork(t, func(n *network) {
		var held atomic.Int64
		stalled := make(chan struct{})
		n.serve(1, 1, func(call *Call) []byte {
			if held.Add(int64(len(call.Request))); call.class == Files {
				<-stalled
			}
			return call.Request
		})
		var uploads sync.WaitGroup
		part := make([]byte, 512<<10)
		for range 100 {
			uploads.Go(func() {
				if answer, err := n.call(n.t.Context(), 0, Shape{Class: Files}, part); len(answer) != len(part) {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		start := time.Now()
		if _, err := n.call(n.t.Context(), 0, Shape{}, nil); err != nil || time.Since(start) > 5*time.Millisecond || held.Load() > budgets[Files] {
			t.Errorf("chat got %v after %v, and the leader holds %d bytes", err, time.Since(start), held.Load())
		}
		close(stalled)
		uploads.Wait()
	})
}

func TestBusyCallsShareFrames(t *testing.T) {
	inNetwork(t, func(n *network) {
		n.serve(1, 1, echo)
		var callers sync.WaitGroup
		for range 5000 {
			callers.Go(func() { _, _ = n.call(n.t.Context(), 0, Shape{}, []byte("hello")) })
		}
		if callers.Wait(); n.frames.Load() > 500 {
			t.Errorf("5,000 calls took %d frames", n.frames.Load())
		}
	})
}

func TestAMachineWithManyPeersGathersItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const notices = 1000
		var frames, heard atomic.Int64
		routers := make([]*Router, 28)
		for place := range routers {
			routers[place] = among(len(routers), place)
		}
		for from, r := range routers {
			r.Start(func(to int, class Class, frame []byte) {
				if from == 0 {
					frames.Add(1)
				}
				routers[to].Receive(from, class, frame)
			}, func(_ int, news []byte) { heard.Add(int64(len(news))) })
			defer r.Close()
		}
		time.Sleep(2 * tick)
		for range notices {
			routers[0].Publish(0, []byte{1}, Everyone())
			time.Sleep(time.Second / notices)
		}
		time.Sleep(2 * slowestPace)
		if want := int64(notices * (len(routers) - 1)); heard.Load() != want || frames.Load() > 2*machineWrites {
			t.Errorf("%d of %d notices came in time, in %d frames", heard.Load(), want, frames.Load())
		}
	})
}

func FuzzItems(f *testing.F) {
	var all []byte
	for kind := range uint8(kindNotHere + 2) {
		all = item{kind: kind, call: 1, body: make([]byte, 8)}.appendTo(all)
	}
	f.Add(all)
	f.Fuzz(func(t *testing.T, items []byte) {
		r := among(2, 1)
		r.send, r.heard = func(int, Class, []byte) {}, func(int, []byte) {}
		r.offer(0, &tenure{t.Context(), 1, &each{echo}})
		p := r.peers[0].Load()
		p.read(Chat, header{name: name{first: 1}}, nil)
		p.read(Chat, header{name: p.session.name}, items)
		r.Receive(0, Chat, items)
		p.readAll()
		p.endSession()
		if r.Close(); r.Lead(0).Local == nil {
			t.Error("a peer that has gone still leads")
		}
	})
}

func TestALateShardIsSparedTheCallsOfThoseWhoHaveLeft(t *testing.T) {
	inNetwork(t, func(n *network) {
		var served atomic.Int64
		late, small := make(chan struct{}), Shape{Firm: true}
		n.serve(1, 1, func(*Call) []byte {
			<-late
			served.Add(1)
			return nil
		})
		brief, cancel := context.WithTimeout(n.t.Context(), time.Second)
		defer cancel()
		var callers sync.WaitGroup
		const share = queuedCalls / 3
		for range share + 500 {
			callers.Go(func() { _, _ = n.call(brief, 0, small, nil) })
		}
		callers.Wait()
		close(late)
		if _, err := n.call(n.t.Context(), 0, small, nil); err != nil || served.Load() != share+1 {
			t.Errorf("got %v, and the shard served %d calls", err, served.Load())
		}
	})
}

func TestOneOfManyMachinesMayHaveAShardsLoadUnderWay(t *testing.T) {
	const callsASecond = 2000
	inNetwork(t, func(n *network) {
		machines := make([]int, 50)
		for i := range machines {
			machines[i] = i
		}
		n.routers[0].Load().List(machines)
		late := make(chan struct{})
		n.serve(1, 1, func(*Call) []byte {
			<-late
			return nil
		})
		time.Sleep(tick)
		session := n.routers[0].Load().Lead(0).session
		var callers sync.WaitGroup
		for range callsASecond {
			callers.Go(func() { _, _ = n.call(n.t.Context(), 0, Shape{Firm: true}, nil) })
		}
		time.Sleep(time.Second)
		session.mu.Lock()
		begun := len(session.awaited)
		session.mu.Unlock()
		close(late)
		if callers.Wait(); begun != callsASecond {
			t.Errorf("only %d calls were under way", begun)
		}
	})
}
