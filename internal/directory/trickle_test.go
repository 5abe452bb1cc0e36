package directory

import (
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// trickling passes on an entry's updates at a rate in bytes a second, padded to a large network's size by an item of a later kind.
func (w *world) trickling(entry *node, rate int) func(net.Conn) {
	return func(conn net.Conn) {
		defer conn.Close()
		var request struct {
			Kind      uint8
			Body      updateRequest
			Abilities uint8
		}
		_ = binary.Read(conn, binary.BigEndian, &request)
		const padding = 120_000
		filler := binary.BigEndian.AppendUint32([]byte{0, 0}, 255<<24|padding)
		parts := append(entry.answer(w.ctx, request.Body.Have, 0, false), filler)
		parts[0] = append(binary.BigEndian.AppendUint32(nil, uint32(size(parts)+padding)), parts[0]...)
		for _, err := parts.WriteTo(conn); err == nil; _, err = conn.Write(make([]byte, rate)) {
			time.Sleep(time.Second)
		}
	}
}

func TestATricklingEntryDoesNotHoldUpAClientThatIsBackOnline(t *testing.T) {
	for _, back := range []time.Duration{Grace(epoch) - time.Second, 2 * Grace(epoch)} {
		inWorld(t, func(_ *testing.T, w *world) {
			relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
			w.ready(w.follow(dir, 0, nil)).stop()
			w.name(relay.ServeMirror)
			time.Sleep(epoch + back)
			client := w.follow(dir, 0, w.trickling(relay, 2000))
			time.Sleep(2 * time.Second)
			w.drawsFromTheTruth(client, 10*time.Second)
		})
	}
}

func TestASlowEntryIsEnoughWhileTheConsensusLastsOrNoOtherAnswers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
		w.name(silent)
		var fetches atomic.Int32
		entry := func(conn net.Conn) {
			fetches.Add(1)
			w.trickling(relay, 2000)(conn)
		}
		w.ready(w.follow(dir, 0, nil)).stop()
		client := w.follow(dir, 0, entry)
		w.inStep(epoch, client)
		if client.stop(); client.others.Load() > 0 {
			t.Error("the client showed itself to another entry without need")
		}

		time.Sleep(time.Until(end(w.inForce())) + Grace(epoch) - time.Second)
		client = w.follow(dir, 0, entry)
		time.Sleep(2 * time.Second)
		if w.drawsFromTheTruth(client, time.Minute); fetches.Load() != 2 {
			t.Errorf("two updates took %d fetches", fetches.Load())
		}
	})
}
