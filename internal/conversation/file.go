package conversation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// maxHeadSize is well above that of a locked file with a full outbox. The lists are in its body, which has no limit.
const maxHeadSize = 2 << 20

// ErrGone means that another command removed or replaced the file that this one had open.
var ErrGone = errors.New("another command has forgotten this conversation, or changed its passphrase")

// ErrReplaced is the ErrGone of a file that is seen to hold another conversation.
var ErrReplaced = fmt.Errorf("%w", ErrGone)

// ErrNotConversation is why Erase has left a file alone.
var ErrNotConversation = errors.New("if it is a conversation all the same, delete it yourself and run this again")

// File is one command's hold on a conversation. Any number of processes may have
// one open. It is not safe for concurrent use.
type File struct {
	// Conversation is what the file held when this command last read or changed it.
	Conversation
	// AwaitTurn, if set, stands in for TakeTurn where the File itself needs a turn, so that its command can limit the wait.
	AwaitTurn func(ctx context.Context, job string) (done func(), err error)
	// Timeout, if set, limits the wait for another command's write.
	Timeout time.Duration

	until        context.Context // or nil
	gaveUp       bool            // on the last such wait
	toldReturned bool
	path         string
	storage      storage
	home         Home
	key          *Key   // nil unless the file is locked
	ledger       ledger // as it was last read
	shelf        *shelf
}

// CreateFor makes the file of a stream, which is locked if key is set, and sealed if there are reporters.
// It fails with fs.ErrExist if there is one.
func CreateFor(masthead seal.Masthead, path string, state message.State, key *Key, timeout time.Duration) (*File, error) {
	if err := config.MakeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	home, err := Locate(path)
	if err != nil {
		return nil, err
	}
	f := &File{Conversation: Conversation{State: state}, path: home.target, storage: disk(home.target), home: home, Timeout: timeout}
	if err = f.create(masthead, crypt.NewSecret(), key); err == nil {
		home.markLink()
	}
	return f, err
}

func (f *File) create(masthead seal.Masthead, replySeed crypt.Secret, key *Key) error {
	state := f.State
	f.carryOnSaved(numbering{last: state.File.Number}, nil, state.Marks.Has(message.OldMark)) // which does not show whether it has had one
	if f.bookRecent(); f.lacksOwnerSecret() {
		rand.Read(f.ownerSecret[:])
	}
	if f.TakeReporters(masthead); f.Reporters != nil {
		f.replyKey = seal.NewReplyKey(replySeed)
	}
	f.version = version
	f.useKey(key)
	return f.alone(func() error {
		head, err := f.encode(key)
		if err != nil {
			return err
		}
		return f.storage.create(head)
	})
}

// Open reads a file, and asks for its passphrase if it is locked. A missing one is fs.ErrNotExist.
func Open(path string, passphrase func() (string, error)) (*File, error) {
	home, err := Locate(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: home.target, storage: disk(home.target), home: home}
	d, err := readDocument(f.path)
	if err != nil {
		return nil, err
	}
	if home.markLink(); d.Sealed != "" {
		phrase, err := passphrase()
		if err != nil {
			return nil, err
		}
		f.key = deriveKey(phrase, d.Salt)
	}
	f.useKey(f.key)
	f.Conversation, err = f.decode(d)
	return f, err
}

func (f *File) useKey(key *Key) {
	f.key, f.shelf = key, &shelf{path: f.path, storage: f.storage, key: key, read: map[int]shelved{}}
	f.shelve(&f.Conversation)
}

func (f *File) shelve(c *Conversation) {
	for place, l := range c.lists() {
		l.shelf, l.place = f.shelf, place
	}
}

func readDocument(path string) (document, error) {
	ledger, err := config.ReadLedger(path, maxHeadSize)
	if err != nil {
		return document{}, err
	}
	d, err := parseDocument(ledger.Head)
	if d.ledger = ledger; err != nil {
		return d, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func (f *File) decode(d document) (c Conversation, err error) {
	if (d.Sealed != "") != f.Locked() || f.Locked() && d.Salt != f.key.salt {
		return c, ErrGone
	}
	if f.Locked() {
		d, err = f.key.open(d)
	}
	if err == nil {
		c, err = d.conversation()
	}
	if err != nil {
		return c, fmt.Errorf("%s: %w", f.path, err)
	}
	f.shelve(&c)
	return c, nil
}

func (f *File) encode(key *Key) ([]byte, error) {
	unlocked, err := f.Conversation.encode()
	if err != nil || key == nil {
		return unlocked, err
	}
	return key.seal(unlocked, version, f.ownerUnder(key.salt))
}

// Reload takes in what other commands have written.
func (f *File) Reload() error {
	d, err := f.storage.read()
	if err != nil && f.home.IsAway() {
		return ErrAway
	} else if errors.Is(err, fs.ErrNotExist) || err != nil && config.IsBlank(f.path) {
		return ErrGone
	} else if err != nil {
		return err
	}
	c, err := f.decode(d)
	if err != nil {
		return err
	} else if c.State.ID() != f.State.ID() {
		return ErrReplaced
	}
	f.Conversation, f.ledger = c, d.ledger
	return nil
}

// CheckOwn fails as Reload does, unless the file holds this conversation under any passphrase or none.
func (f *File) CheckOwn() error {
	if d, err := readDocument(f.path); err == nil {
		if state, _ := message.ParseState(d.Stream); state.Secret == f.State.Secret || d.Owner != "" && d.Owner == f.ownerUnder(d.Salt) {
			return nil
		}
	}
	return f.Another().Reload()
}

// Locked reports whether the file needs a passphrase.
func (f *File) Locked() bool { return f.key != nil }

// Update changes the file as it is now, and returns once that is on disk.
func (f *File) Update(change func(*Conversation)) error {
	return f.Try(func(c *Conversation) error { change(c); return nil })
}

// Try is Update for a change that can fail. The file then stays as it was.
func (f *File) Try(change func(*Conversation) error) error { return f.rewrite(f.key, change) }

// rewrite writes nothing if nothing has changed. It still syncs the file, which a command that was killed may not have.
func (f *File) rewrite(key *Key, change func(*Conversation) error) error {
	if f.home.IsAway() {
		return ErrAway
	}
	return f.alone(func() error {
		if err := f.Reload(); err != nil {
			return err
		} else if err := f.storage.wipeLeftovers(); err != nil { // or they would keep the keys and digests that a change drops
			return err
		}
		before, _ := f.Conversation.encode() // a failure comes again below
		if err := change(&f.Conversation); err != nil {
			return err
		}
		if after, err := f.Conversation.encode(); err == nil && bytes.Equal(after, before) && key == f.key && !f.earlier {
			if tidy, err := f.ledger.Confirm(); tidy || err != nil {
				return err
			}
		}
		return f.store(key)
	})
}

// store appends a new head where it can. So a change costs the same however long the lists are, but for a rare whole write.
func (f *File) store(key *Key) error {
	if key == f.key && !f.hasManyFresh() && f.ledger.HasBody() {
		head, err := f.encode(key)
		if err != nil {
			return err
		} else if done, err := f.ledger.Append(head); done || err != nil {
			return err
		}
	}
	gathered := *f
	body, err := gathered.gatherLists()
	if err != nil {
		return err
	} else if body != nil && key != nil {
		body = key.lock.Encrypt(body)
	}
	head, err := gathered.encode(key)
	if err != nil {
		return err
	}
	return f.ledger.Replace(fmt.Sprint("version = ", version), body, head)
}

// alone keeps other commands' writes out.
func (f *File) alone(write func() error) error {
	return f.patiently(func(wait context.Context) error {
		unlock, err := f.storage.lockUpdates(wait)
		if err != nil {
			return err
		}
		defer unlock()
		return write()
	})
}

// patiently limits a write's wait for another command's. The writes that tidy up after one has given up do not wait again.
func (f *File) patiently(write func(wait context.Context) error) error {
	limit := cmp.Or(f.Timeout, math.MaxInt64)
	if f.gaveUp && f.Timeout != 0 {
		limit = 0
	}
	wait, cancel := context.WithTimeout(f.Until(), limit)
	defer cancel()
	err := write(wait)
	if f.gaveUp = errors.Is(err, config.ErrHeld); f.gaveUp && f.Until().Err() != nil {
		return fmt.Errorf("%w%.0w", ErrBusy, context.Cause(f.Until()))
	} else if f.gaveUp {
		return ErrBusy
	}
	return err
}

// lastWordsTime is how long a call that was ended still waits for other commands, to store what it has done.
const lastWordsTime = 1500 * time.Millisecond

// EndWith has all waits for other commands end shortly after a call's context has. What it then cannot store is lost as in a kill.
func (f *File) EndWith(call context.Context) {
	until, end := context.WithCancelCause(context.WithoutCancel(call))
	context.AfterFunc(call, func() { time.AfterFunc(lastWordsTime, func() { end(call.Err()) }) })
	f.until = until
}

// Until returns the context of those waits.
func (f *File) Until() context.Context { return cmp.Or(f.until, context.Background()) }

// Another returns a second hold on the file, for another goroutine.
func (f *File) Another() *File {
	return &File{Conversation: Conversation{State: f.State, ownerSecret: f.ownerSecret, Newsroom: f.Newsroom}, Timeout: f.Timeout, until: f.until, path: f.path, storage: f.storage, home: f.home, key: f.key, shelf: f.shelf}
}

// SetKey locks the file under key, or unlocks it if that is nil. No copy that a
// crash left in the old form stays beside it.
func (f *File) SetKey(key *Key) error {
	err := f.rewrite(key, func(*Conversation) error { return nil })
	if err == nil {
		err = f.alone(f.storage.wipeLeftovers)
	} else if !errors.Is(err, config.ErrTookEffect) {
		return err
	}
	if f.useKey(key); err != nil {
		return fmt.Errorf("the passphrase has changed, but the disk has then failed and may go back to the old file, so keep both: %w", err)
	}
	return nil
}

// TakeTurn waits until no other command is doing that job on the file.
func (f *File) TakeTurn(ctx context.Context, job string) (done func(), err error) {
	return f.storage.lock(ctx, job)
}

// SweepLocks removes the files of the turns that killed commands had.
func (f *File) SweepLocks() { config.SweepLocks(f.path) }

// PulseOf returns how the command that is doing a job shows the others that it is getting on.
func (f *File) PulseOf(job string) *config.Pulse { return config.PulseOf(f.path, job) }

// AskTurn is TakeTurn for a job that is safe without its turn, and only goes better with it.
// It goes ahead after limit, since the other command may have been suspended.
func (f *File) AskTurn(ctx context.Context, job string, limit time.Duration) (done func(), _ error) {
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	done, err := f.TakeTurn(brief, job)
	if errors.Is(err, context.DeadlineExceeded) {
		return func() {}, ctx.Err()
	} else if errors.Is(err, config.ErrHeld) && ctx == f.until {
		return nil, fmt.Errorf("%w%.0w", ErrBusy, context.Cause(ctx))
	}
	return done, err
}

// GiveWay waits, for at most limit, until no other command is doing that job.
func (f *File) GiveWay(ctx context.Context, job string, limit time.Duration) error {
	done, err := f.AskTurn(ctx, job, limit)
	if err == nil {
		done()
	}
	return err
}

// EraseIfUnused erases the file if it is certain that no inbox has any of its texts or files.
func (f *File) EraseIfUnused() (erased bool, _ error) {
	unused := func() bool { return f.Reload() == nil && !f.Used() }
	if !unused() { // which needs no wait for another command
		return false, nil
	}
	err := f.patiently(func(wait context.Context) (err error) {
		erased, err = config.EraseIf(wait, f.path, f.home.unmarkIf(unused))
		return err
	})
	return erased, err
}

// Erase removes the file at path, locked or not, and a link to it. It refuses any
// other kind of file, and reports whether there was one.
func Erase(path string) (existed bool, _ error) {
	return new(File).eraseIf(path, func() bool { return true })
}

// EraseOwn is Erase for the path by which the file was opened. It spares what is another conversation, and with ErrGone, what may be.
func (f *File) EraseOwn(path string) error {
	if f.home.IsAway() {
		return ErrAway
	}
	var doubt error
	_, err := f.eraseIf(path, func() bool {
		if _, err := readDocument(path); err != nil { // only what lay beside it is left
			return true
		}
		there := f.Another()
		there.path, there.storage = path, disk(path) // a link may lead elsewhere by now
		err := there.CheckOwn()
		if errors.Is(err, ErrGone) && !errors.Is(err, ErrReplaced) {
			doubt = fmt.Errorf("%s is not erased: %w", path, err)
		}
		return !errors.Is(err, ErrGone)
	})
	return errors.Join(doubt, err)
}

func (f *File) eraseIf(path string, wanted func() bool) (existed bool, _ error) {
	home, err := Locate(path)
	if err != nil {
		return false, err
	}
	_, err = readDocument(path)
	existed = !errors.Is(err, fs.ErrNotExist)
	if existed && err != nil && !config.IsBlank(path) {
		return false, fmt.Errorf("%w; %w", err, ErrNotConversation)
	}
	return existed, f.patiently(func(wait context.Context) error {
		_, err := config.EraseIf(wait, path, home.unmarkIf(wanted))
		return err
	})
}
