package embedded

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"lanternpost/internal/base/kv"
)

const (
	// retryPause slows Pebble, which repeats a failed flush or compaction at once.
	retryPause = 100 * time.Millisecond
	logEvery   = time.Minute
)

func (d *database) events(logger *slog.Logger) *pebble.EventListener {
	failed := &rate.Sometimes{Interval: logEvery}
	return &pebble.EventListener{
		FlushEnd:      d.flushEnded,
		CompactionEnd: d.compactionEnded,
		BackgroundError: func(err error) {
			if pebble.IsCorruptionError(err) {
				time.Sleep(retryPause) // only the gathering of statistics keeps meeting damage, and it holds no lock
				return
			}
			failed.Do(func() { logger.Error("the store cannot rewrite its files, and keeps trying", "error", err.Error()) })
			d.disk.failed.Store(true)
		},
		// The default ends the process, and prints keys, which name streams.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.fences.surround(info.Bounds.Start, info.Bounds.End.Key)
			d.disk.logDamage(info.Path)
		},
	}
}

// pauseAfterFailure slows the next try at a table. Pebble reports a failure under its main lock, for which every transaction would wait.
func (d *disk) pauseAfterFailure() {
	if d.failed.Swap(false) {
		time.Sleep(retryPause)
	}
}

func (d *disk) logDamage(path string) {
	d.damageWarnings.Do(func() { d.logger.Error("part of a file of the store is damaged", "file", path) })
}

func (d *database) compactionEnded(info pebble.CompactionInfo) {
	d.reshaped.Store(true)
	d.jam.notice(info)
}

func (d *database) flushEnded(info pebble.FlushInfo) {
	d.reshaped.Store(true)
	if _, onDisk := errors.AsType[*fs.PathError](info.Err); IsFull(info.Err) {
		d.unflushed.Store(new(fmt.Errorf("%w: its log cannot become a table", kv.ErrFull)))
	} else if onDisk {
		d.unflushed.Store(&info.Err)
	} else { // a flush with nothing to write has an error too
		d.unflushed.Store(nil)
	}
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf is Pebble's answer to a failed sync, after which nothing may be
// acknowledged. It must not return.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
