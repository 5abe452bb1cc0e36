package message

import "testing"

// On a slow line that record takes longer than any short message may.
func TestAShortPieceIsAwaitedAsLongAsItsRecord(t *testing.T) {
	upload, c := new(transfer), new(connection)
	upload.carrier, upload.sent = c, []*step{{body: make([]byte, 8)}}
	if upload.debt(c).large() {
		t.Error("a lone short piece counts as large")
	}
	upload.sent = append(upload.sent, &step{body: make([]byte, ChunkSize)})
	if got := upload.debt(c).bytes; got != recordSize {
		t.Errorf("ahead of a chunk, it counts as %d bytes", got)
	}
}

func TestBusyChatPassesForLargeOnlyWhereNoOtherProcessWouldDoBetter(t *testing.T) {
	s, c := new(Stream), &connection{written: 100}
	for range c.written {
		s.queue = append(s.queue, &Delivery{body: make([]byte, 200)})
	}
	lone := s.debt(c).large()
	s.places.spares = []string{"other:7400"}
	amongOthers := s.debt(c).large()
	if s.line.Store(lineIsSlow); !lone || amongOthers || !s.debt(c).large() {
		t.Errorf("it is large at a lone inbox: %v; among others: %v; on a slow line: %v", lone, amongOthers, s.debt(c).large())
	}
}
