package directory

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"
	"time"
)

func TestAClientThatSleptGetsOneDifference(t *testing.T) {
	for _, slept := range []time.Duration{3 * epoch, day, (keptLeaps - 1) * epoch} {
		inWorld(t, func(t *testing.T, w *world) {
			relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
			w.ready(w.follow(dir, 0, nil)).stop()
			time.Sleep(slept + epoch/2)
			client := w.follow(dir, 0, relay.ServeMirror)
			w.drawsFromTheTruth(client, time.Second)
			if fetched, oneItem := client.fetched.Load(), len(relay.view.Load().differences[0]); fetched > int64(oneItem)*3/2 {
				t.Errorf("after %v it fetched %d bytes, where an epoch takes %d", slept, fetched, oneItem)
			}
		})
	}
}

func TestAnEarlierReleaseIsGivenNoLeap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay := w.ready(w.follow("", 0, nil))
		time.Sleep(day + epoch/2)
		near, far := net.Pipe()
		defer near.Close()
		go relay.ServeMirror(far)
		request, _ := binary.Append([]byte{wantUpdate}, binary.BigEndian, updateRequest{Have: 2})
		var length uint32
		if _, err := near.Write(request); err != nil || binary.Read(near, binary.BigEndian, &length) != nil || int(length) < len(w.inForce().Encode()) {
			t.Errorf("it was sent %d bytes, and not the whole document: %v", length, err)
		}
	})
}

// The client's own entry hands it the epoch after the one that it asked with, while honest entries' leaps are on their way.
func TestAnEntryCannotSpoilAnothersLeap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
		w.ready(w.follow(dir, 0, nil)).stop()
		time.Sleep(epoch)
		chosen := w.newest()
		time.Sleep(day + epoch/2)
		w.name(relay.ServeMirror)
		w.drawsFromTheTruth(w.follow(dir, 0, replaying(chosen, time.Now)), time.Second)
		if leap := relay.view.Load().leapSince(chosen.Document.Epoch - 1)[0]; bytes.Equal(leap, relay.view.Load().current.whole()) {
			t.Error("the honest entry had no leap")
		}
	})
}

func TestAfterALongSleepASilentEntryIsWaitedForBriefly(t *testing.T) {
	for slept, wait := range map[time.Duration]time.Duration{2 * epoch: stagger, day: staggerAfterSleep} {
		inWorld(t, func(t *testing.T, w *world) {
			relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
			w.ready(w.follow(dir, 0, nil)).stop()
			time.Sleep(slept + epoch/2)
			w.name(relay.ServeMirror)
			began := time.Now()
			if w.drawsFromTheTruth(w.follow(dir, 0, silent), time.Minute); time.Since(began) != wait {
				t.Errorf("after %v it took %v", slept, time.Since(began))
			}
		})
	}
}
