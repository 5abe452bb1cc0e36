package inbox

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

func TestABookmarkReadsWhatWasUnreadWhenTheDiskWentMissing(t *testing.T) {
	r := newRestorable(t)
	var place Bookmark
	write := func(text string) { check(r.send(r.source(), text)) }
	readOn := func() (texts string) {
		page, err := r.Read(r.ctx, place.After, 0)
		for lost := new(LostError); errors.As(err, &lost); page, err = r.Read(r.ctx, place.After, 0) {
			place.Rewind(lost)
		}
		for _, m := range must(page, err) {
			if place.Pass(m.Cursor) {
				texts += string(m.Body)
			}
		}
		r.passed.Add(int64(time.Minute))
		return texts
	}
	empty := r.snapshot()
	write("a")
	got := readOn()
	write("b")
	full := r.snapshot()
	empty()
	write("c")
	got += readOn()
	full()
	write("d")
	if got += readOn(); got != "acbd" {
		t.Errorf("the service read %q", got)
	}
}

func TestABookmarkStaysSmall(t *testing.T) {
	var place Bookmark
	random, cursor := rand.New(rand.NewPCG(1, 1)), Cursor(1<<50)
	for range 100_000 {
		cursor += 1 + Cursor(random.IntN(200))
		place.Pass(cursor)
	}
	if text := must(json.Marshal(place)); len(text) > 1000 || place.Pass(cursor) {
		t.Errorf("one run of an inbox leaves %s", text)
	}
}
