package message

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// twoProcesses is an inbox with a second process. It counts what its stream asks of circuits.
type twoProcesses struct {
	script
	listed, unnamed bool         // whether the consensus names them, and whether welcomes do not
	silentUpTo      atomic.Int32 // the last connection that answers nothing
	saveTime        atomic.Int64
	repairing       atomic.Bool
	dialTime        time.Duration
	afterWelcome    func(circuit int, conn net.Conn)

	places        sync.Map // by the connection's number
	dials         atomic.Int32
	draws, blames atomic.Int32
}

type successorKey struct{}

type countedCircuit struct {
	net.Conn
	direct
	blames    *atomic.Int32
	repairing *atomic.Bool
}

func (c countedCircuit) Failed()         { c.blames.Add(1) }
func (c countedCircuit) Repairing() bool { return c.repairing.Load() }

func (countedCircuit) Succession(ctx context.Context) context.Context {
	return context.WithValue(ctx, successorKey{}, true)
}

// muted loses what is written while it is silent.
type muted struct {
	net.Conn
	silent func() bool
}

func (m muted) Write(p []byte) (int, error) {
	if m.silent() {
		return io.Discard.Write(p)
	}
	return m.Conn.Write(p)
}

func (p *twoProcesses) open(t *testing.T) *Stream {
	identity := keys.Generate()
	server, _ := newServer(t, identity)
	var conns sync.Map
	p.greet = func(circuit int, conn net.Conn) {
		welcome := Frame{Kind: KindWelcome, Fields: Welcome{}, Payload: names}
		if conns.Store(circuit, conn); !p.unnamed {
			welcome.Payload = names.With(TagPlaces, []byte("a.test:1 b.test:1"))
		}
		if _ = WriteFrames(conn, welcome); p.afterWelcome != nil {
			go p.afterWelcome(circuit, conn)
		}
	}
	p.answer = func(circuit int, position Position) []Frame {
		conn, _ := conns.Load(circuit)
		wait := time.Duration(p.saveTime.Load())
		if wait == 0 {
			return receipt(circuit, position)
		} else if wait > 0 {
			time.AfterFunc(wait, func() { _ = WriteFrames(conn.(net.Conn), receipt(circuit, position)...) })
		}
		return nil
	}
	route := Route{NoEarlyData: true, KeepAlive: p.keepAlive, Dial: func(ctx context.Context, place string) (net.Conn, error) {
		time.Sleep(p.dialTime)
		number := p.dials.Add(1)
		if p.places.Store(int(number), place); ctx.Value(successorKey{}) == nil {
			p.draws.Add(1)
		}
		near, far := net.Pipe()
		go p.serve(server, muted{delay(far), func() bool { return number <= p.silentUpTo.Load() }}, int(number))
		return countedCircuit{Conn: near, blames: &p.blames, repairing: &p.repairing}, nil
	}}
	route.Listed = func(context.Context) (prekeys [][]byte, _ time.Time, _ error) {
		for _, place := range []string{"a.test:1", "b.test:1"} {
			if p.listed {
				prekeys = append(prekeys, signPrekey(identity, time.Now().Add(time.Hour), make([]byte, prekeyPublicSize), Process{Place: place}))
			}
		}
		return prekeys, time.Now(), nil
	}
	stream := OpenAt(t.Context(), NewState(Address{identity.ID(), "a.test:1"}, time.Now()), route)
	t.Cleanup(func() {
		stream.Close()
		time.Sleep(time.Minute) // for the writes in flight
	})
	return stream
}

func (p *twoProcesses) expectOneSidestep(t *testing.T, took time.Duration) {
	t.Helper()
	first, _ := p.places.Load(1)
	second, _ := p.places.Load(2)
	if took > 5*time.Second || first == second || p.dials.Load() != 2 || p.draws.Load() != 1 || p.blames.Load() != 0 {
		t.Errorf("it took %v, from %v to %v, with %d dials, %d draws and %d blames", took, first, second, p.dials.Load(), p.draws.Load(), p.blames.Load())
	}
}

func TestAStreamLeavesASilentProcessOnTheSamePath(t *testing.T) {
	for _, size := range []int{5, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			inbox := new(twoProcesses)
			stream := inbox.open(t)
			timeToSave(t, stream)
			inbox.silentUpTo.Store(1)
			began := time.Now()
			if delivery, err := stream.Send(t.Context(), make([]byte, size)); err != nil || delivery.Wait(t.Context()) != nil {
				t.Fatal("it is not saved")
			}
			inbox.expectOneSidestep(t, time.Since(began))
		})
	}
}

func TestADialOfASilentProcessRacesAnother(t *testing.T) {
	for range 8 { // it dials either first
		synctest.Test(t, func(t *testing.T) {
			inbox := &twoProcesses{listed: true}
			inbox.silentUpTo.Store(1)
			inbox.expectOneSidestep(t, timeToSave(t, inbox.open(t)))
		})
	}
}

func TestASlowProcessIsPingedOnceAndKeepsItsStream(t *testing.T) {
	for _, alone := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			inbox, pings := &twoProcesses{unnamed: alone}, 3
			if alone {
				pings = 0
			}
			stream := inbox.open(t)
			timeToSave(t, stream)
			inbox.saveTime.Store(int64(10 * time.Second))
			for range 3 {
				timeToSave(t, stream)
			}
			inbox.mu.Lock()
			defer inbox.mu.Unlock()
			if inbox.dials.Load() != 1 || inbox.pings != pings {
				t.Errorf("three slow messages cost %d dials and %d pings", inbox.dials.Load(), inbox.pings)
			}
		})
	}
}

// An exit could let every handshake through, and nothing else.
func TestSidestepsDoNotSpareAnExitItsBlame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := new(twoProcesses)
		stream := inbox.open(t)
		timeToSave(t, stream)
		inbox.hung.Store(true)
		inbox.saveTime.Store(-1)
		send(t, stream)
		if time.Sleep(shortPatience); inbox.dials.Load() != 2 {
			t.Errorf("it dialled %d times", inbox.dials.Load())
		}
		if time.Sleep(shortPatience / 2); inbox.blames.Load() != 1 {
			t.Errorf("the circuit was blamed %d times", inbox.blames.Load())
		}
	})
}

// inParts returns a reply's frame as parts of 10 kB.
func inParts(number uint64, size int) [][]byte {
	var frame bytes.Buffer
	testkit.Must(0, WriteFrames(&frame, Frame{Kind: KindReply, Fields: Position{Number: number}, Payload: make([]byte, size)}))
	return slices.Collect(slices.Chunk(frame.Bytes(), 10_000))
}

// timeLongReply has the first connection pause before each part of a reply.
func (p *twoProcesses) timeLongReply(t *testing.T, pause func(part int)) time.Duration {
	p.afterWelcome = func(circuit int, conn net.Conn) {
		for i, part := range inParts(1, 100_000) {
			if circuit == 1 {
				pause(i)
			}
			_, _ = conn.Write(part)
		}
	}
	p.hung.Store(true) // a pong would wait behind the reply
	began := time.Now()
	testkit.Must(p.open(t).Receive(t.Context()))
	return time.Since(began)
}

func TestALongReplyLeavesASilentProcess(t *testing.T) {
	for _, gap := range []time.Duration{0, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			inbox := new(twoProcesses)
			var silent time.Time
			inbox.timeLongReply(t, func(part int) {
				switch part {
				case 1:
					time.Sleep(gap)
				case 5:
					inbox.silentUpTo.Store(1)
					silent = time.Now()
				}
			})
			inbox.expectOneSidestep(t, time.Since(silent)-promptAnswer) // bytes within a frame are seen only at the next look
		})
	}
}

func TestALongReplyThatMovesAgainIsNotStartedAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := new(twoProcesses)
		took := inbox.timeLongReply(t, func(part int) {
			if time.Sleep(promptAnswer); part == 1 { // it comes during the successor's handshake
				time.Sleep(pongPatience + roundTrip/2)
			}
		})
		if took < 10*promptAnswer || inbox.dials.Load() != 2 || inbox.blames.Load() != 0 {
			t.Errorf("it took %v, with %d dials and %d blames", took, inbox.dials.Load(), inbox.blames.Load())
		}
	})
}

func TestALongReplyOutlastsAGapThatIsShorterThanItsStartAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := new(twoProcesses)
		inbox.timeLongReply(t, func(part int) {
			if time.Sleep(2 * time.Second); part == 9 {
				time.Sleep(7 * time.Second)
			}
		})
		inbox.mu.Lock()
		defer inbox.mu.Unlock()
		if inbox.dials.Load() != 1 || inbox.blames.Load() != 0 || inbox.pings != 0 {
			t.Errorf("it took %d dials, %d blames and %d pings", inbox.dials.Load(), inbox.blames.Load(), inbox.pings)
		}
	})
}

func TestAReplyThatWaitsBehindALostCellBlamesNoProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := new(twoProcesses)
		inbox.timeLongReply(t, func(part int) {
			if inbox.repairing.Store(part >= 2); part == 2 {
				time.Sleep(20 * time.Second)
			}
		})
		if inbox.dials.Load() != 1 || inbox.blames.Load() != 0 {
			t.Errorf("it took %d dials and %d blames", inbox.dials.Load(), inbox.blames.Load())
		}
	})
}

func TestASlowReplyStillLeavesASilentProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := new(twoProcesses)
		var silent time.Time
		inbox.timeLongReply(t, func(part int) {
			if part <= 9 {
				time.Sleep(2 * time.Second)
			}
			if part == 9 {
				inbox.silentUpTo.Store(1)
				silent = time.Now()
			}
		})
		if took := time.Since(silent); took > shortPatience || inbox.blames.Load() != 0 {
			t.Errorf("it took %v, with %d blames", took, inbox.blames.Load())
		}
	})
}

func TestADownloadLeavesASilentProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox, silent := new(twoProcesses), make(chan time.Time, 1)
		inbox.afterWelcome = func(circuit int, conn net.Conn) { // each of the download's connections gives one chunk
			if circuit > 1 {
				time.Sleep(roundTrip)
				_, _ = conn.Write(slices.Concat(inParts(uint64(circuit-1), ChunkSize)...))
			}
			switch circuit {
			case 2:
				inbox.silentUpTo.Store(2)
				silent <- time.Now()
			case 3:
				time.Sleep(roundTrip + time.Millisecond)
				_ = WriteFrames(conn, Frame{Kind: KindAnswer, Fields: Answer{Steps: 2}})
			}
		}
		stream, to := inbox.open(t), testkit.Must(os.Create(filepath.Join(t.TempDir(), "file")))
		defer to.Close()
		timeToSave(t, stream)
		err := stream.Download(t.Context(), File{Reply: Position{Number: 1}, Size: 2 * ChunkSize}, to, nil)
		if took := time.Since(<-silent); err != nil || took > 6*time.Second || inbox.blames.Load() != 0 {
			t.Errorf("it took %v, with %d blames: %v", took, inbox.blames.Load(), err)
		}
	})
}
