package embedded

import (
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

// Another program may fill the disk after a commit has checked for space, and Pebble cannot take
// back a write to its log or its manifest. So the store holds some space, to finish such a write in.
// It lets go of one part at a time, since that program may not have stopped yet.
const (
	ballastPrefix = "BALLAST-"
	ballastParts  = 4
	ballastBytes  = 4 << 20 // each
	ballastPause  = 250 * time.Millisecond
)

// ballast is space that files hold for nothing else.
type ballast struct {
	mu   sync.Mutex
	held int
}

// IsFull reports whether a write failed for lack of space.
func IsFull(err error) bool {
	return errors.Is(err, kv.ErrFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (d *disk) ballastPath() string {
	return d.PathJoin(d.dir, fmt.Sprint(ballastPrefix, d.ballast.held))
}

// holdBallast takes as much as the disk can spare.
func (d *disk) holdBallast() {
	d.ballast.mu.Lock()
	defer d.ballast.mu.Unlock()
	for ; d.ballast.held < ballastParts && d.need(tableFloor+ballastBytes) == nil; d.ballast.held++ {
		file, err := d.OpenReadWrite(d.ballastPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		if err := errors.Join(takeBallast(file), file.Close()); IsFull(err) {
			return
		}
	}
}

// takeBallast leaves the file empty if it can, so that a copy of the folder does not grow by it. Pebble allocates
// only on Linux, and not every file system does. Elsewhere it writes bytes that cannot be compressed.
func takeBallast(file vfs.File) error {
	if err := file.Preallocate(0, ballastBytes); runtime.GOOS == "linux" && (err == nil || IsFull(err)) {
		return err
	} else if info, err := file.Stat(); err != nil || info.Size() == ballastBytes {
		return err
	}
	filler := make([]byte, ballastBytes)
	rand.Read(filler)
	_, err := file.WriteAt(filler, 0)
	return err
}

func (d *disk) dropBallast() {
	d.ballast.mu.Lock()
	defer d.ballast.mu.Unlock()
	if d.ballast.held > 0 {
		d.ballast.held--
		_ = d.FS.Remove(d.ballastPath()) // the write waits either way
	}
	d.seen.Store(nil)
}

// untilItFits repeats a write for as long as the disk is full. A sync must never be repeated.
func (d *disk) untilItFits(write func() error) error {
	for pauses := 0; ; pauses++ {
		if err := write(); !IsFull(err) {
			return err
		} else if pauses == stallPauses {
			d.stalls.add(1)
			defer d.stalls.add(-1)
		}
		d.fullWarnings.Do(func() { d.logger.Error("the store's disk is full, and a write waits for space") })
		time.Sleep(ballastPause)
		d.dropBallast()
	}
}

func (d *disk) writeAll(file vfs.File, p []byte) (done int, err error) {
	err = d.untilItFits(func() error {
		n, err := file.Write(p[done:])
		done += n
		return err
	})
	return done, err
}
