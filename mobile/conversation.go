package mobile

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"

	"lanternpost"
)

// SavedOf returns the number of the last message that is saved, by the Secret of a State that an earlier release gave.
func SavedOf(secret string) (int64, error) {
	state, err := lanternpost.ParseStreamState(secret)
	return int64(state.Saved()), err
}

// ConversationConfig describes a Conversation. Path is required, and a new one needs Invitation, Inbox or SetFrom.
type ConversationConfig struct {
	// Path is the conversation's file, in a private folder that is not backed up. The outbox lies beside it.
	Path string
	// Invitation gives the default for Inbox, and seals a new conversation for its reporters.
	// NewReporters takes those in place of the conversation's own, once the user has checked its fingerprint.
	Invitation   *Invitation
	NewReporters bool
	// Inbox is the inbox's KEY@HOST:PORT. Moved says that it has moved there.
	Inbox string
	Moved bool
	// TimeoutMillis, unless it is 0, ends a call that has got no further for so long.
	TimeoutMillis int64

	from, passphrase string // Java would print them if they were exported
	unsent           []lanternpost.Unsent
}

// SetFrom takes the Secret of a State that the app has stored with an earlier release, for a new conversation to carry on.
func (c *ConversationConfig) SetFrom(secret string) { c.from = secret }

// AddUnsent appends a message after that State's Saved. key is that of SendKeyed, or empty.
func (c *ConversationConfig) AddUnsent(key string, text []byte) {
	c.unsent = append(c.unsent, lanternpost.Unsent{Key: key, Text: bytes.Clone(text)})
}

// AddUnsentFile appends a file whose upload had not finished.
func (c *ConversationConfig) AddUnsentFile(resumeKey, name, path string) {
	c.unsent = append(c.unsent, lanternpost.Unsent{Key: resumeKey, File: &lanternpost.Enclosure{Name: name, Path: path}})
}

// SetPassphrase sets what locks and opens the conversation and its outbox.
func (c *ConversationConfig) SetPassphrase(passphrase string) { c.passphrase = passphrase }

// ConversationListener is called on any thread. Only its first two methods may throw, which fails the call that they are part of.
type ConversationListener interface {
	// OnLoss must tell the user what a restored inbox lacks, or store that. It is not called if all that the user has sent is still there.
	OnLoss(loss *Loss, words string) error
	// OnSaved is given the number of a letter's text or of its file, and 0 for the other. Ask the Conversation for the letter's Warning.
	OnSaved(letterID string, message, file int64) error
	// OnProgress has an empty letterID for a download.
	OnProgress(letterID, name string, done, size int64)
	// OnHoldup is as a HoldupListener's.
	OnHoldup(awaits, problem string)
}

// Conversation keeps itself and its outbox on disk, so the app may be killed at any instant. Any thread may use it.
type Conversation struct {
	inner    *lanternpost.Conversation
	warnings sync.Map // by the letter's ID, and the latest under ""
}

// NewConversation opens the conversation that config names, or starts it.
func NewConversation(client *Client, config *ConversationConfig, listener ConversationListener) (_ *Conversation, err error) {
	if client == nil || config == nil || listener == nil {
		return nil, errors.New("a conversation needs a client, a config and a listener")
	}
	c, passphrase := new(Conversation), config.passphrase
	cfg := lanternpost.ConversationConfig{
		Path: config.Path, Inbox: config.Inbox, Moved: config.Moved, Unsent: config.unsent, Timeout: duration(config.TimeoutMillis),
		Passphrase: func(bool) (string, error) { return passphrase, nil },
		OnSaved: func(s lanternpost.Saved) error {
			if s.Warning != "" {
				c.warnings.Store(s.Letter, s.Warning)
				c.warnings.Store("", s.Warning)
			}
			return listener.OnSaved(s.Letter, int64(s.Message), int64(s.File))
		},
		OnProgress: func(p lanternpost.Progress) { listener.OnProgress(p.Letter, p.Name, p.Done, p.Size) },
		OnHoldup:   func(h lanternpost.Holdup) { listener.OnHoldup(string(h.Awaits), describe(h.Problem)) },
		OnLoss:     func(loss *lanternpost.Loss) error { return listener.OnLoss(LossOf(loss), loss.Error()) },
	}
	if config.Invitation != nil {
		cfg.Invitation, cfg.NewReporters = config.Invitation.inner, config.NewReporters
	}
	if config.from != "" {
		if cfg.From, err = lanternpost.ParseStreamState(config.from); err != nil {
			return nil, err
		}
	}
	if c.inner, err = client.inner.OpenConversation(cfg); err != nil {
		return nil, err
	}
	return c, nil
}

// Warning returns sentences to show with a letter that OnSaved has named since the Conversation was opened, or "".
// They say that the inbox already had some of it, perhaps only for reporters who have gone. OnSaved may call it.
func (c *Conversation) Warning(letterID string) string {
	stored, _ := c.warnings.Load(letterID)
	warning, _ := stored.(string)
	return warning
}

// Name returns the ID by which the service knows the conversation.
func (c *Conversation) Name() string { return c.inner.ID() }

// Reporters returns, one on each line, the names of those for whom letters are sealed. It is empty if they are not.
func (c *Conversation) Reporters() (string, error) {
	names, err := c.inner.Reporters()
	return strings.Join(names, "\n"), err
}

// ReporterNews returns sentences to show the user before they write, or "". They tell of a change of reporters that the newsroom
// has signed, or that the inbox may be hiding one, and end with any letter's Warning. Ask again after each call that has used the network.
func (c *Conversation) ReporterNews() (string, error) {
	news, err := c.inner.ReporterNews()
	return strings.TrimSpace(news + " " + c.Warning("")), err
}

// AcceptOverdue follows CauseOverdue, if the user has read ReporterNews and wants to send all the same. It holds until Close.
func (c *Conversation) AcceptOverdue() error { return c.inner.AcceptOverdue() }

// Letter is a text, some files, or both. It is not safe for several threads.
type Letter struct {
	inner    lanternpost.Letter
	contents []Content // of each file that has no path
}

// NewLetter returns one without files. The key is required, and the text may be empty.
func NewLetter(key string, text []byte) *Letter {
	return &Letter{inner: lanternpost.Letter{Key: key, Text: bytes.Clone(text)}}
}

// SealFor names the one reporter who can open it. By default, all of a sealed conversation's can.
func (l *Letter) SealFor(reporter string) { l.inner.For = reporter }

// AddFile appends the file at path.
func (l *Letter) AddFile(name, path string) {
	l.inner.Files, l.contents = append(l.inner.Files, lanternpost.Enclosure{Name: name, Path: path}), append(l.contents, nil)
}

// AddContent appends a file that has no path.
func (l *Letter) AddContent(name string, content Content) {
	l.inner.Files, l.contents = append(l.inner.Files, lanternpost.Enclosure{Name: name}), append(l.contents, content)
}

// Queue returns the letter's ID once a copy of it is in the outbox. It blocks while it copies.
func (c *Conversation) Queue(letter *Letter) (string, error) {
	if letter == nil {
		return "", errors.New("the letter is null")
	}
	for i, content := range letter.contents {
		if content != nil {
			letter.inner.Files[i].Content = io.NewSectionReader(wholeContent{content, content.Size()}, 0, unlimited)
		}
	}
	return c.inner.Queue(letter.inner)
}

// Flush returns once every letter that was queued before the call is saved. While files are moving, it also sends each text that is queued meanwhile.
func (c *Conversation) Flush(scope *Scope) error { return c.inner.Flush(scope.context()) }

// OutboxListener is given each letter that is not known to be saved, oldest first. problem is empty unless it cannot be read.
type OutboxListener interface {
	OnLetter(letterID string, text []byte, files int, problem string)
}

// Outbox lists the outbox on the caller's thread.
func (c *Conversation) Outbox(listener OutboxListener) error {
	letters, err := c.inner.Outbox()
	for i := 0; i < len(letters) && listener != nil; i++ {
		listener.OnLetter(letters[i].ID, letters[i].Text, len(letters[i].Files), describe(letters[i].Problem))
	}
	return err
}

// Cancel erases a letter from the outbox, and reports whether it was there. It waits for any Flush that is under way.
func (c *Conversation) Cancel(scope *Scope, letterID string) (bool, error) {
	return c.inner.Cancel(scope.context(), letterID)
}

// ReplyHandler gets each reply exactly once.
type ReplyHandler interface {
	// OnReply stores a reply under its ID, and throws if it has not. path is that of its file, or is empty.
	OnReply(reply *Reply, path string) error
	// HasReply reports whether the reply with an ID is stored. It is asked only if a crash has left that open.
	HasReply(id string) (bool, error)
}

// ReceiveOptions are all optional.
type ReceiveOptions struct {
	// Into is a folder in which to save the replies' files. Later texts are handed over while a file is coming.
	Into string
	// All begins with the replies that were handled before.
	All bool
	// Follow goes on waiting for more, until the Scope ends.
	Follow bool
}

// Receive gives each new reply to handler, and returns when none is left. options may be null.
func (c *Conversation) Receive(scope *Scope, options *ReceiveOptions, handler ReplyHandler) error {
	if handler == nil {
		return errors.New("the handler is null")
	} else if options == nil {
		options = new(ReceiveOptions)
	}
	inner := lanternpost.ReceiveOptions{Has: handler.HasReply, Into: options.Into, All: options.All, Follow: options.Follow}
	return c.inner.Receive(scope.context(), inner, func(r lanternpost.Received) error {
		reply := &Reply{ID: r.ID, Body: r.Body, Withdrawn: r.Withdrawn, Seen: r.Seen, Reporter: r.From, Rejected: describe(r.Rejected)}
		if r.File != nil {
			reply.File = &RemoteFile{Name: r.File.Name, Size: r.File.Size}
		}
		if r.From != "" {
			reply.WrittenMillis = r.Written.UnixMilli()
		}
		return handler.OnReply(reply, r.Path)
	})
}

// Download saves the file of a reply that a handler has had in the folder into, and returns its path once it is whole. After a failure, call it again, and it goes on.
// A handler must not wait for it.
func (c *Conversation) Download(scope *Scope, replyID, into string) (string, error) {
	replies, err := c.inner.Download(scope.context(), into, replyID)
	if err != nil {
		return "", err
	}
	return replies[0].Path, nil
}

// SetPassphrase locks the conversation and its outbox, or for "" unlocks them.
func (c *Conversation) SetPassphrase(passphrase string) error {
	return c.inner.SetPassphrase(passphrase)
}

// Close interrupts the Conversation's calls. What is in the outbox stays there.
func (c *Conversation) Close() error { return c.inner.Close() }

// Forget closes the Conversation, and erases it with its outbox.
func (c *Conversation) Forget() error { return c.inner.Forget() }

// EraseConversation erases one that is not open, and needs no passphrase.
func EraseConversation(path string) error { return lanternpost.EraseConversation(path) }
