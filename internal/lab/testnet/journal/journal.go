// Package journal is a test client's or service's own account of what it did and was
// told. It is written before the fact, and apart from the node's disk, so it survives
// every fault. It stays on its machine; what travels is the history folded from it.
package journal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"lanternpost/internal/lab/history"
)

// Kind is the kind of an event.
type Kind uint8

// The kinds, each with the fields that it uses beside Stream and Number.
const (
	_      Kind = iota // a hole left by a power cut
	format             // Value: the version
	Sent               // At, Entry, Exit
	Saved              // At, Value: the path's distance floor
	Refused
	Abandoned // the client no longer knows of the message, or cannot retry it
	Received  // At, Value: when it was posted, in ms from time zero, <<32 | its place in the schedule
	Resumed   // At, Value: how many replies the client's state had taken
	Ended     // Value: an index into Endings
	Corrupt   // content other than what was sent
	Held      // a consensus. Stream: its epoch, At: its start, Value: its hash
	Built     // a circuit. Stream: its epoch, At: when it was dialled
	Closed    // a circuit that had been built. At, Value: the reason's code
	Read      // Value: the cursor
	Replied   // Number: the reply's place in the schedule
	DiskLost  // Value: how many so far
	Withdrawn // a reply that came without its body, which the service had deleted
	NotBuilt  // a circuit. At, Value: the reason's code
)

const (
	version   = 2
	eventSize = 33
)

// NoHost stands for an entry or an exit that is not known yet.
const NoHost = 1<<16 - 1

// Event is one line of a journal.
type Event struct {
	Kind        Kind
	Stream      history.StreamID
	Number      uint32
	At          int64 // Unix nanoseconds
	Value       uint64
	Entry, Exit uint16 // host indexes
}

func (e Event) encode() (b [eventSize]byte) {
	b[0] = byte(e.Kind)
	order := binary.LittleEndian
	order.PutUint64(b[1:], uint64(e.Stream))
	order.PutUint32(b[9:], e.Number)
	order.PutUint64(b[13:], uint64(e.At))
	order.PutUint64(b[21:], e.Value)
	order.PutUint16(b[29:], e.Entry)
	order.PutUint16(b[31:], e.Exit)
	return b
}

func decode(b []byte) Event {
	order := binary.LittleEndian
	return Event{
		Kind(b[0]), history.StreamID(order.Uint64(b[1:])), order.Uint32(b[9:]),
		int64(order.Uint64(b[13:])), order.Uint64(b[21:]), order.Uint16(b[29:]), order.Uint16(b[31:]),
	}
}

// Replay passes each event to apply, and returns how many bytes were whole. A
// missing file is an empty journal.
func Replay(path string, apply func(Event)) (whole int64, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 1<<16)
	for b := make([]byte, eventSize); ; whole += eventSize {
		_, err := io.ReadFull(reader, b)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && b[0] == 0 {
			return whole, nil
		} else if err != nil {
			return whole, err
		}
		if e := decode(b); whole > 0 {
			apply(e)
		} else if e.Kind != format || e.Value != version {
			return 0, fmt.Errorf("%s: not a journal of version %d", path, version)
		}
	}
}

// Writer appends to a journal. It is safe for concurrent use.
type Writer struct{ file *os.File }

// Open replays a journal, and returns a writer for the rest of it.
func Open(path string, apply func(Event)) (*Writer, error) {
	whole, err := Replay(path, apply)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file}
	if err = file.Truncate(whole); err == nil && whole == 0 {
		err = w.Append(Event{Kind: format, Value: version})
	}
	return w, err
}

// Append hands an event to the kernel, which keeps it if the process is killed.
func (w *Writer) Append(e Event) error {
	b := e.encode()
	_, err := w.file.Write(b[:])
	return err
}

// Sync makes the journal survive a power cut too.
func (w *Writer) Sync() error { return w.file.Sync() }
