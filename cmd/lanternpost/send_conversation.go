package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
)

type conversationFlag struct {
	Conversation string `default:"conversation.toml" env:"LANTERNPOST_CONVERSATION" type:"path" placeholder:"FILE" help:"The file that lets you come back as the same source. It holds no text and no file names."`
}

// conversationFlags are those of the commands that open a conversation.
type conversationFlags struct {
	conversationFlag
	PassphraseFile string `env:"LANTERNPOST_PASSPHRASE_FILE" type:"path" placeholder:"FILE" help:"Take the conversation's passphrase from this file instead of asking."`
}

// sourceFlags are those of the commands that take a conversation to its inbox.
type sourceFlags struct {
	clientFlags
	conversationFlags
	Timeout time.Duration `default:"5m" help:"Give up after this long without progress."`
	JSON    bool          `name:"json" help:"Print what is saved, received or lost as JSON, one object a line."`
}

// noConversation is the error for a missing conversation file, and for no other file.
type noConversation string

func (path noConversation) Error() string {
	return fmt.Sprintf("there is no conversation in %s: start one with `lanternpost send --to ADDRESS`", string(path))
}

func (f conversationFlags) openConversation(ctx context.Context) (*conversation.File, error) {
	if _, err := os.Stat(f.Conversation); errors.Is(err, fs.ErrNotExist) {
		return nil, noConversation(f.Conversation)
	}
	return conversation.Open(f.Conversation, func() (string, error) { return readPassphrase(ctx, f.PassphraseFile, "Passphrase: ") })
}

// readPassphrase takes the one line of file, or asks if that is "".
func readPassphrase(ctx context.Context, file, prompt string) (passphrase string, err error) {
	switch {
	case file != "":
		passphrase, err = config.ReadText(file)
	case isTerminal(os.Stderr):
		passphrase, err = askSecret(ctx, prompt)
	default:
		err = errors.New("a passphrase is needed, and there is no terminal to ask on: use --passphrase-file")
	}
	passphrase = strings.TrimSpace(passphrase)
	switch {
	case err != nil:
		return "", err
	case passphrase == "":
		return "", errors.New("the passphrase is empty")
	case strings.ContainsAny(passphrase, "\r\n"):
		return "", fmt.Errorf("%s has several lines, and a passphrase is one", file)
	}
	return passphrase, nil
}

// newKey asks twice, since a slip would lock the source out for good.
func newKey(ctx context.Context, file string) (*conversation.Key, error) {
	passphrase, err := readPassphrase(ctx, file, "New passphrase (five or more random words are good): ")
	if err != nil {
		return nil, err
	}
	if file == "" {
		if again, err := readPassphrase(ctx, "", "Once more: "); err != nil {
			return nil, err
		} else if again != passphrase {
			return nil, errors.New("the two passphrases differ; nothing was done")
		}
	}
	return conversation.NewKey(passphrase), nil
}

// source is a conversation, with the client that carries it.
type source struct {
	client   *lanternpost.Client
	file     *conversation.File
	patience *patience
	output   output
	holdups  *holdups
}

func (f sourceFlags) newSource(client *lanternpost.Client, file *conversation.File) source {
	s := source{client, file, &patience{timeout: f.Timeout}, inWords{}, &holdups{to: os.Stderr, saidAt: map[lanternpost.Awaited]time.Time{}}}
	if f.JSON {
		s.output = inJSON{}
	}
	file.AwaitTurn = s.takeTurn
	return s
}

var errBusyConversation = errors.New("another command is still using this conversation")

// takeTurn waits for other commands to finish a job, and says so if that takes long. Their progress counts as its own.
func (s source) takeTurn(ctx context.Context, job string) (done func(), _ error) {
	notice := time.AfterFunc(2*time.Second, func() { fmt.Fprintln(os.Stderr, "Waiting for another command that is using this conversation.") })
	defer notice.Stop()
	pulse := s.file.PulseOf(job)
	var unlock func()
	err := s.patience.limit(ctx, pulse.Heard, func(ctx context.Context) (err error) {
		unlock, err = s.file.TakeTurn(ctx, job)
		return err
	})
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return nil, errBusyConversation
	} else if err != nil {
		return nil, err
	}
	stop := s.patience.onProgress(pulse.Beat)
	return func() { stop(); unlock() }, nil
}
