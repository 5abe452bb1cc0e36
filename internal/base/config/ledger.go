package config

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A ledger is one secret file with a small head, which each change replaces, and a large body, which few changes touch.
// Without a body, the file is just the head's text. With one, it has a title, a line for the body, and a line for each head
// since the body was written. Those lines are comments in TOML, and all heads but the last are blanked.
const (
	bodyMark, headMark = "\n#body ", "#head "
	// ledgerPage aligns the lines, so that a torn write harms no neighbour.
	ledgerPage = 4096
	// ledgerPeek is how far into the file the title must end.
	ledgerPeek = 64
)

// ErrDamagedLedger means that a ledger's head or body cannot be read back.
var ErrDamagedLedger = errors.New("the file is damaged")

// Ledger is such a file as it was last read.
type Ledger struct {
	Head string

	path string
	// These are where the first head, the one before the last, and the last begin, and where that ends.
	first, previous, last, end int64
}

// ReadLedger reads only the head, which may have up to most bytes.
func ReadLedger(path string, most int) (Ledger, error) {
	l, err := readSteadily(path, func(current string) (Ledger, error) { return readLedger(current, most) })
	l.path = path
	return l, err
}

// readSteadily reads again if a ledger has changed meanwhile.
func readSteadily[T any](path string, read func(current string) (T, error)) (T, error) {
	for {
		current := currentOf(path)
		before, _ := os.Stat(current) // the reading says why it has failed
		content, err := read(current)
		if currentOf(path) != current {
			continue
		}
		after, _ := os.Stat(current)
		if before == nil && after == nil && current == path || os.SameFile(before, after) && (before.Size() == after.Size() || !after.Mode().IsRegular()) {
			return content, err
		}
	}
}

func readLedger(path string, most int) (l Ledger, err error) {
	l.path = path
	if info, statErr := os.Stat(path); statErr == nil && info.Size() >= 2*ledgerPage {
		file, err := os.Open(path)
		if err != nil {
			return l, err
		}
		defer file.Close()
		start := make([]byte, ledgerPeek)
		if _, err := file.ReadAt(start, 0); err != nil {
			return l, err
		} else if bytes.Contains(start, []byte(bodyMark)) || Erased(start) { // a crash may have cut its erasing short
			return l, l.findHead(file, info.Size(), 4*int64(most))
		}
	}
	l.Head, err = ReadTextUpTo(path, most)
	return l, err
}

// findHead takes the last head that is whole. A crash may have left the start of another behind it.
func (l *Ledger) findHead(file *os.File, size, reach int64) error {
	for window := int64(8 * ledgerPage); ; window *= 4 {
		tail := make([]byte, min(window, size))
		if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
			return err
		}
		for at := len(tail); ; {
			if at = bytes.LastIndex(tail[:at], []byte(headMark)); at < 0 {
				break
			} else if line, _, _ := bytes.Cut(tail[at:], []byte("\n")); l.parseHead(line) {
				return nil
			}
		}
		if window >= min(size, reach) {
			return fmt.Errorf("%s: %w", l.path, ErrDamagedLedger)
		}
	}
}

func (l *Ledger) parseHead(line []byte) bool {
	fields := bytes.Fields(line)
	if len(fields) < 5 || string(fields[1]) != checksum(bytes.Join(fields[2:], []byte(" "))) {
		return false
	}
	head, err := base64.StdEncoding.DecodeString(string(bytes.Join(fields[5:], nil)))
	_, scanErr := fmt.Sscanf(string(bytes.Join(fields[2:5], []byte(" "))), "%d %d %d", &l.first, &l.previous, &l.last)
	l.Head, l.end = string(head), l.last+int64(len(line))+1
	return err == nil && scanErr == nil && 0 < l.first && l.first <= l.previous && l.previous <= l.last
}

func checksum(of []byte) string {
	sum := sha256.Sum256(of)
	return base64.RawStdEncoding.EncodeToString(sum[:12])
}

func headLine(head []byte, first, previous, at int64) []byte {
	checked := base64.StdEncoding.AppendEncode(fmt.Appendf(nil, "%d %d %d ", first, previous, at), head)
	return padLine(slices.Concat([]byte(headMark+checksum(bytes.TrimSpace(checked))+" "), checked))
}

func padLine(line []byte) []byte {
	return append(append(line, bytes.Repeat([]byte(" "), ledgerPage-1-len(line)%ledgerPage)...), '\n')
}

// HasBody reports whether the file is more than its head.
func (l Ledger) HasBody() bool { return l.first > 0 }

// ReadLedgerBody reads the body that the file has by now.
func ReadLedgerBody(path string) ([]byte, error) {
	content, err := readSteadily(path, ReadFile)
	if err != nil {
		return nil, err
	}
	_, rest, found := bytes.Cut(content, []byte(bodyMark))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	body, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(line))
	if err != nil || !found {
		return nil, fmt.Errorf("%s: %w", path, ErrDamagedLedger)
	}
	return body, nil
}

// LockUpdates keeps other updates of the file at path out, as UpdateSecret does, and settles one that was cut short. ctx can shorten the wait.
func LockUpdates(ctx context.Context, path string) (unlock func(), err error) {
	if unlock, err = lockBriefly(ctx, path, updateLock); err != nil {
		return nil, err
	} else if err := settleSuccession(path); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// CreateLedger fails with fs.ErrExist if there is a file. The caller holds LockUpdates, as for each change.
func CreateLedger(path string, head []byte) error {
	if _, err := os.Stat(path); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return placeSecret(path, head, putSecret)
}

// Replace writes the whole file anew, as WriteSecret does. The title is one short line.
func (l Ledger) Replace(title string, body, head []byte) error {
	content := head
	if body != nil {
		content = padLine(base64.StdEncoding.AppendEncode([]byte(title+bodyMark), body))
		at := int64(len(content))
		content = append(content, headLine(head, at, at, at)...)
	}
	return placeSecret(l.path, content, replacing(movesLedger))
}

// Append replaces only the head. It does nothing, and reports false, if it is time for Replace: the blanked heads are as
// large as the body, a crash or an editor has left the file untidy, or a backup is a hard link to it.
func (l Ledger) Append(head []byte) (done bool, _ error) {
	line := headLine(head, l.first, l.last, l.end)
	if l.end+int64(len(line)) > 2*l.first {
		return false, nil
	}
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) { // Replace needs only the folder
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	if tidy, err := l.isTidy(file); !tidy {
		return false, err
	} else if err := SyncDir(filepath.Dir(l.path)); err != nil { // a Replace that was killed may not have
		return false, err
	} else if _, err := file.WriteAt(line, l.end); err != nil {
		if file.Truncate(l.end) != nil {
			err = fmt.Errorf("%w%.0w", err, ErrTookEffect)
		}
		return false, err
	}
	if err = file.Sync(); err == nil {
		if _, err = file.WriteAt(padLine(bytes.Repeat([]byte(" "), int(l.end-l.last-1))), l.last); err == nil {
			err = file.Sync()
		}
	}
	if err != nil {
		return true, fmt.Errorf("%w%.0w", err, ErrTookEffect)
	}
	return true, nil
}

func (l Ledger) isTidy(file *os.File) (bool, error) {
	info, err := file.Stat()
	if err != nil || info.Size() != l.end || l.end%ledgerPage != 0 || hasMoreNames(info, 1) {
		return false, err
	}
	before := make([]byte, l.last-l.previous)
	_, err = file.ReadAt(before, l.previous)
	return err == nil && len(bytes.TrimSpace(before)) == 0, err
}

// Confirm returns once what was read is on disk, which its writer may have been killed too early to see to.
// It reports false if the file still shows an earlier head, so that it needs Replace.
func (l Ledger) Confirm() (tidy bool, _ error) {
	if err := SyncDir(filepath.Dir(l.path)); err != nil || !l.HasBody() {
		return true, err
	}
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	tidy, err = l.isTidy(file)
	return tidy, errors.Join(err, file.Sync())
}
