package report

import (
	"path/filepath"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/testkit"
	"lanternpost/lab/history"
)

func TestARecordKeepsEveryViewOfAStreamExactly(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	rapid.Check(t, func(t *rapid.T) {
		runs := func() history.Runs {
			return rapid.SampledFrom([]history.Runs{nil, {{1, 1}}, {{1, 9}}, {{1, 9}}, {{2, 10}}, {{1, 4}, {4, 8}}, {{5, 9}, {1, 4}}}).Draw(t, "runs")
		}
		r := NewRecord("plan", 0)
		for _, id := range rapid.SliceOf(rapid.Uint64()).Draw(t, "streams") {
			r.Streams.Clients[history.StreamID(id)] = &history.ClientView{Sent: runs(), Saved: runs(), Received: runs(), ToldOfLoss: id%7 == 3}
			r.Streams.Services[history.StreamID(id/2)] = &history.ServiceView{Stored: runs(), Replied: runs(), Corrupt: int(id % 5 / 4)}
		}
		testkit.Must(0, r.Write(path))
		if read := testkit.Must(ReadRecord(path)); !reflect.DeepEqual(read.Streams, r.Streams) {
			t.Fatal("the streams have changed")
		}
	})
}
