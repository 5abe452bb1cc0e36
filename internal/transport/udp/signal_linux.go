package udp

import (
	"os"
	"syscall"
)

// signal is a descriptor that the runtime's poller watches. The poller reports each
// event afresh, so nobody need read it.
type signal struct {
	file *os.File
	raw  syscall.RawConn
}

func newSignal(fd int, err error) (s signal, _ error) {
	if err != nil {
		return s, err
	}
	s.file = os.NewFile(uintptr(fd), "signal")
	s.raw, err = s.file.SyscallConn()
	return s, err
}

// onEach calls visit now and after each event, until it is done or the signal is closed.
func (s signal) onEach(visit func(fd uintptr) (done bool)) { _ = s.raw.Read(visit) }
