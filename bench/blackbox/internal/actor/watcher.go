package actor

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lanternpost/lab/journal"
)

// Watcher records the documents that one authority serves.
type Watcher struct {
	Address string
	Log     journal.Log
}

// Fetch returns the item of an epoch or of "current", or nil.
func (w Watcher) Fetch(ctx context.Context, epoch string) []byte {
	status, item, err := call(ctx, http.MethodGet, "http://"+w.Address+"/v1/consensus/"+epoch, caller{horizon: new(sync.Map)}, nil)
	if err != nil || status != http.StatusOK {
		return nil
	}
	return item
}

// Run records each change of the consensus in force, until ctx ends.
func (w Watcher) Run(ctx context.Context) {
	var last []byte
	for pause(ctx, 50*time.Millisecond) {
		if item := w.Fetch(ctx, "current"); item != nil && !bytes.Equal(item, last) {
			w.Log.Add(journal.Event{Kind: journal.Current, Item: item})
			last = item
		}
	}
}

// Archive records the documents that the authority still has, up to an epoch.
func (w Watcher) Archive(ctx context.Context, last int) {
	for epoch := 1; epoch <= last; epoch++ {
		if item := w.Fetch(ctx, strconv.Itoa(epoch)); item != nil {
			w.Log.Add(journal.Event{Kind: journal.Archived, Item: item})
		}
	}
}
