package traffic

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic/directproxy"
)

// endless is a patience that no busy machine uses up.
const endless = time.Minute

// tampered is a proxy's connection to the sink, with hooks on the bytes that pass.
type tampered struct {
	net.Conn
	onWrite func([]byte)
	onRead  func() (keep bool)
}

func (c tampered) Write(b []byte) (int, error) {
	if c.onWrite != nil {
		c.onWrite(b)
	}
	return c.Conn.Write(b)
}

func (c tampered) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || c.onRead == nil || c.onRead() {
			return n, err
		}
	}
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// play runs three messages over loopback, with hooks on the first connection only.
func play(t *testing.T, opensAt, patience time.Duration, hooks tampered) (Outcome, SinkTally) {
	s := &scenario.Scenario{
		Streams: []scenario.Stream{{Name: "s", User: "u", OpensAt: opensAt}},
		Sends: []scenario.Send{
			{At: 10 * time.Millisecond, Bytes: 100},
			{At: 20 * time.Millisecond, Bytes: 200_000, ReplyBytes: 5},
			{At: 30 * time.Millisecond, ReplyBytes: 200_000},
		},
	}
	sink, sinkListener, proxyListener := NewSink(s), listen(t), listen(t)
	go func() { _ = sink.Serve(sinkListener) }()
	var connections atomic.Int32
	go func() {
		_ = directproxy.Serve(proxyListener, func(string) (net.Conn, error) {
			conn, err := net.Dial("tcp4", sinkListener.Addr().String())
			if err == nil && connections.Add(1) == 1 {
				conn = tampered{conn, hooks.onWrite, hooks.onRead}
			}
			return conn, err
		})
	}()
	load := NewLoad(s, Config{
		Connect:  SOCKS(func(int) (net.Conn, error) { return net.Dial("tcp4", proxyListener.Addr().String()) }),
		Address:  func(int) netip.Addr { return netip.MustParseAddr("127.0.0.1") },
		Patience: patience,
	})
	ctx, cancel := context.WithTimeout(t.Context(), endless)
	defer cancel()
	if err := load.Open(ctx, 0); err != nil {
		t.Fatal(err)
	}
	load.Start()
	load.Wait(ctx)
	outcome := load.Stop()
	for i, wait := range outcome.Waits {
		if wait == figures.Never {
			t.Errorf("message %d was never answered", i)
		}
	}
	return outcome, sink.Tally()
}

func TestCleanRunCountsNothing(t *testing.T) {
	o, k := play(t, 0, endless, tampered{})
	if o.Closed+o.GivenUp+o.FailedOpens+o.Corrupt+k.Corrupt+k.Duplicates+k.OutOfOrder != 0 {
		t.Errorf("senders %+v, sink %+v", o, k)
	}
}

func TestWaitCountsFromTheScheduledTime(t *testing.T) {
	o, _ := play(t, 110*time.Millisecond, endless, tampered{})
	if o.Waits[0] < 100*time.Millisecond {
		t.Errorf("a message due 100 ms before its stream opened waited %v", o.Waits[0])
	}
}

func TestLostReceiptsCauseResendsAndDuplicates(t *testing.T) {
	const patience = 2 * time.Second
	o, k := play(t, time.Millisecond, patience, tampered{onRead: func() bool { return false }})
	if o.GivenUp != 1 || k.Duplicates != 3 || k.OutOfOrder != 0 || o.Waits[0] < patience {
		t.Errorf("senders %+v, sink %+v", o, k)
	}
}

func TestOneFlippedBitIsCaught(t *testing.T) {
	const flipAt = 100_000
	passed := 0
	o, k := play(t, 0, endless, tampered{onWrite: func(b []byte) {
		if passed <= flipAt && flipAt < passed+len(b) {
			b[flipAt-passed] ^= 1
		}
		passed += len(b)
	}})
	if k.Corrupt != 1 || o.Closed != 1 {
		t.Errorf("senders %+v, sink %+v", o, k)
	}
}

func TestSkippedMessageIsOutOfOrder(t *testing.T) {
	sink := NewSink(&scenario.Scenario{Streams: make([]scenario.Stream, 1)})
	sink.checkOrder(header{seq: 1})
	sink.checkOrder(header{seq: 3})
	if k := sink.Tally(); k.OutOfOrder != 1 || k.Duplicates != 0 {
		t.Errorf("sink %+v", k)
	}
}
