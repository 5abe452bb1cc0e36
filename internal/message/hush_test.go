package message

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
)

// twoProcesses is an inbox with a second process. It counts what its stream asks of circuits.
type twoProcesses struct {
	script
	listed, unnamed bool         // whether the consensus names them, and whether welcomes do not
	silentUpTo      atomic.Int32 // the last connection that answers nothing
	saveTime        atomic.Int64

	places        sync.Map // by the connection's number
	dials         atomic.Int32
	draws, blames atomic.Int32
}

type successorKey struct{}

type countedCircuit struct {
	net.Conn
	direct
	blames *atomic.Int32
}

func (c countedCircuit) Failed() { c.blames.Add(1) }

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
		welcome := Frame{Kind: KindWelcome, Fields: Welcome{}}
		if conns.Store(circuit, conn); !p.unnamed {
			welcome.Payload = Additions(nil).With(TagPlaces, []byte("a.test:1 b.test:1"))
		}
		_ = WriteFrames(conn, welcome)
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
		number := p.dials.Add(1)
		if p.places.Store(int(number), place); ctx.Value(successorKey{}) == nil {
			p.draws.Add(1)
		}
		near, far := net.Pipe()
		go p.serve(server, muted{delay(far), func() bool { return number <= p.silentUpTo.Load() }}, int(number))
		return countedCircuit{Conn: near, blames: &p.blames}, nil
	}}
	route.Listed = func(context.Context) (prekeys [][]byte, _ time.Time, _ error) {
		for _, place := range []string{"a.test:1", "b.test:1"} {
			if p.listed {
				prekeys = append(prekeys, signPrekey(identity, time.Now().Add(time.Hour), make([]byte, prekeyPublicSize), place))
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
