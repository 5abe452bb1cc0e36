package embedded

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	witnessName = "WITNESS"
	// witnessBytes is the file's fixed size, so that it can be rewritten on a full disk.
	witnessBytes = 2048
	// A log that was closed ends with a trailer. Before that it may be padded to the end of a
	// block. Both together are shorter than any record.
	trailerBytes = 11
	logSlack     = 18 + trailerBytes
)

func isLog(name string) bool      { return strings.HasSuffix(name, ".log") }
func isTable(name string) bool    { return strings.HasSuffix(name, ".sst") }
func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

// fileNumber returns the number of a log or a manifest. They are numbered as they are made.
func fileNumber(name string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, "MANIFEST-"), ".log"), 10, 64)
	return number
}

// lengths says how much of each log and manifest is known to have been synced. An earlier release
// let them lag, and noted where a log's filler ends, under its name and filledSuffix.
type lengths map[string]int64

const filledSuffix = " filled"

func (l lengths) encode() []byte {
	text, _ := json.Marshal(l) // a map of numbers cannot fail
	return fmt.Appendf(nil, "%08x %-*s\n", crc32.ChecksumIEEE(text), witnessBytes-10, text)
}

// decodeLengths returns nil unless content is whole.
func decodeLengths(content []byte) (l lengths) {
	sum, text, _ := bytes.Cut(bytes.TrimSpace(content), []byte(" "))
	if string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) || json.Unmarshal(text, &l) != nil {
		return nil
	}
	return l
}

// witness keeps the lengths in a file. Pebble takes damage in a log or a manifest for a write that
// a crash tore, opens without the rest, and deletes it. The witness tells the two apart.
// It is written after each sync, so a crash may leave it behind the files, but never ahead.
// A commit waits for its sync, so nothing beyond its lengths was acknowledged.
type witness struct {
	files vfs.FS
	dir   string
	// unchecked says that it opened without its file, and that the newest log had not been closed.
	unchecked bool

	mu      sync.Mutex
	lengths lengths
	file    vfs.File
}

// open checks the folder, and changes nothing if that is damaged.
func (w *witness) open() (err error) {
	path := w.files.PathJoin(w.dir, witnessName)
	if w.lengths, err = w.recall(path); err != nil {
		return err
	} else if err := w.check(); err != nil && w.unchecked {
		return fmt.Errorf("%w. If an earlier release lost its power, this may be only a write that it never acknowledged, so see there before you restore a backup", err)
	} else if err != nil {
		return err
	}
	if w.file, err = w.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return w.save()
}

// recall reads the file. An earlier release keeps none, and may have opened the store since.
func (w *witness) recall(path string) (lengths, error) {
	content, err := w.tail(path, witnessBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	manifest, err := w.manifest()
	if err != nil {
		return nil, err
	}
	saved := decodeLengths(content)
	for name := range saved {
		if isManifest(name) && fileNumber(name) >= fileNumber(manifest) {
			return saved, nil
		}
	}
	return w.infer(manifest)
}

// tail returns up to size bytes from the end of a file.
func (w *witness) tail(path string, size int64) ([]byte, error) {
	file, err := w.files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size = min(size, info.Size())
	return io.ReadAll(io.NewSectionReader(file, info.Size()-size, size))
}

// manifest returns the name of the one in use, or nothing if the database is yet to be made.
func (w *witness) manifest() (string, error) {
	found, err := pebble.Peek(w.dir, w.files)
	if err != nil {
		return "", err
	} else if found.Exists {
		return w.files.PathBase(found.ManifestFilename), nil
	}
	names, err := w.files.List(w.dir)
	if slices.ContainsFunc(names, isLog) || slices.ContainsFunc(names, isTable) {
		return "", damaged(w.files.PathJoin(w.dir, "marker.manifest.*"), "is missing")
	}
	return "", err
}

// check fails unless all that was synced can be read.
func (w *witness) check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	manifest, err := w.manifest()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(w.lengths)) {
		path, least := w.files.PathJoin(w.dir, name), w.lengths[name]
		if isLog(name) {
			least -= logSlack
		} else if name != manifest {
			continue
		}
		whole, err := w.wholeBytes(name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return damaged(path, "is missing")
		case err != nil:
			return err
		case whole < least:
			return damaged(path, fmt.Sprintf("is whole only for %d of its %d bytes", whole, w.lengths[name]))
		}
		if err := w.checkFiller(name, whole); err != nil {
			return err
		}
	}
	return nil
}

// checkFiller is for a length that may lag. It fails unless the log has all its filler, and at most a torn write after its whole records.
func (w *witness) checkFiller(name string, whole int64) error {
	path, filled := w.files.PathJoin(w.dir, name), w.lengths[name+filledSuffix]
	if whole >= filled || w.file != nil { // once it is open, the lengths are exact, and a write may be under way
		return nil
	}
	file, err := w.files.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	rest, err := io.ReadAll(io.NewSectionReader(file, whole, filled-whole))
	if err == nil && (int64(len(rest)) < filled-whole || !isCutShort(name, whole, rest)) {
		return damaged(path, fmt.Sprintf("is whole only for %d of its %d bytes", whole, filled))
	}
	return err
}

// ErrIncomplete keeps a store from opening with less than it has saved.
var ErrIncomplete = errors.New("the store is damaged, and would lose what it has saved")

func damaged(path, how string) error {
	return fmt.Errorf("%w: %s %s; keep the folder, and see \"A damaged store\" in docs/database.md", ErrIncomplete, path, how)
}

// wholeBytes returns where the first record that Pebble cannot read begins.
func (w *witness) wholeBytes(name string) (int64, error) {
	file, err := w.files.Open(w.files.PathJoin(w.dir, name))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for records := withNumber(record.NewReader, file, fileNumber(name)); ; {
		whole := records.Offset()
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) || errors.Is(err, record.ErrInvalidChunk) { // which is wrapped if one bit is wrong
			return whole, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// withNumber converts to a type that Pebble does not export.
func withNumber[N ~uint64](newReader func(io.Reader, N) *record.Reader, file io.Reader, number uint64) *record.Reader {
	return newReader(file, N(number))
}

// synced saves a file's length. A commit waits for this, so no power cut can hide what was acknowledged.
func (w *witness) synced(name string, length int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lengths[name] = length
	return w.save()
}

// forget comes before a file is removed.
func (w *witness) forget(name string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.lengths[name]; !known {
		return nil
	}
	delete(w.lengths, name)
	delete(w.lengths, name+filledSuffix)
	return w.save()
}

func (w *witness) write() error {
	_, err := w.file.WriteAt(w.lengths.encode(), 0)
	return err
}

func (w *witness) save() error {
	if err := w.write(); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *witness) close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
