package flow

import (
	"testing"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/transport/cell"
)

func TestAnExitsOwnFaultIsUnreachableToAReaderThatSkipsTheDetail(t *testing.T) {
	var exit Stream
	exit.Init(&Memory{Cells: &cell.Pool{Limit: 100}}, 0)
	c := exit.Farewell(0, reason.ExitUnable)
	plain := reason.Code(c.Body()[headSize])
	var f frame
	if !f.decode(c) || f.code != reason.ExitUnable || plain != reason.Unreachable {
		t.Errorf("got %q, and without the detail %q", f.code, plain)
	}
}

func TestAPeerThatNeverBeginsCannotMakeAStreamKeepMore(t *testing.T) {
	var s Stream
	cells := &cell.Pool{Limit: 1000}
	s.Init(&Memory{Cells: cells}, 0)
	s.MayRestart = true
	for n := 0; n < 2*mostKept && s.Writable() > 0; n++ {
		s.retire(segment{data: cells.New(cell.Data, 0)})
	}
	if !s.MayRestart || s.Write(0, []byte("more")) != 0 || cells.InUse() != mostKept {
		t.Fatalf("it holds %d cells, and may restart: %v", cells.InUse(), s.MayRestart)
	}
	if s.forgoRestart(); s.Writable() == 0 || cells.InUse() != 0 {
		t.Errorf("once its peer has begun it holds %d cells, and takes %d bytes", cells.InUse(), s.Writable())
	}
}
