package library_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// openUnder counts the process's descriptors for files whose paths have a word in them.
func openUnder(word string) (count int64) {
	for _, entry := range testkit.Must(os.ReadDir("/proc/self/fd")) {
		if path, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.Contains(path, word) && !strings.Contains(path, "/store/") {
			count++
		}
	}
	return count
}

func TestManyLettersAndFilesNeedFewDescriptors(t *testing.T) {
	t.Parallel()
	const many = 100
	p, ctx := newSealedPost(t), testkit.Context(t)
	var most atomic.Int64
	p.cfg.OnSaved = func(lanternpost.Saved) error { most.Store(max(most.Load(), openUnder(t.Name()))); return nil }
	talk, sizes := p.open(), make([]int, many)
	for i := range many {
		sizes[i] = i + 1
		testkit.Must(talk.Queue(letter("", fmt.Sprint(i), "file")))
	}
	testkit.Must(0, talk.Flush(ctx))
	testkit.Must(0, talk.Send(ctx, p.onDisk("", sizes...), nil))
	if most.Load() > many/2 || len(p.held()) != 3*many {
		t.Errorf("%d parts have arrived, with %d files open", len(p.held()), most.Load())
	}
}
