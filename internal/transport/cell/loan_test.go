package cell

import (
	"testing"
	"unsafe"
)

func TestALoanOutlastsItsCellUntilItIsReturned(t *testing.T) {
	var pool Pool
	c := pool.New(Data, 1).Append([]byte("first")...)
	loan := pool.Lend(c)
	pool.Free(c)
	for range 3 {
		pool.EndRound(3)
		pool.Free(pool.New(Data, 2).Append([]byte("other")...))
	}
	got := make([]byte, 5)
	if loan.CopyTo(got, nil); string(got) != "first" {
		t.Errorf("the loan has become %q", got)
	}
	if pool.EndRound(3); pool.loans.freed.Len() > 0 || pool.InUse() > 0 {
		t.Error("the cell is still held")
	}
}

func TestACellFitsItsFootprint(t *testing.T) {
	const allocatorsHeader = 8
	if size := unsafe.Sizeof(Cell{}); size+allocatorsHeader > Footprint {
		t.Errorf("it takes %d bytes", size)
	}
}
