package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

const (
	sendAgain      = "Run the same command again to carry on; until you read a reply, nothing will arrive twice"
	sendAfterReply = "Run the same command again to carry on; since you have read a reply meanwhile, what it has delivered may arrive twice"
)

type sendCommand struct {
	sourceFlags
	To    string   `placeholder:"KEY@HOST:PORT" help:"The inbox's address. Needed only the first time."`
	Moved bool     `help:"The conversation's inbox has moved to the address in --to. Whoever holds that address can then write as you, and read your replies."`
	File  []string `short:"f" sep:"none" type:"existingfile" placeholder:"FILE" help:"A file to attach. May be repeated."`
	Key   string   `help:"Name this send, so that the inbox gives its text and files the same ids however often it is repeated."`
	Lock  bool     `help:"Lock the conversation with a passphrase, unless it is locked. --passphrase-file does so too."`
	Wait  bool     `help:"Then wait for a reply."`
	Text  *string  `arg:"" optional:"" type:"bytes" help:"The message, or - to read it from standard input (the default without --file)."`
}

func (c *sendCommand) Run(ctx context.Context, logger *slog.Logger) error {
	sending, err := c.run(ctx, logger)
	if sending != nil {
		defer sending.Close()
	}
	if err != nil {
		return err
	}
	if !c.Wait {
		err = sending.End() // only now, since no reply waits for a send that has ended
	}
	if err == nil {
		err = sending.Finish() // the last act, since a command that is killed after it looks unfinished to its caller alone
	}
	if err != nil {
		return fmt.Errorf("all was saved, but the record of this command is not erased: %w", err)
	}
	return nil
}

func (c *sendCommand) run(ctx context.Context, logger *slog.Logger) (*conversation.Sending, error) {
	files, err := openFiles(c.File)
	if err != nil {
		return nil, err
	}
	defer closeFiles(files)
	file, key, err := c.openOrPrepare(ctx)
	if err != nil {
		return nil, err
	}
	client, stop, err := c.open(logger)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stop() }() // every send has had its say
	text, err := readTextBeside(ctx, c.Text, files)
	if err != nil {
		return nil, err
	}
	attachments, err := attachmentsOf(files, c.Key != "")
	if err != nil {
		return nil, err
	}
	started := false
	if file == nil {
		if file, started, err = c.start(ctx, key); err != nil {
			return nil, err
		}
	}

	s := c.newSource(client, file)
	if err := s.checkBeforeConverting(ctx); err != nil {
		return nil, s.advise(ctx, err, sendAgain)
	}
	sending, err := file.BeginUnder(ctx, c.Key, text, attachments)
	if err == nil {
		err = s.send(ctx, sending, text, files)
	}
	if started && isWrongAddress(err) && !file.Answered() {
		return sending, c.wrongAddress(s.advise(ctx, err, sendAgain), file)
	}
	if err != nil && sending != nil && sending.Overtaken() {
		return sending, s.advise(ctx, err, sendAfterReply)
	} else if err != nil || !c.Wait {
		return sending, s.advise(ctx, err, sendAgain)
	}
	if err = sending.End(); err == nil {
		err = s.showReplies(ctx, false, true, "")
	}
	if errors.Is(err, lanternpost.ErrInboxLost) {
		return sending, s.advise(ctx, err, "Come back with `lanternpost replies`")
	}
	return sending, s.advise(ctx, err, "Come back with `lanternpost replies`; all that you sent was saved")
}

// checkBeforeConverting leaves an earlier release's file as it is until the inbox has shown that it serves this one.
func (s source) checkBeforeConverting(ctx context.Context) error {
	if !s.file.IsEarlier() {
		return nil
	}
	l, err := s.openCurrent()
	if err != nil {
		return err
	}
	defer l.close()
	if _, err = l.waiting(ctx); errors.Is(err, message.ErrLost) { // the send meets it again
		return nil
	}
	return err
}

// wrongAddress erases a new conversation, which would only refuse the right address. But one
// exit's word proves nothing, so the file stays if a copy of the message may have reached the inbox.
func (c *sendCommand) wrongAddress(cause error, file *conversation.File) error {
	if erased, err := file.EraseIfUnused(); erased || err != nil {
		return errors.Join(cause, err)
	}
	return fmt.Errorf("%w. The message may have arrived all the same, so %s is kept. If the address is right, run the same command again. "+
		"If its key is wrong, run `lanternpost forget --keep-entry` first", cause, c.Conversation)
}

// openOrPrepare returns the conversation, or if there is none yet, the key for a new one.
func (c *sendCommand) openOrPrepare(ctx context.Context) (file *conversation.File, key *conversation.Key, _ error) {
	address, err := message.ParseAddress(c.To)
	if c.Moved && c.To == "" {
		return nil, nil, errors.New("--moved needs the new address in --to")
	} else if c.To != "" && err != nil {
		return nil, nil, err
	}
	file, err = c.openConversation(ctx)
	switch _, missing := errors.AsType[noConversation](err); {
	case missing && c.To != "" && !c.Moved:
	case err != nil:
		return nil, nil, err
	case c.Moved, file.Corrects(address):
		if err := file.Update(func(c *conversation.Conversation) { c.MoveTo(address) }); err != nil {
			return nil, nil, err
		}
	case c.To != "" && !file.Knows(address):
		return nil, nil, fmt.Errorf("%s is a conversation with another inbox, %s. To go on with it, leave out --to. "+
			"To start another, name a new file with --conversation. If the same newsroom has published a new address, add --moved", c.Conversation, inert.Line(file.State.Inbox.String()))
	}
	if file != nil && file.Locked() || !c.Lock && c.PassphraseFile == "" {
		return file, nil, nil
	}
	key, err = newKey(ctx, c.PassphraseFile)
	if err == nil && file != nil {
		err = file.SetKey(key)
	}
	return file, key, err
}

// start creates the conversation, or joins the one that another command has just created.
func (c *sendCommand) start(ctx context.Context, key *conversation.Key) (_ *conversation.File, started bool, _ error) {
	address, _ := message.ParseAddress(c.To) // openOrPrepare has checked it
	file, err := conversation.Create(c.Conversation, message.NewState(address, time.Now()), key)
	if errors.Is(err, fs.ErrExist) {
		if file, _, err = c.openOrPrepare(ctx); file == nil && err == nil {
			err = conversation.ErrGone
		}
		return file, false, err
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "Starting a conversation. Keep %s private: it is your only way to read replies.\n", c.Conversation)
	}
	return file, true, err
}
