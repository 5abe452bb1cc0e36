package message

import (
	"slices"
	"testing"
)

type writeSizes []int

func (w *writeSizes) Write(p []byte) (int, error) {
	*w = append(*w, len(p))
	return len(p), nil
}

func TestSmallMessagesShareNoRecordWithALargeOneBehindThem(t *testing.T) {
	small, large := Frame{Kind: KindMessage, Payload: make([]byte, 100)}, Frame{Kind: KindMessage, Payload: make([]byte, 3*recordSize)}
	var sizes writeSizes
	if err := WriteFrames(&sizes, small, small, large, large); err != nil {
		t.Fatal(err)
	}
	if sizes[0] != 2*(HeaderSize+100) || slices.Min(sizes[1:len(sizes)-1]) < recordSize {
		t.Errorf("the writes were of %v bytes", sizes)
	}
}
