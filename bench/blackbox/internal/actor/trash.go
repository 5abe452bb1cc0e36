package actor

import (
	"context"
	"encoding/binary"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
	"lanternpost/lab/traffic/messages"
)

const (
	sampleBytes = 8
	sampleEvery = 32 << 10
	searchEvery = 4 * time.Second
)

// Trash keeps samples of the texts that an inbox has called deleted. Texts are noise, so no compression hides one. A nil Trash keeps nothing.
type Trash struct {
	lock    sync.Mutex
	samples map[uint64]*deletion
}

type deletion struct {
	what string
	at   time.Time
}

// NewTrash returns an empty one.
func NewTrash() *Trash { return &Trash{samples: map[uint64]*deletion{}} }

func (t *Trash) add(what string, body []byte) {
	if t == nil {
		return
	}
	t.lock.Lock()
	defer t.lock.Unlock()
	deleted := &deletion{what, time.Now()}
	for at := len(body) - sampleBytes; at >= messages.FrameBytes; at -= sampleEvery {
		t.samples[binary.LittleEndian.Uint64(body[at:])] = deleted
	}
}

// Search records every few seconds which deleted texts a folder's files hold, until ctx ends.
func (t *Trash) Search(ctx context.Context, folder string, log journal.Log) {
	for traffic.Sleep(ctx, searchEvery) {
		log.Add(t.search(folder))
	}
}

func (t *Trash) search(folder string) journal.Event {
	t.lock.Lock()
	samples := maps.Clone(t.samples)
	t.lock.Unlock()
	const filterBits = 1 << 23
	filter := make([]byte, filterBits/8)
	for sample := range samples {
		filter[sample%filterBits/8] |= 1 << (sample % 8)
	}
	searched, found := journal.Event{Kind: journal.Searched, Time: time.Now()}, map[*deletion]bool{}
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder holds nothing, and nor does a file that has gone
		for ; len(content) >= sampleBytes; content = content[1:] {
			sample := binary.LittleEndian.Uint64(content)
			if sample == 0 || filter[sample%filterBits/8]&(1<<(sample%8)) == 0 || samples[sample] == nil {
				continue
			}
			deleted := samples[sample]
			if found[deleted] = true; len(found) == 1 || deleted.at.Before(searched.Began) {
				searched.Began, searched.Text, searched.Name = deleted.at, deleted.what, path
			}
		}
		return nil
	})
	searched.Number = uint64(len(found))
	return searched
}
