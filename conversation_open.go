package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// keyProofTime stands in for the Timeout of a conversation that has none, since nothing else would end the wait of OpenConversation.
const keyProofTime = 2 * time.Minute

// OpenConversation opens the conversation at cfg.Path, or starts one there. It needs the network only for an Invitation
// with an unknown key at a known place, which it takes if the inbox proves that the key was once its own.
// If there is neither a file nor an inbox to start one with, the error is [fs.ErrNotExist].
func (c *Client) OpenConversation(cfg ConversationConfig) (*Conversation, error) {
	if cfg.Path == "" || cfg.OnLoss == nil {
		return nil, errors.New("a conversation needs a Path, and an OnLoss that tells the user what a restored inbox has lost")
	} else if c.ctx.Err() != nil {
		return nil, errClientClosed
	}
	if cfg.Inbox == "" && cfg.Invitation != nil {
		cfg.Inbox = cfg.Invitation.Inbox()
	}
	if cfg.reporters() != nil && cfg.From.inner() != (message.State{}) {
		return nil, errors.New("a stream that was begun without sealing cannot be carried on with it")
	} else if len(cfg.Unsent) > 0 && cfg.From == (StreamState{}) {
		return nil, errors.New("unsent messages need the stream's state in From")
	}
	var address message.Address
	if cfg.Inbox != "" || cfg.Moved {
		var err error
		if address, err = message.ParseAddress(cfg.Inbox); err != nil {
			return nil, err
		}
	}
	volumes := conversation.Volumes(c.core.statePath(volumesFile))
	file, missing, err := c.openFile(&cfg, address)
	if missing {
		if err := volumes.CheckMounted(cfg.Path); err != nil {
			return nil, err
		}
	}
	if state := cfg.From.inner(); missing && (cfg.Inbox != "" && !cfg.Moved || state != message.State{}) {
		if state == (message.State{}) {
			state = message.NewState(address, c.now())
		} else if cfg.Moved {
			state.Inbox, state.Former = address, ""
		} else if cfg.Inbox != "" && address != state.Inbox {
			return nil, fmt.Errorf("the stream to carry on is %w, %s", ErrOtherInbox, inert.Line(state.Inbox.String()))
		}
		if file, err = cfg.createFile(state); errors.Is(err, fs.ErrExist) { // another process has just done so
			file, _, err = c.openFile(&cfg, address)
		}
	}
	if err != nil {
		return nil, err
	} else if from := cfg.From.inner(); from != (message.State{}) && from.ID() != file.State.ID() {
		return nil, fmt.Errorf("%s holds another conversation than the stream to carry on: %w", cfg.Path, fs.ErrExist)
	} else if err := cfg.queueUnsent(file); err != nil {
		return nil, err
	}
	cfg.Unsent = nil
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_ = volumes.Note(brief, cfg.Path) // the next opening tries again
	if !file.IsEarlier() {            // see checkBeforeConverting
		_ = file.MakeRecognisable() // a full disk must not stop the reading, and Forget says what it cannot erase
	}
	return c.newConversation(cfg, file), nil
}

func (c *Client) newConversation(cfg ConversationConfig, file *conversation.File) *Conversation {
	opened := &Conversation{client: c, cfg: cfg, file: func() *conversation.File { return file }}
	opened.news.arrived = make(chan struct{}, 1)
	opened.life, opened.end = context.WithCancel(c.ctx)
	return opened
}

func (cfg *ConversationConfig) createFile(state message.State) (*conversation.File, error) {
	key, err := cfg.newKey()
	if err != nil {
		return nil, err
	}
	file, err := conversation.CreateFor(cfg.masthead(), cfg.Path, state, key, cfg.Timeout)
	if err == nil {
		cfg.notice(fmt.Sprintf("Starting a conversation. Keep %s private: it is your only way to read replies.", cfg.Path))
	}
	return file, err
}

// openFile takes the conversation to its new address and reporters, and locks it, as far as the config says so.
func (c *Client) openFile(cfg *ConversationConfig, address message.Address) (_ *conversation.File, missing bool, _ error) {
	asked := false // an error from then on may be about another file
	file, err := conversation.Open(cfg.Path, func() (string, error) {
		if asked = true; cfg.Passphrase == nil {
			return "", ErrWrongPassphrase
		}
		return cfg.Passphrase(false)
	})
	if err != nil {
		return nil, !asked && errors.Is(err, fs.ErrNotExist), err
	}
	file.Timeout = cfg.Timeout
	formerKey, formerReporters := file.State.Inbox.Key, file.Reporters
	moves := cfg.Moved || file.Corrects(address)
	renews, err := cfg.checkReporters(file)
	if !moves && cfg.Inbox != "" && !file.Knows(address) {
		if err = cmp.Or(c.checkAddress(cfg, file, address), err); err == nil && !file.IsEarlier() { // see checkBeforeConverting
			err = file.Update(func(c *conversation.Conversation) { c.Learn(address) })
		}
	}
	if err == nil && moves {
		err = file.Update(func(c *conversation.Conversation) { c.MoveTo(address) })
	}
	if err == nil && renews {
		err = file.Update(func(c *conversation.Conversation) { c.TakeReporters(cfg.masthead()) })
	} else if err == nil && cfg.masthead().Follows(file.Newsroom.Stamp) {
		err = file.Update(func(c *conversation.Conversation) { c.FollowMasthead(cfg.masthead()) })
	}
	if err == nil && (moves && file.State.Inbox.Key != formerKey || file.HasDropped(formerReporters)) {
		file.AwaitRecalls()
	}
	if err != nil || file.Locked() {
		return file, false, err
	}
	key, err := cfg.newKey()
	if key != nil {
		err = file.SetKey(key)
	}
	return file, false, err
}

// checkAddress returns ErrOtherInbox unless the invitation proves that its address, which the file does not know, is of the file's inbox.
func (c *Client) checkAddress(cfg *ConversationConfig, file *conversation.File, address message.Address) (err error) {
	proved := cfg.Invitation != nil && file.IsHandedOverTo(address, cfg.Invitation.inner.Succession)
	if !proved && cfg.Invitation != nil && file.KnowsPlace(address.HostPort) {
		cfg.notice("The invitation has a key that this conversation does not know. Asking the inbox whether that was once its own.")
		if proved, err = c.inboxHadKey(file.State, address.Key, cmp.Or(cfg.Timeout, keyProofTime)); err != nil {
			return fmt.Errorf("the inbox has not said whether the invitation's key was once its own: %w", err)
		}
	}
	if !proved {
		return fmt.Errorf("%s is %w, %s", cfg.Path, ErrOtherInbox, inert.Line(file.State.Inbox.String()))
	}
	return nil
}

// inboxHadKey asks on a new stream, so that nothing of the conversation leaves.
func (c *Client) inboxHadKey(conversation message.State, key keys.ID, limit time.Duration) (bool, error) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	c.core.health.setAsleep(false)
	state := message.NewState(conversation.Inbox, c.now())
	state.Former = conversation.Former
	return message.InboxHadKey(ctx, state, c.route(state), key)
}

// newKey returns nil if the file is to stay unlocked.
func (cfg *ConversationConfig) newKey() (*conversation.Key, error) {
	if cfg.Passphrase == nil {
		return nil, nil
	}
	passphrase, err := cfg.Passphrase(true)
	if err != nil {
		return nil, err
	}
	return keyOf(passphrase)
}

// keyOf refuses a passphrase that the commands and the page could not be given.
func keyOf(passphrase string) (*conversation.Key, error) {
	if passphrase == "" {
		return nil, nil
	} else if words := strings.TrimSpace(passphrase); words == "" || strings.ContainsAny(words, "\r\n") {
		return nil, errors.New("a passphrase is one line, with more in it than spaces")
	}
	return conversation.NewKey(passphrase), nil
}
