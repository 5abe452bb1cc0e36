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
