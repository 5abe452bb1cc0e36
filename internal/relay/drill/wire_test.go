package drill

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/transport/cell"
)

func TestCallsAndCountsSurviveAnyOrderOfTheirParts(t *testing.T) {
	addrs := []netip.AddrPort{{}, netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("[2001:db8::1]:8443")}
	rapid.Check(t, func(t *rapid.T) {
		var pool cell.Pool
		call := Call{ID: rapid.Uint32().Draw(t, "id"), StartsIn: time.Second, Length: time.Second, ChatKbit: 7}
		count := Count{ChatKbit: 8, ReceivedKbit: []uint32{}}
		for i := range rapid.IntRange(0, MaxPairs).Draw(t, "pairs") {
			call.Pairs = append(call.Pairs, Pair{[32]byte{byte(i), byte(i >> 8)}, addrs[i%3], 1000})
			count.ReceivedKbit = append(count.ReceivedKbit, uint32(i))
		}
		pairs := make([]Pair, len(call.Pairs))
		for _, c := range call.Cells(&pool) {
			part, at, ok := parseCall(c.Body())
			if !ok || c.Len() > cell.MaxBody || part.ID != call.ID || part.ChatKbit != 7 || int(at.total) != len(pairs) {
				t.Fatalf("a part of %d bytes gave %+v at %+v", c.Len(), part, at)
			}
			copy(pairs[at.first:], part.Pairs)
		}
		answer, parts := NewAnswer(call), rapid.Permutation(count.cells(&pool, call.ID)).Draw(t, "order")
		for _, c := range parts {
			if answer.Complete() {
				t.Fatal("complete too soon")
			}
			answer.Add(c)
			answer.Add(c)
		}
		capped := func(got, sent uint32) bool { return got == min(sent, 1000) }
		if !slices.Equal(pairs, call.Pairs) || !answer.Complete() || !slices.EqualFunc(answer.ReceivedKbit, count.ReceivedKbit, capped) ||
			answer.ChatKbit != 8 {
			t.Fatalf("got %+v", answer.Count)
		}
	})
}

func FuzzWire(f *testing.F) {
	var pool cell.Pool
	call := Call{ID: 1, Length: time.Second, Pairs: []Pair{{Addr: netip.MustParseAddrPort("192.0.2.1:443"), Kbit: 10}}}
	f.Add(call.Cells(&pool)[0].Body())
	f.Add(Count{ReceivedKbit: []uint32{11}}.cells(&pool, 1)[0].Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		if got, at, ok := parseCall(body); ok && (at.total > MaxPairs || got.Length > MaxLength || got.StartsIn > MaxNotice) {
			t.Fatalf("took %+v at %+v", got, at)
		}
		answer, c := NewAnswer(call), pool.New(cell.Echo, countPart).Append(body[:min(len(body), cell.MaxBody)]...)
		defer pool.Free(c)
		answer.Add(c)
		if answer.ReceivedKbit[0] > 10 {
			t.Fatalf("credited %d kbit/s of 10", answer.ReceivedKbit[0])
		}
	})
}
