package bundle

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

var machines = []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}

// labelled returns a train from port 7, with a datagram of each size.
func labelled(l Label, sizes ...int) train {
	t := train{port: 7, stride: sizes[0] + LabelSize}
	for i, size := range sizes {
		t.data = l.Append(append(t.data, bytes.Repeat([]byte{byte(i)}, size)...))
	}
	return t
}

// collecting returns the first machine's gatherer, and the bundles that it has sent.
func collecting(lanes int) (*gatherer, *[][]byte) {
	var sent [][]byte
	return newGatherer(Config{Machines: machines, Lanes: lanes}, func(_ netip.Addr, bundle []byte) { sent = append(sent, slices.Clone(bundle)) }), &sent
}

func TestTrainsCrossWholeInOrderAndNeverEarlyWhateverTheClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, name))
		}
		ahead, drift := draw("ahead", 2*time.Hour)-time.Hour, int64(draw("drift", 2)-1)
		theirs := func(ours time.Duration) time.Duration {
			return ahead + ours + time.Duration(drift*int64(ours))/(driftParts+1)
		}
		g, bundles := collecting(1)
		u := newUnpacker(Config{Machines: machines})
		var waiting []train
		var dues []time.Duration
		moved := map[time.Duration]time.Duration{} // the times so far
		now, arrival := time.Duration(0), time.Duration(0)
		deliver := func() {
			for _, bundle := range *bundles {
				arrival = max(arrival, now+draw("trip", 5*time.Millisecond))
				for _, got := range u.open(theirs(arrival), machines[0], bundle, nil) {
					want := waiting[0]
					if got.port != 9 || got.stride != want.stride || len(got.data) != len(want.data) {
						t.Fatalf("a train of %d bytes by %d became one of %d by %d, for port %d", len(want.data), want.stride, len(got.data), got.stride, got.port)
					}
					for i, d := range slices.Collect(got.datagrams()) {
						data, label, _ := CutLabel(d)
						if label.Peer != netip.AddrPortFrom(machines[0], 7) || bytes.Count(data, []byte{byte(i)}) != len(data) {
							t.Fatalf("datagram %d is %x from %v", i, data, label.Peer)
						}
						// Only the clocks' drift over the time still to wait cannot be known.
						if early := theirs(dues[0]) - label.At; early > time.Second/driftParts || early < -5*time.Millisecond-time.Second/driftParts {
							t.Fatalf("a datagram is %v early", early)
						}
						for due, at := range moved {
							if due <= dues[0] && at > label.At {
								t.Fatalf("a datagram has overtaken another by %v", at-label.At)
							}
						}
						moved[dues[0]] = label.At
					}
					waiting, dues = waiting[1:], dues[1:]
				}
			}
			*bundles = nil
		}
		for range rapid.IntRange(1, 200).Draw(t, "trains") {
			now += draw("gap", 3*time.Millisecond)
			label := Label{netip.AddrPortFrom(machines[1], 9), now + draw("queue", 100*time.Millisecond), draw("spare", 100*time.Millisecond)}
			size := rapid.IntRange(0, MaxLabelled-LabelSize).Draw(t, "size")
			sizes := append(slices.Repeat([]int{size}, rapid.IntRange(0, 31).Draw(t, "cars")), rapid.IntRange(0, size).Draw(t, "last"))
			waiting, dues = append(waiting, labelled(label, sizes...)), append(dues, label.At)
			g.take(now, labelled(label, sizes...))
			g.flush(now)
			deliver()
		}
		now += longestGather
		g.flush(now)
		deliver()
		if len(waiting) > 0 || u.stats.Lost != 0 {
			t.Fatalf("%d trains never came, and %d datagrams count as lost", len(waiting), u.stats.Lost)
		}
	})
}

func TestABundleLeavesJustBeforeItsMostUrgentDatagram(t *testing.T) {
	g, sent := collecting(1)
	for _, spare := range []int{30, 10, 20} {
		g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9), Spare: time.Duration(spare) * time.Millisecond}, 100))
	}
	for _, at := range []time.Duration{10*time.Millisecond - lead - 1, 10*time.Millisecond - lead} {
		if len(*sent) > 0 {
			t.Fatalf("it left before %v", at)
		}
		g.flush(at)
	}
	if len(*sent) != 1 || g.stats.Sent != 3 {
		t.Errorf("%d bundles left, with %d datagrams", len(*sent), g.stats.Sent)
	}
}

func TestTheKernelsLongestTrainIsSplitAndNotLost(t *testing.T) {
	g, sent := collecting(1)
	g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9)}, slices.Repeat([]int{1472}, 43)...))
	g.flush(0)
	u := newUnpacker(Config{Machines: machines})
	for _, bundle := range *sent {
		u.handedOut(0, u.open(0, machines[0], bundle, nil))
	}
	if u.stats.HandedOut != 43 {
		t.Errorf("the sender counts %+v, and the receiver %+v", g.stats, u.stats)
	}
}

func TestLanesSplitBundlesWithinABound(t *testing.T) {
	g, sent := collecting(10)
	for port := range uint16(200) {
		g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], port)}, 100))
	}
	g.flush(0)
	if many, _ := collecting(1e6); len(*sent) != 10 || len(many.queues) > maxQueues {
		t.Errorf("ten lanes made %d bundles, and a million made %d queues", len(*sent), len(many.queues))
	}
}

func TestLossLatenessAndRefusalsAreCounted(t *testing.T) {
	g, sent := collecting(1)
	for range 4 {
		g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9), Spare: time.Millisecond}, 100, 100, 100))
		g.flush(0)
	}
	g.take(0, labelled(Label{Peer: netip.MustParseAddrPort("127.0.0.9:9")}, 100))
	g.take(0, labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9)}, 1473))
	g.take(0, train{})

	u := newUnpacker(Config{Machines: machines})
	u.handedOut(0, u.open(0, machines[0], (*sent)[0], nil))
	u.handedOut(8*time.Millisecond, u.open(0, machines[0], (*sent)[3], nil))
	u.handedOut(0, u.open(0, machines[0], (*sent)[1], nil)) // overtaken
	u.open(0, machines[0], (*sent)[2][:200], nil)
	u.open(0, netip.MustParseAddr("127.0.0.9"), (*sent)[2], nil)
	if s := u.stats; g.stats.Refused != 3 || s.Refused != 2 || s.Lost != 3 || s.HandedOut != 9 || s.LateMillis(0.3) != 7 || s.LateMillis(0.4) != 0 {
		t.Errorf("the sender counts %+v, and the receiver %+v", g.stats, s)
	}
}

func TestARestartedSendersClockIsLearntAfresh(t *testing.T) {
	var s sender
	s.hear(time.Hour, header{life: 1, sent: 2 * time.Hour, before: 50}, 1)
	if missing := s.hear(time.Hour, header{life: 2}, 1); missing != 0 || s.offset != time.Hour {
		t.Errorf("%d are missing, and the offset is %v", missing, s.offset)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(labelled(Label{Peer: netip.AddrPortFrom(machines[1], 9)}, 30, 30, 5).appendRecord(make([]byte, headerSize)))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		h, trains, ok := parse(bundle, nil)
		again := make([]byte, headerSize)
		h.put(again)
		for _, train := range trains {
			again = train.appendRecord(again)
		}
		if ok && !bytes.Equal(again, bundle) || !ok && len(trains) > 0 {
			t.Fatalf("%x was read as %x", bundle, again)
		}
		u := newUnpacker(Config{Machines: machines})
		u.handedOut(0, u.open(0, machines[0], slices.Clone(bundle), nil))
		if len(u.stats.Late) > latestMillis || u.stats.LateMillis(0) < 0 {
			t.Fatalf("the lateness is %v", u.stats.Late)
		}
		g, _ := collecting(3)
		for _, train := range append(trains, train{7, len(bundle), bundle}) {
			g.take(0, train)
		}
	})
}
