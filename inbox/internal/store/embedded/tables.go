package embedded

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

// OwnFiles bounds the descriptors that a database needs beside its tables, with those of a replica's log.
const OwnFiles = 20

// Tables is one budget of open tables for several databases. With a nil one, each has OpenFiles of its own.
type Tables struct{ cache *pebble.FileCache }

// NewTables returns a budget of so many descriptors.
func NewTables(descriptors int) *Tables {
	return &Tables{pebble.NewFileCache(min(runtime.GOMAXPROCS(0), 1+descriptors/64), descriptors)}
}

// Close follows that of its databases.
func (t *Tables) Close() {
	if t != nil {
		t.cache.Unref()
	}
}
