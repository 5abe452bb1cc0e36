package udp

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/threads"
)

var longAgo = time.Unix(1, 0)

// dedicate returns a socket that, while packets come thick and fast, naps before
// each read. Waking up costs more than forwarding does, and a nap gathers several
// packets for one wake-up.
//
// It uses neither the runtime's timers nor its ordinary system calls. Each of those also wakes
// the runtime's monitor thread, which then polls every 20 µs for as long as a nap lasts.
func dedicate(s *socket, hasStreams func() bool) (Socket, error) {
	s.acceptTrains()
	bell, bellErr := newSignal(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC))
	alarm, alarmErr := newSignal(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
	d := &dozing{socket: s, bell: bell, alarm: alarm, hasStreams: hasStreams, beat: beat{gap: calmNap}}
	if err := errors.Join(bellErr, alarmErr); err != nil {
		return d, err
	}
	d.ring, d.wind = d.ringBell, d.windAlarm
	go alarm.onEach(func(uintptr) bool { d.interrupt(); return false })
	return d, nil
}

type dozing struct {
	*socket
	bell, alarm signal
	ring        func(fd uintptr) bool
	wind        func(fd uintptr)
	hasStreams  func() bool
	polling     atomic.Bool

	// The reader's.
	wokeAt     time.Time
	gathered   int // packets since then
	beat       beat
	full, rung bool
	spare      time.Duration // since wokeAt
	load       load

	mu              sync.Mutex
	deadline, armed time.Time
	waiting         bool
}

func (d *dozing) Polling() bool { return d.polling.Load() }

func (d *dozing) Read(batch []Datagram) (int, error) {
	for {
		napped := d.Polling() && !d.full
		switch {
		case napped:
			d.nap()
			if d.hasStreams() {
				d.yield()
			}
		case d.full && time.Since(d.wokeAt) > shortestNap:
			d.wake()
			d.yield()
		}
		n, err := d.receive(batch)
		d.gathered, d.full = d.gathered+n, n == len(batch)
		early := err != nil && errors.Is(err, os.ErrDeadlineExceeded) && !d.expired()
		switch {
		case !d.Polling():
			d.beat.woken(d.wake(), d.full)
		case napped:
			d.beat.napped(!early)
		}
		d.polling.Store(d.beat.napping)
		if !early {
			return n, err
		}
	}
}

func (d *dozing) receive(batch []Datagram) (int, error) {
	if d.Polling() {
		return d.read(batch, false)
	}
	d.setWaiting(true)
	defer d.setWaiting(false)
	began := time.Now()
	n, err := d.read(batch, true)
	now := time.Now()
	if d.spare += now.Sub(began); n > 0 && batch[0].Arrived.After(began) {
		d.beat.waitedForCPU(now.Sub(batch[0].Arrived))
	}
	return n, err
}

func (d *dozing) setWaiting(waiting bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = waiting
	if waiting {
		_ = d.socket.SetReadDeadline(time.Time{})
		d.arm()
	}
}

// wake notes a wake-up, and returns the time since the last.
func (d *dozing) wake() time.Duration {
	now := time.Now()
	since := now.Sub(d.wokeAt)
	d.beat.gathered(d.gathered, since)
	if d.load.add(now, d.spare) {
		threads.Reduce(d.load.light)
	}
	d.wokeAt, d.gathered, d.spare = now, 0, 0
	return since
}

// nap holds its thread, because the runtime's own sleep would wake for every packet that its poller sees.
func (d *dozing) nap() {
	runtime.Gosched() // for those whom the last batch has woken
	due := d.wokeAt.Add(d.beat.nap())
	if length := time.Until(due); length > 0 {
		d.spare += length
		timeout := unix.NsecToTimespec(int64(length))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		d.beat.waitedForCPU(time.Since(due))
	}
	d.wake()
}

// yield lets the process serve its other sockets: an entry's tunnels, and an exit's
// destinations. The runtime polls them only when a thread is idle, or every 10 ms,
// and a busy reader never is. Waiting for a bell that has already rung makes it poll.
func (d *dozing) yield() {
	d.rung = false
	d.bell.onEach(d.ring)
	runtime.Gosched()
}

func (d *dozing) ringBell(fd uintptr) (done bool) {
	if d.rung {
		return true
	}
	d.rung = true
	count := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != 0
}

func (d *dozing) SetReadDeadline(t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.deadline = t
	if d.waiting {
		d.arm()
	}
	return nil
}

func (d *dozing) expired() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.deadline.IsZero() && time.Until(d.deadline) <= 0
}

// arm makes a read that waits return at the deadline.
func (d *dozing) arm() {
	switch {
	case d.deadline.IsZero():
	case time.Until(d.deadline) <= 0:
		d.interrupt()
	case !d.deadline.Equal(d.armed):
		d.armed = d.deadline
		_ = d.alarm.raw.Control(d.wind) // fails only once closed
	}
}

func (d *dozing) windAlarm(fd uintptr) {
	_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(d.armed), 1)))}, nil)
}

func (d *dozing) interrupt() { _ = d.socket.SetReadDeadline(longAgo) }

func (d *dozing) Close() error {
	return errors.Join(d.socket.Close(), d.bell.file.Close(), d.alarm.file.Close())
}
