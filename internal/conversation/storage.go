package conversation

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"lanternpost/internal/base/config"
)

// storage has a conversation's file, its outbox and its turns. Passphrases, erasing, sends without the outbox
// and earlier releases' leftovers exist only on disk, so they go by the path.
type storage interface {
	read() (document, error)
	readBody() ([]byte, error)
	create(head []byte) error
	// watch returns what reports whether the file may have changed since it was last asked.
	watch() (changed func() bool)
	wipeLeftovers() error

	lockUpdates(context.Context) (unlock func(), _ error)
	lock(ctx context.Context, job string) (unlock func(), _ error)
	// tryLock returns nil if the lock is held.
	tryLock(job string) (unlock func(), _ error)

	notes() ([]config.Note, error)
	fill(config.Note, func(io.Writer) error) error
	open(config.Note) (*io.SectionReader, error)
	move(from, to config.Note) error
	cut(_ config.Note, size int64) error
	remove(config.Note) error
}

// ledger is the file as it was last read. config.Ledger describes the methods.
type ledger interface {
	HasBody() bool
	Append(head []byte) (done bool, _ error)
	Replace(title string, body, head []byte) error
	Confirm() (tidy bool, _ error)
}

// disk is the path of a conversation's file.
type disk string

func (d disk) read() (document, error)                             { return readDocument(string(d)) }
func (d disk) readBody() ([]byte, error)                           { return config.ReadLedgerBody(string(d)) }
func (d disk) create(head []byte) error                            { return config.CreateLedger(string(d), head) }
func (d disk) wipeLeftovers() error                                { return config.WipeLeftovers(string(d)) }
func (d disk) tryLock(job string) (func(), error)                  { return config.TryLock(string(d), job) }
func (d disk) notes() ([]config.Note, error)                       { return config.Notes(string(d)) }
func (disk) fill(n config.Note, write func(io.Writer) error) error { return n.Fill(write) }
func (disk) move(from, to config.Note) error                       { return from.MoveTo(to) }
func (disk) cut(n config.Note, size int64) error                   { return n.Cut(size) }
func (disk) remove(n config.Note) error                            { return n.Remove() }

func (d disk) lockUpdates(ctx context.Context) (func(), error) {
	return config.LockUpdates(ctx, string(d))
}

func (d disk) lock(ctx context.Context, job string) (func(), error) {
	return config.Lock(ctx, string(d), job)
}

func (d disk) watch() func() bool {
	var seen fs.FileInfo
	return func() bool {
		before := seen
		seen, _ = os.Stat(string(d)) // reading says why it has failed
		return !os.SameFile(seen, before) || seen.Size() != before.Size() || !seen.ModTime().Equal(before.ModTime())
	}
}

// open keeps no descriptor, so that any number of letters and envelopes can be on their way together.
func (disk) open(n config.Note) (*io.SectionReader, error) {
	file, err := n.Open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(noteReader(n), 0, info.Size()), nil
}

type noteReader config.Note

func (n noteReader) ReadAt(p []byte, offset int64) (int, error) {
	file, err := config.Note(n).Open()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}

// isDamage reports whether a failure to read a note is the note's own.
func isDamage(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE)
}
