package directory

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// listLasting has the next documents list so many more short prekeys, and returns them all.
func (w *world) listLasting(more int) [][]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range more {
		w.lasting = append(w.lasting, testkit.Random(1321))
	}
	for _, s := range w.servers {
		s.tracker.OfferStems(w.lasting)
	}
	return w.lasting
}

func TestEachStemIsFetchedOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.listLasting(430)
		time.Sleep(epoch + epoch/2)
		for _, s := range w.servers[:3] {
			s.tracker.stems.keepOnly(nil) // as after a restart
		}
		relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
		time.Sleep(time.Minute)
		w.ready(w.follow(dir, 0, relay.ServeMirror)).stop()
		file := filepath.Join(dir, stemsFile)
		saved := testkit.Must(os.ReadFile(file))
		saved[0]++
		testkit.Must(0, os.WriteFile(file, saved[:len(saved)-1], 0o600))

		listed := w.listLasting(1)
		time.Sleep(day)
		client := w.follow(dir, 0, relay.ServeMirror)
		time.Sleep(time.Minute)
		if !reflect.DeepEqual(client.Prekeys(), listed) {
			t.Errorf("it has %d of %d prekeys", len(client.Prekeys()), len(listed))
		}
		const newOrDamaged = 3
		if fetched := int(client.fetched.Load()); fetched > len(relay.view.Load().differences[0])+(newOrDamaged+1)*consensus.StemSize {
			t.Errorf("it fetched %d bytes", fetched)
		}
	})
}

func TestAnEntryWithoutTheStemsCostsLittle(t *testing.T) {
	for name, answer := range map[string][]byte{"of an earlier release": nil, "lying": append([]byte{0, 1, 0, 0}, testkit.Random(1<<16)...)} {
		inWorld(t, func(t *testing.T, w *world) {
			w.listLasting(10)
			time.Sleep(epoch + epoch/4)
			relay, dir := w.ready(w.follow("", 0, nil)), t.TempDir()
			client := w.ready(w.follow(dir, 0, relay.ServeMirror))
			client.stop()
			testkit.Must(0, os.Remove(filepath.Join(dir, stemsFile)))
			var asked atomic.Int64
			client = w.follow(dir, 0, func(conn net.Conn) {
				defer conn.Close()
				asked.Add(1)
				_, _ = io.CopyN(io.Discard, conn, int64(1+len(stemRequest{})*len(consensus.StemName{})))
				_, _ = conn.Write(answer)
			})
			time.Sleep(epoch / 4)
			client.stop()
			if asked.Load() != 1+stemRetries || len(client.Prekeys()) > 0 || len(client.stems.held) > 0 {
				t.Errorf("an entry that is %s was asked %d times, and the client holds %d stems", name, asked.Load(), len(client.stems.held))
			}
		})
	}
}
