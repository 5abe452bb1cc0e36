package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"lanternpost/internal/base/config"
)

// wal is the write-ahead log of the undecided height, which keeps a crash from forgetting
// the block that was locked. It takes the place of CometBFT's own, which leaves goroutines
// behind each time that it is opened, and ends the process if the disk fills as it rotates.
//
// It is one file in CometBFT's format: a mark for the last decided height, and what came since.
type wal struct {
	path   string
	height int64  // the mark's
	found  []byte // what followed the mark when the log was opened
	file   *os.File
	err    error // the first failure, after which nothing more may be written
}

func (l *Log) walPath() string { return filepath.Join(l.cfg.Dir, "wal", "wal") }

// openWAL keeps what the log holds after the end of height, up to any record that a crash tore.
func (l *Log) openWAL(height int64) (*wal, error) {
	w := &wal{path: l.walPath()}
	data, rotated, err := readWAL(w.path)
	if err != nil { // the mark may well be there, and the lock with it
		return nil, fmt.Errorf("reading the write-ahead log: %w", err)
	}
	if err := w.begin(height, recordsAfter(data, height)); err != nil {
		return nil, err
	}
	for _, path := range rotated {
		_ = os.Remove(path) // if it stays, a later mark makes it count for nothing
	}
	return w, nil
}

// readWAL returns the log, with the older files that earlier releases rotated it into, and their paths.
func readWAL(path string) (data []byte, rotated []string, err error) {
	files, err := os.ReadDir(filepath.Dir(path))
	for _, file := range files {
		if number, ok := strings.CutPrefix(file.Name(), filepath.Base(path)+"."); ok && strings.Trim(number, "0123456789") == "" {
			rotated = append(rotated, path+"."+number)
		}
	}
	for _, name := range append(slices.Clone(rotated), path) {
		if err != nil {
			break
		}
		var part []byte
		part, err = os.ReadFile(name)
		data = append(data, part...)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return data, rotated, err
}

// recordsAfter returns the whole records that follow the last mark of height.
func recordsAfter(data []byte, height int64) []byte {
	rest := bytes.NewReader(data)
	decoder, from, to := cmtconsensus.NewWALDecoder(rest), -1, -1
	for rest.Len() > 0 {
		start := len(data) - rest.Len()
		record, err := decoder.Decode()
		if err != nil {
			continue
		}
		end := len(data) - rest.Len()
		// CometBFT marked height 0 again at the head of each file that it began.
		if record.Msg == (cmtconsensus.EndHeightMessage{Height: height}) && (height > 0 || from < 0) {
			from, to = end, end
		} else if start == to {
			to = end
		}
	}
	if from < 0 {
		return nil
	}
	return data[from:to]
}

func encodeRecord(to io.Writer, message cmtconsensus.WALMessage) error {
	return cmtconsensus.NewWALEncoder(to).Encode(&cmtconsensus.TimedWALMessage{Time: time.Now().UTC(), Msg: message})
}

// begin replaces the file in one step, so that a full disk loses nothing.
func (w *wal) begin(height int64, records []byte) error {
	_ = w.Stop()
	var content bytes.Buffer
	w.height, w.found, w.err = height, records, encodeRecord(&content, cmtconsensus.EndHeightMessage{Height: height})
	if w.err == nil {
		w.err = config.WriteAtomic(w.path, append(content.Bytes(), records...), 0o600)
	}
	if w.err == nil {
		w.file, w.err = os.OpenFile(w.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	return w.err
}

// Write implements cmtconsensus.WAL. By the end of a height its checkpoint is saved, so the log starts afresh.
func (w *wal) Write(message cmtconsensus.WALMessage) error {
	if w.err != nil {
		return w.err
	}
	if end, ok := message.(cmtconsensus.EndHeightMessage); ok {
		return w.begin(end.Height, nil)
	}
	w.err = encodeRecord(w.file, message)
	return w.err
}

// WriteSync implements cmtconsensus.WAL.
func (w *wal) WriteSync(message cmtconsensus.WALMessage) error {
	w.err = w.Write(message)
	return w.FlushAndSync()
}

// FlushAndSync implements cmtconsensus.WAL.
func (w *wal) FlushAndSync() error {
	if w.err == nil {
		w.err = w.file.Sync()
	}
	return w.err
}

// SearchForEndHeight implements cmtconsensus.WAL, for the replay at a start.
func (w *wal) SearchForEndHeight(height int64, _ *cmtconsensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return io.NopCloser(bytes.NewReader(w.found)), height == w.height, nil
}

// Start implements cmtconsensus.WAL.
func (w *wal) Start() error { return nil }

// Stop implements cmtconsensus.WAL.
func (w *wal) Stop() error { return w.file.Close() }

// Wait implements cmtconsensus.WAL.
func (w *wal) Wait() {}

// install makes machine use this log. CometBFT has an interface for one, but keeps the field to itself.
func (w *wal) install(machine *cmtconsensus.State) {
	field := reflect.ValueOf(machine).Elem().FieldByName("wal")
	reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem().Set(reflect.ValueOf(w))
}
