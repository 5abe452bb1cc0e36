package cell

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func FuzzDecode(f *testing.F) {
	var pool Pool
	f.Add(pool.New(Data, 7).Append(1, 2, 3).Encode(pool.New(Ping, 0).Encode(nil)))
	f.Add(pool.New(Echo, 1).Append(make([]byte, MaxBody)...).Encode(nil))
	f.Add(append([]byte{0, 0, 0, 1, 0xff, 0xff, 0xff}, make([]byte, 2047)...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var pool Pool
		var again []byte
		for c, rest := pool.Decode(packet); c != nil; c, rest = pool.Decode(rest) {
			if again = c.Encode(again); c.Len() > MaxBody || len(again)+len(rest) != len(packet) {
				t.Fatalf("a cell of %d bytes left %d", c.Len(), len(rest))
			}
			ignored := len(again) - c.WireSize() + 5
			again[ignored] |= packet[ignored] & 0x78
			pool.Free(c)
		}
		if !bytes.HasPrefix(packet, again) || pool.InUse() != 0 {
			t.Fatalf("the cells encode differently, or %d leaked", pool.InUse())
		}
	})
}

func TestFootprintCoversACell(t *testing.T) {
	if size := unsafe.Sizeof(Cell{}); size > Footprint {
		t.Errorf("a cell takes %d bytes, and is booked as %d", size, Footprint)
	}
}

func TestFIFOMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pool Pool
		var queue FIFO
		var model []*Cell
		for _, op := range rapid.SliceOf(rapid.IntRange(0, 3)).Draw(t, "operations") {
			switch {
			case op == 0:
				model = append(model, pool.New(Data, 0))
				queue.Push(model[len(model)-1])
			case op == 1:
				model = slices.Insert(model, 0, pool.New(Data, 0))
				queue.PushFront(model[0])
			case len(model) > 0:
				pool.Free(queue.Pop())
				model = model[1:]
			}
			if queue.Len() != len(model) || !slices.Equal(slices.Collect(queue.All), model) {
				t.Fatal("the queue differs")
			}
		}
		if pool.FreeAll(&queue); pool.InUse() != 0 {
			t.Fatalf("%d cells leaked", pool.InUse())
		}
	})
}

func TestGreedyHoldersLeaveRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := Pool{Limit: rapid.IntRange(1000, 20_000).Draw(t, "limit")}
		holders := rapid.IntRange(1, 200).Draw(t, "holders")
		for range holders {
			for held := 0; held < pool.Allowance(); held++ {
				pool.Book(1)
			}
		}
		if pool.InUse() > pool.Limit+holders*Reserve || holders <= 10 && pool.InUse() > pool.Limit/2 {
			t.Fatalf("they hold %d", pool.InUse())
		}
	})
}
