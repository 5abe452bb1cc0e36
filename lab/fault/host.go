//go:build unix

package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost/lab/scenario"
)

// stopLimit is how long a program may take to obey Stop.
const stopLimit = 20 * time.Second

// ErrOutlived means that a program had to be killed after Stop.
var ErrOutlived = errors.New("it outlived SIGTERM by 20 s")

// Host is one machine's program, disk and link, through all of its lives. It is safe for concurrent use.
type Host struct {
	// Spawn starts a life. It returns nil for a host that has nothing to run.
	Spawn func() (*Process, error)
	// Link carries out the faults of the network.
	Link func(scenario.Fault) error
	// Disk is the folder that faults replace with Backup, or remove.
	Disk, Backup string

	acting  sync.Mutex
	paused  bool
	process atomic.Pointer[Process]
}

// Process returns the present life, or nil while the host is down.
func (h *Host) Process() *Process { return h.process.Load() }

// Start starts the host unless it is up.
func (h *Host) Start() error {
	h.acting.Lock()
	defer h.acting.Unlock()
	return h.start()
}

// Kill ends the host's program at once, and waits for that.
func (h *Host) Kill() {
	h.acting.Lock()
	defer h.acting.Unlock()
	h.kill()
}

// Apply inflicts a fault now.
func (h *Host) Apply(f scenario.Fault) error {
	h.acting.Lock()
	defer h.acting.Unlock()
	switch f.Action {
	case scenario.Kill:
		h.kill()
	case Stop:
		return h.stop()
	case scenario.Restart, scenario.Join:
		h.kill()
		return h.start()
	case scenario.Wipe, scenario.Restore:
		h.kill()
		if f.Action == scenario.Restore && exists(h.Backup) {
			return errors.Join(Replace(h.Disk, h.Backup), h.start())
		}
		return errors.Join(os.RemoveAll(h.Disk), h.start())
	case scenario.Backup:
		return h.backUp()
	case scenario.Pause:
		h.paused = true
		h.signal(syscall.SIGSTOP)
	case scenario.Resume:
		h.paused = false
		h.signal(syscall.SIGCONT)
	default:
		return h.Link(f)
	}
	return nil
}

func (h *Host) start() error {
	if h.Process() != nil {
		return nil
	}
	if h.Disk != "" && !exists(h.Disk) && exists(h.Disk+incoming) { // a power cut came in the midst of Replace
		if err := os.Rename(h.Disk+incoming, h.Disk); err != nil {
			return err
		}
	}
	p, err := h.Spawn()
	h.process.Store(p)
	h.paused = false
	return err
}

func (h *Host) signal(s syscall.Signal) {
	if p := h.Process(); p != nil {
		p.signal(s)
	}
}

func (h *Host) kill() {
	if p := h.Process(); p != nil {
		p.doomed.Store(true)
		h.signal(syscall.SIGKILL)
		<-p.gone
		h.process.Store(nil)
	}
}

func (h *Host) stop() error {
	p := h.Process()
	if p == nil {
		return nil
	}
	defer h.kill()
	p.doomed.Store(true)
	h.signal(syscall.SIGTERM)
	select {
	case <-p.gone:
		return nil
	case <-time.After(stopLimit):
		return ErrOutlived
	}
}

// backUp holds the program still meanwhile, so that the copy is as a crash would leave the disk.
func (h *Host) backUp() error {
	h.signal(syscall.SIGSTOP)
	if !h.paused {
		defer h.signal(syscall.SIGCONT)
	}
	const callsInProgress = 20 * time.Millisecond
	time.Sleep(callsInProgress)
	return Replace(h.Backup, h.Disk)
}

// Suffixes of a folder's copies while it is replaced.
const incoming, outgoing = ".next", ".last"

// Replace makes a folder a copy of another, with its owners and permissions. It syncs
// only the copy, so that what a program has left unsynced elsewhere stays so.
func Replace(folder, original string) error {
	next, last := folder+incoming, folder+outgoing
	if err := errors.Join(os.RemoveAll(next), os.RemoveAll(last), os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	if _, err := Run("cp", "-Rp", original, next); err != nil {
		return err
	}
	if err := Sync(next); err != nil {
		return err
	}
	return errors.Join(os.Rename(folder, last), os.Rename(next, folder), syncPath(filepath.Dir(folder)), os.RemoveAll(last))
}

// Sync makes a folder and all in it survive a power cut.
func Sync(folder string) error {
	return errors.Join(syncPath(filepath.Dir(folder)),
		filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Type()&fs.ModeSocket != 0 { // which cannot be opened, and holds nothing
				return err
			}
			return syncPath(path)
		}))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
