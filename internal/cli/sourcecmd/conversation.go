package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/base/program"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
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

type newReportersFlag struct {
	NewReporters bool `help:"Take the invitation's reporters in place of the conversation's. Whoever has their keys can then read what you send."`
}

// sourceFlags are those of the commands that take a conversation to its inbox.
type sourceFlags struct {
	invitationFlags
	clientFlags
	conversationFlags
	Timeout time.Duration `default:"5m" help:"Give up after this long without progress."`
	newReportersFlag
	JSON bool `name:"json" help:"Print what is saved, received or lost as JSON, one object a line."`
}

func (f conversationFlag) checkExists() error {
	if _, err := os.Stat(f.Conversation); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no conversation in %s: start one with "+program.Command("send --invitation FILE")+", or with --to ADDRESS", f.Conversation)
	}
	return nil
}

// passphrases has choose give a new one, and only once. If that is nil, the conversation is not to be locked.
func (f conversationFlags) passphrases(ctx context.Context, choose func(ctx context.Context, file string) (string, error)) func(isNew bool) (string, error) {
	chosen := sync.OnceValues(func() (string, error) { return choose(ctx, f.PassphraseFile) })
	return func(isNew bool) (string, error) {
		if !isNew {
			return console.ReadPassphrase(ctx, f.PassphraseFile, "Passphrase: ")
		} else if choose == nil {
			return "", nil
		}
		return chosen()
	}
}

// source is a conversation, with the client that carries it and all that prints what it does.
type source struct {
	flags        sourceFlags
	invitation   *lanternpost.Invitation // or nil
	client       *lanternpost.Client
	conversation *lanternpost.Conversation
	output       output
	meter        meter
	stop         func()
	// untilLoss ends the conversation's calls once the source has something to send again.
	untilLoss context.Context
	lost      context.CancelCauseFunc
}

func (f sourceFlags) newSource(ctx context.Context, logger *slog.Logger) (*source, error) {
	invitation, err := f.loadInvitation()
	if err != nil {
		return nil, err
	}
	client, stop, err := f.openFor(invitation, logger)
	if err != nil {
		return nil, err
	}
	s := &source{flags: f, invitation: invitation, client: client, output: inWords{}}
	s.stop = sync.OnceFunc(func() {
		s.meter.clear()
		_ = stop() // every send has had its say
	})
	if s.untilLoss, s.lost = context.WithCancelCause(conversation.StoppingAtLoss(ctx)); f.JSON {
		s.output = inJSON{}
	}
	return s, nil
}

func (f sourceFlags) openFor(invitation *lanternpost.Invitation, logger *slog.Logger) (*lanternpost.Client, func() error, error) {
	if invitation != nil {
		return f.openWith(invitation.Config(), logger)
	}
	client, stop, err := f.open(logger)
	if err != nil && !compose.Exists(f.Network) {
		err = fmt.Errorf("%w. If you have an invitation, name it with --invitation", err)
	}
	return client, stop, err
}

// open adds the flags and the output to cfg.
func (s *source) open(cfg lanternpost.ConversationConfig) (err error) {
	cfg.Path, cfg.Timeout, cfg.Invitation = s.flags.Conversation, s.flags.Timeout, s.invitation
	cfg.NewReporters = s.flags.NewReporters
	cfg.OnLoss, cfg.OnSaved, cfg.OnProgress, cfg.OnNotice = s.showLoss, s.showSaved, s.meter.show, s.notice
	cfg.OnHoldup = (&holdups{to: os.Stderr, saidAt: map[lanternpost.Awaited]time.Time{}}).tell
	stopWatching := context.AfterFunc(s.untilLoss, s.stop) // it may wait for the inbox
	s.conversation, err = s.client.OpenConversation(cfg)
	stopWatching()
	return adviseOnOpening(err, s.invitation)
}

// adviseOnOpening adds what to do if a conversation does not go with the address or the invitation, which may be nil.
func adviseOnOpening(err error, invitation *lanternpost.Invitation) error {
	switch {
	case errors.Is(err, conversation.ErrFormerReporters):
		return fmt.Errorf("%w. That key may be stolen, so use the invitation that the reporters publish today. Only if that one's fingerprint is %s, add --new-reporters", err, invitation.Fingerprint())
	case errors.Is(err, lanternpost.ErrOtherReporters):
		return fmt.Errorf("%w. Its fingerprint is %s. Only if the reporters themselves have published that, add --new-reporters", err, invitation.Fingerprint())
	case errors.Is(err, lanternpost.ErrOtherInbox) && invitation != nil:
		return fmt.Errorf("%w. To start one for this invitation, name a new file with --conversation. If the same newsroom has moved, use "+program.Command("send --moved"), err)
	case errors.Is(err, lanternpost.ErrOtherInbox):
		return fmt.Errorf("%w. To go on with it, leave out --to. "+
			"To start another, name a new file with --conversation. If the same newsroom has published a new address, add --moved", err)
	}
	return err
}

func (s *source) notice(sentences string) {
	s.meter.clear()
	fmt.Fprintln(os.Stderr, sentences)
}

func (s *source) showSaved(saved lanternpost.Saved) error {
	if s.meter.clear(); saved.File == 0 {
		return s.output.savedText(saved.Message)
	}
	return s.output.savedFile(saved.File, saved.Name, saved.Size)
}

func (s *source) showLoss(loss *lanternpost.Loss) error {
	s.meter.clear()
	s.lost(loss)
	return errors.Join(s.output.lost(loss), console.SyncOutput())
}
