package drill

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

func TestCallsAndCountsSurviveAnyOrderOfTheirParts(t *testing.T) {
	addrs := []netip.AddrPort{{}, netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("[2001:db8::1]:8443")}
	rapid.Check(t, func(t *rapid.T) {
		var pool cell.Pool
		call, count := Call{ID: rapid.Uint64().Draw(t, "id"), StartsIn: time.Second, Length: time.Second}, Count{HeldChat: rapid.Bool().Draw(t, "held")}
		for i := range rapid.IntRange(0, MaxPairs).Draw(t, "pairs") {
			call.Pairs, count.Kbit = append(call.Pairs, Pair{[32]byte{byte(i), byte(i >> 8)}, addrs[i%3], 1000}), append(count.Kbit, uint32(i))
		}
		pairs := make([]Pair, len(call.Pairs))
		for _, c := range call.Cells(&pool) {
			part, ok := parsePart(c.Body())
			if !ok || c.Len() > cell.MaxBody || part.ID != call.ID || int(part.total) != len(pairs) {
				t.Fatalf("a part of %d bytes gave %+v", c.Len(), part)
			}
			copy(pairs[part.first:], part.Pairs)
		}
		answer, parts := NewAnswer(call), rapid.Permutation(count.cells(&pool, call.ID)).Draw(t, "order")
		for _, c := range parts {
			if answer.Complete() {
				t.Fatal("complete too soon")
			}
			answer.Add(c)
			answer.Add(c)
		}
		if !slices.Equal(pairs, call.Pairs) || !answer.Complete() || !slices.Equal(answer.Kbit, count.Kbit) || answer.HeldChat != count.HeldChat {
			t.Fatalf("got %+v", answer.Count)
		}
	})
}

var smallCall = Call{ID: 1, Length: time.Second, Pairs: []Pair{{Addr: netip.MustParseAddrPort("192.0.2.1:443"), Kbit: 10}}}

func TestReadersSkipWhatALaterReleaseAdds(t *testing.T) {
	var pool cell.Pool
	body, added := smallCall.Cells(&pool)[0].Body(), []byte("more")
	head, pair := body[1:callHead], body[callHead+1:]
	longer := slices.Concat([]byte{byte(len(head) + len(added))}, head, added, []byte{byte(len(pair) + len(added))}, pair, added)
	if got, ok := parsePart(longer); !ok || !reflect.DeepEqual(got.Call, smallCall) {
		t.Errorf("got %+v", got)
	}
	answer := NewAnswer(smallCall)
	if answer.Add(Count{Kbit: []uint32{7}}.cells(&pool, 1)[0].Append(added...)); !answer.Complete() || answer.Kbit[0] != 7 {
		t.Errorf("got %+v", answer)
	}
	if r := newRig(t, 1, true); !r.Receive(new(link.Link), pool.New(cell.Echo, padding+1)) {
		t.Error("a cell of a new kind is out of order")
	}
}

func FuzzWire(f *testing.F) {
	var pool cell.Pool
	f.Add(smallCall.Cells(&pool)[0].Body())
	f.Add(Count{Kbit: []uint32{11}}.cells(&pool, 1)[0].Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		if got, ok := parsePart(body); ok && (got.total > MaxPairs || got.Length > MaxLength || got.StartsIn > MaxNotice) {
			t.Fatalf("took %+v", got)
		}
		answer, c := NewAnswer(smallCall), pool.New(cell.Echo, countPart).Append(body[:min(len(body), cell.MaxBody)]...)
		defer pool.Free(c)
		if answer.Add(c); len(answer.Kbit) != 1 {
			t.Fatalf("got %v", answer.Count)
		}
	})
}
