package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"lanternpost/internal/conversation"
)

// What a [Conversation] returns, beside the errors of a [Stream].
var (
	// ErrWrongPassphrase means that a locked conversation did not open.
	ErrWrongPassphrase = conversation.ErrWrongPassphrase
	// ErrOtherInbox means that the file holds a conversation with another inbox than the one that was named.
	ErrOtherInbox = errors.New("a conversation with another inbox")
	// ErrConversationGone means that the conversation was forgotten, or its passphrase changed, since it was opened.
	ErrConversationGone = conversation.ErrGone
	// ErrConversationBusy means that another call or process has kept its turn for the Timeout, and got no further.
	ErrConversationBusy = conversation.ErrBusy
	// ErrOutboxFull means that 500 letters are waiting, so one more was not queued.
	ErrOutboxFull = conversation.ErrOutboxFull
	// ErrUnreadable means that the copy of the outbox's first letter is missing or damaged. Put it back, queue the letter again under its Key, or cancel it.
	// A letter that was sealed for a key which NewReporters has since dropped gets it too, even in mid-call. Cancel that one and queue it again, or repeat its Send.
	// If none of its readers is left, use a new Key, since what is saved of it does not leave again under the old one.
	ErrUnreadable = conversation.ErrUnreadable
	// ErrLetterCancelled means that another call has cancelled a letter for which Flush was waiting.
	ErrLetterCancelled = conversation.ErrCancelled
	// ErrEarlierSend means that a letter may repeat one that an earlier release left unfinished, so it is not sent, however often it is tried under that Key.
	// To finish the earlier one, use the Key that the error names, if any. Under any other Key the letter is new. Cancel it first if it is queued.
	ErrEarlierSend = conversation.ErrEarlierSend
	// ErrNoKey means that a letter was given without a Key, so nothing was sent.
	ErrNoKey = errors.New("a letter needs a Key: draw one with crypto/rand.Text, and store it until the letter is saved or queued")
)

// ConversationConfig describes a Conversation. Path and OnLoss are required, and a new one needs Invitation, Inbox or From.
//
// The callbacks may run at the same time, on any goroutine. They and the handler of Receive may call Queue and Outbox.
type ConversationConfig struct {
	// Path is the conversation's file. Whoever has it can write as the user, and read the replies and the outbox, unless it is locked.
	// The outbox is in hidden files beside it, so move them together.
	Path string
	// Invitation gives the default for Inbox. If it names reporters, a new conversation is sealed for good: only they can read its
	// letters, and it takes only the replies that they have signed. It keeps their keys, and an invitation with others gets ErrOtherReporters,
	// unless the same newsroom key has signed both. See [Conversation.ReporterNews].
	Invitation *Invitation
	// NewReporters takes the Invitation's reporters in place of those. Have the user check its fingerprint first. The outbox stays sealed for the former ones.
	NewReporters bool
	// Inbox is the inbox's KEY@HOST:PORT. If the file exists, it must be empty or an address that the conversation has had.
	// Until the inbox has answered, it may correct either the key or the place.
	Inbox string
	// Moved says that the inbox has moved to that address. Whoever holds it can then write as the user and read the replies.
	Moved bool
	// From is a stream that the app has stored with an earlier release, for a new conversation to carry on. Unsent is what that has no receipt for, in the order
	// in which it was sent. It goes into the outbox, and arrives once, however often it is given. The app may erase both once OpenConversation has succeeded.
	// It takes about 1,500. Only the first 1,024 messages can have left, so Queue any later ones.
	From   StreamState
	Unsent []Unsent
	// Passphrase gives that of a locked file. For a new or an unlocked one it is asked with isNew, and any answer but "" locks it.
	Passphrase func(isNew bool) (string, error)
	// Timeout ends a call that has got no further for so long, with [context.DeadlineExceeded]. Zero is none. It never ends the wait for a reply that is yet to be written.
	Timeout time.Duration

	// OnLoss is told what a restored inbox lacks, if anything, and must tell the user or store that before it returns. The call that met the loss then goes on.
	// If it fails, so does that call, and the next tells the loss again.
	OnLoss func(*Loss) error
	// OnSaved is told of each text and file that is on the inbox's disk, and again if an interrupted letter is repeated. An error ends the call.
	OnSaved func(Saved) error
	// OnProgress is told how far a file has got, in either direction.
	OnProgress func(Progress)
	// OnHoldup is told what [Stream.WatchHoldups] says of each of the conversation's connections, and of [AwaitsTurn].
	OnHoldup func(Holdup)
	// OnNotice is given English sentences for the user, such as that the inbox already had a text.
	OnNotice func(string)
}

// Saved is the receipt of a text or a file. Each kind is numbered from 1, and a [Loss] names them by those numbers.
type Saved struct {
	Letter        string // the ID from Queue, or empty for Send
	Message, File uint64 // one of the two is zero
	Name          string // a file's
	Size          int64  // likewise
	// Warning has sentences for the user, if the inbox already had this part and no present reporter may be able to open that copy. OnNotice gets them too.
	Warning string
}

// Progress is how many bytes of a file are across.
type Progress struct {
	Letter     string // the ID from Queue, or empty for Send and Receive
	Name       string
	Done, Size int64
}

// Conversation is a [Stream] that keeps itself on disk, with an outbox. Its process may be killed at any instant.
// It works only during its calls. Any number of goroutines and processes may use one file at once.
type Conversation struct {
	client *Client
	cfg    ConversationConfig
	life   context.Context // ends with Close
	end    context.CancelFunc
	idle   idleLine
	news   mastheadNews
	ahead  conversation.TextsAhead

	mu sync.Mutex
	// file returns the hold from which each call gets its own. It is a function, so that no printing by reflection reaches the secret.
	file func() *conversation.File
}

// ID returns the name by which the service knows the conversation.
func (c *Conversation) ID() string { return c.hold().State.ID().String() }

// Answered reports whether the inbox is known to have had anything of the conversation, so that its address was once right.
func (c *Conversation) Answered() bool {
	file := c.hold()
	return file.Reload() == nil && file.Answered()
}

// SetPassphrase locks the conversation and its outbox, or for "" unlocks them. Calls that are under way fail with ErrConversationGone.
// A passphrase is one line, and the spaces around it do not count.
func (c *Conversation) SetPassphrase(passphrase string) error {
	key, err := keyOf(passphrase)
	if err != nil {
		return err
	}
	c.idle.drop()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.file().SetKey(key)
}

// Close interrupts the conversation's calls, and does not wait for them. What is in the outbox stays there. It may be called again.
func (c *Conversation) Close() error {
	c.end()
	c.idle.drop()
	return nil
}

// Forget closes the conversation, and erases it as [EraseConversation] does. It spares a later conversation at the same path.
// If that one has another passphrase, it returns ErrConversationGone.
func (c *Conversation) Forget() error { return errors.Join(c.Close(), c.hold().EraseOwn(c.cfg.Path)) }

// ForgetIfUnused erases the conversation if its outbox is empty and no inbox can have any of it, as after a mistyped address.
func (c *Conversation) ForgetIfUnused() (erased bool, _ error) { return c.hold().EraseIfUnused() }

// EraseConversation overwrites and removes the conversation at path, its outbox, and all that crashes have left beside it. It needs no passphrase,
// tells the inbox nothing, and refuses any other kind of file. It leaves the files that Receive has saved, and what [EraseState] erases.
func EraseConversation(path string) error {
	_, err := conversation.Erase(path)
	return err
}

// Format implements fmt.Formatter, and hides all that the conversation holds.
func (c *Conversation) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[conversation]") }

func (c *Conversation) hold() *conversation.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.file().Another()
	file.Timeout = c.cfg.Timeout
	return file
}

// source is one call of a Conversation. It shares the file with the others just as a command in another process does.
type source struct {
	client   *Client
	cfg      *ConversationConfig
	idle     *idleLine
	news     *mastheadNews
	file     *conversation.File
	patience *conversation.Patience
	telling  *sync.Mutex // keeps the call's receipts apart
	// wake works once, so that a Sleep in mid-call holds.
	wake func()
	// sendsOnly has its lines fetch no reply's body, behind which a receipt or a masthead would wait.
	sendsOnly bool
	// knownOnly keeps its lines from beginning a stream.
	knownOnly bool
}

func (c *Conversation) call(ctx context.Context, do func(context.Context, source) error) error {
	if c.life.Err() != nil {
		return ErrStreamClosed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	s := source{client: c.client, cfg: &c.cfg, idle: &c.idle, news: &c.news, telling: new(sync.Mutex), patience: &conversation.Patience{Timeout: cmp.Or(c.cfg.Timeout, math.MaxInt64)}}.withFile(c.hold())
	s.wake = sync.OnceFunc(c.client.wake)
	s.file.EndWith(ctx)
	err := s.file.Reload()
	if err == nil {
		s.file.SweepLocks()
		err = do(ctx, s)
	}
	if c.life.Err() != nil {
		if c.idle.drop(); errors.Is(err, context.Canceled) {
			return ErrStreamClosed
		}
	}
	return err
}

// sendCall is call for one that receives nothing.
func (c *Conversation) sendCall(ctx context.Context, do func(context.Context, source) error) error {
	return c.call(ctx, func(ctx context.Context, s source) error {
		s.sendsOnly = true
		return do(ctx, s)
	})
}

func (c *Client) wake() { c.core.health.setAsleep(false) }

func (s source) withFile(file *conversation.File) source {
	s.file = file
	file.AwaitTurn = s.takeTurn
	return s
}

func (s source) takeTurn(ctx context.Context, job string) (done func(), _ error) {
	if s.cfg.OnHoldup != nil {
		defer tellWaitForTurn(s.cfg.OnHoldup)()
	}
	return s.patience.TakeTurn(ctx, s.file, job, func() { s.notice("Waiting for another command that is using this conversation.") })
}

func (s source) notice(sentences string) { s.cfg.notice(sentences) }

func (cfg *ConversationConfig) notice(sentences string) {
	if cfg.OnNotice != nil {
		cfg.OnNotice(sentences)
	}
}

// reporter returns what takes a file's progress.
func (s source) reporter(file Progress) func(done int64) {
	return func(done int64) {
		if s.patience.Moved(); s.cfg.OnProgress != nil {
			file.Done = min(done, file.Size) // an envelope is a little larger
			s.cfg.OnProgress(file)
		}
	}
}
