package tunnel

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

func TestATransferThatFillsAGoodLineIsNeverInterruptedForATrial(t *testing.T) {
	for mbit, want := range map[uint64]bool{6: true, 10: false, 200: false} {
		var watched trial
		tried, now := false, time.Now()
		for range 60 {
			now = now.Add(time.Second)
			traffic := Traffic{Sent: 100, Received: 100, Delivered: mbit * 1e6 / 8, Limited: time.Second}
			tried = watched.add(now, Report{Traffic: traffic}, false) == tryTLS || tried
		}
		if tried != want {
			t.Errorf("at %d Mbit/s, TLS was tried: %v", mbit, tried)
		}
	}
}

func TestASilentEntryIsDialledSparingly(t *testing.T) {
	var r route
	began, dials := time.Unix(1e9, 0), 0
	for silence := time.Duration(0); silence < 10*time.Minute; silence += 100 * time.Millisecond {
		now := began.Add(silence)
		if r.report(now, Report{Silence: silence}) && r.mayDial(now) {
			dials++
			if silence < tunnelSilence {
				t.Fatalf("dialled after %v", silence)
			}
		}
	}
	if dials < 60 || dials > 80 {
		t.Errorf("%d dials in ten silent minutes", dials)
	}
}

func TestARouteThatBeginsOnTLSSoonTriesUDPAgain(t *testing.T) {
	r, now := route{tunnelled: true}, time.Unix(1e9, 0)
	r.copies(now, true)
	r.opened(now)
	if !r.copies(now.Add(2*time.Second), false) {
		t.Errorf("the next try is after %v", r.probeAt.Sub(now))
	}
}

func TestTLSMustBeatASlowRivalByMoreThanChance(t *testing.T) {
	carrying := func(mbit float64) span {
		return span{Traffic: Traffic{Delivered: uint64(mbit * 1e6 / 8), Limited: time.Second}, length: time.Second}
	}
	for mbit, want := range map[[2]float64]verdict{{0.7, 1.05}: backToUDP, {1, 2}: keepTLS, {6, 6.3}: backToUDP, {6, 7}: keepTLS} {
		if got := (&trial{rival: carrying(mbit[0])}).judge(carrying(mbit[1])); got != want {
			t.Errorf("UDP and TLS carried %v, and the verdict is %v", mbit, got)
		}
	}
}

func TestLoneLossesStartNoTrial(t *testing.T) {
	for lost, want := range map[uint64]bool{1: false, 2: true} {
		var r route
		tried := false
		for second := range int64(10) {
			tried = r.report(time.Unix(1e9+second, 0), Report{Traffic: Traffic{Sent: 5, Lost: lost, Received: 5}}) || tried
		}
		if tried != want {
			t.Errorf("with %d of 5 packets lost each second, a trial is %v", lost, tried)
		}
	}
}

// Whatever has happened, a route whose UDP works well again ends on it, and stays.
func TestARouteReturnsToSoundUDP(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entry, now := netip.MustParseAddrPort("192.0.2.1:443"), time.Unix(1e9, 0)
		r := route{udp: entry}
		for _, event := range rapid.SliceOfN(rapid.IntRange(0, 4), 0, 200).Draw(t, "events") {
			now = now.Add(400 * time.Millisecond)
			switch event {
			case 0:
				r.report(now, Report{Silence: 5 * time.Second})
			case 1:
				r.report(now, Report{Traffic: Traffic{Sent: 4, Lost: 2}})
			case 2:
				r.opened(now)
			case 3:
				r.copies(now, false)
			case 4:
				r.heard(now, entry)
			}
		}
		for end := now.Add(longestStay + 2*time.Minute); now.Before(end); now = now.Add(time.Second) {
			if r.report(now, Report{Traffic: Traffic{Sent: 2, Received: 2}}) && !r.tunnelled && now.Sub(r.switchedAt) > time.Minute {
				t.Fatal("a sound route wants a tunnel")
			}
			if r.copies(now, false) {
				r.heard(now, entry)
			}
		}
		if r.tunnelled {
			t.Fatalf("still on TLS: %+v", r)
		}
	})
}

// The examples are those of RFC 6052, section 2.4.
func TestNAT64Addresses(t *testing.T) {
	for text, want := range map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::/96": "2001:db8:122:344::c000:221",
	} {
		prefix := netip.MustParsePrefix(text)
		found := prefixOf([]netip.Addr{netip.MustParseAddr("::ffff:192.0.0.170"), embed(prefix, netip.MustParseAddr("192.0.0.171"))})
		if got := embed(prefix, netip.MustParseAddr("192.0.2.33")); got.String() != want || found != prefix {
			t.Errorf("%s: made %v, and found %v", text, got, found)
		}
	}
}

func TestAnEntryIsReachedThroughNAT64(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wire memnet.Network
		entry := netip.MustParseAddrPort("192.0.2.33:443")
		gateway := wire.Listen(netip.MustParseAddrPort("[2001:db8:64::c000:221]:443"))
		defer gateway.Close()
		go echoDatagrams(gateway)
		s := Wrap(wire.Listen(wire.NewAddr()), Config{
			Dial:    func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no TCP") },
			NAT64:   func(context.Context) netip.Prefix { return netip.MustParsePrefix("2001:db8:64::/96") },
			Changed: func() {},
		})
		defer s.Close()
		batch := []udp.Datagram{{Data: make([]byte, frame.MaxBody)}}
		for began := time.Now(); time.Since(began) < time.Second; {
			s.Report(entry, Report{Silence: time.Since(began)})
			s.Write([]udp.Datagram{{Addr: entry, Data: []byte("hello")}})
			_ = s.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if n, _ := s.Read(batch); n == 1 && batch[0].Addr == entry {
				return
			}
		}
		t.Error("no answer from the entry's own address")
	})
}
