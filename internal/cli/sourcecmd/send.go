package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"lanternpost"
	"lanternpost/internal/base/program"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

const (
	sendAgain         = "Run the same command again to carry on; nothing will arrive twice"
	sendAgainAndSaySo = "Run the same command again, and answer yes when it asks; nothing will arrive twice"
)

type SendCommand struct {
	sourceFlags
	To            string   `placeholder:"KEY@HOST:PORT" help:"The inbox's address. Needed only the first time, and only without an invitation."`
	For           *string  `placeholder:"NAME" help:"Seal it for this reporter alone, who can still pass it on. Default: for all whom the invitation names."`
	Moved         bool     `help:"The conversation's inbox has moved to the address in --to or in the invitation. Whoever holds that address can then write as you, and read your replies."`
	File          []string `short:"f" sep:"none" type:"existingfile" placeholder:"FILE" help:"A file to attach. May be repeated."`
	Key           *string  `help:"Name this send. However often it is repeated under one key, nothing arrives twice. Use a random one. Required without a terminal."`
	Lock          bool     `xor:"lock" help:"Lock the conversation with a passphrase, unless it is locked. --passphrase-file does so too, and without --key a new one is locked anyway."`
	NoPassphrase  bool     `xor:"lock" help:"Leave a new conversation unlocked, so that whoever gets its file can write as you and read your replies."`
	AcceptOverdue bool     `help:"Send although the newsroom has not confirmed its reporters in time, so that a stolen key may be among them."`
	Wait          bool     `help:"Then wait for a reply."`
	Text          *string  `arg:"" optional:"" type:"bytes" mayBeEmpty:"" help:"The message, or - to read it from standard input (the default without --file)."`
}

func (c *SendCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if err := c.checkKey(); err != nil {
		return err
	}
	files, err := compose.OpenFiles(c.File) // to refuse them before anything is asked
	if err != nil {
		return err
	}
	compose.CloseFiles(files)
	cfg, isNew, err := c.prepare(ctx)
	if err != nil {
		return err
	}
	s, err := c.newSource(ctx, logger)
	if err != nil {
		return err
	}
	defer s.stop()
	var letter lanternpost.Letter
	if !isNew { // a wrong passphrase or address must show before the text is typed
		if err := s.open(cfg); err != nil {
			return err
		}
	}
	if letter.For, err = c.chooseReporter(s); err != nil {
		return err
	}
	for _, file := range files {
		letter.Files = append(letter.Files, lanternpost.Enclosure{Path: file.Path()})
	}
	var checkLate func() error
	if letter.Text, checkLate, err = compose.ReadTextBeside(ctx, c.Text, files); err == nil && isNew {
		err = s.open(cfg)
	}
	if err != nil {
		return err
	}
	if err := c.send(ctx, s, letter, isNew, checkLate); err != nil {
		return err
	}
	return checkLate()
}

// prepare asks for the passphrase of a new conversation, whose file is made only once there is something to send.
func (c *SendCommand) prepare(ctx context.Context) (cfg lanternpost.ConversationConfig, isNew bool, _ error) {
	hasAddress := c.To != "" || c.Invitation != nil
	if c.Moved && !hasAddress {
		return cfg, false, errors.New("--moved needs the new address in --to")
	} else if _, err := message.ParseAddress(c.To); c.To != "" && err != nil {
		return cfg, false, err
	}
	cfg = lanternpost.ConversationConfig{Inbox: c.To, Moved: c.Moved, Passphrase: c.passphrases(ctx, nil)}
	if c.Lock || c.PassphraseFile != "" {
		cfg.Passphrase = c.passphrases(ctx, console.NewPassphrase)
	}
	if err := c.checkExists(); err == nil || !hasAddress || c.Moved {
		return cfg, false, err
	} else if c.Key == nil && !c.NoPassphrase && !c.Lock && c.PassphraseFile == "" { // so a person is there, who can keep one off the disk
		fmt.Fprintln(os.Stderr, "A passphrase keeps whoever gets this disk from reading your replies. Nobody can recover it for you.")
		cfg.Passphrase = c.passphrases(ctx, console.DefaultPassphrase)
	}
	_, err := cfg.Passphrase(true)
	return cfg, true, err
}

// chooseReporter refuses a wrong --for before the text is typed, and tells a new source who can read that.
func (c *SendCommand) chooseReporter(s *source) (name string, err error) {
	var readers []string
	if s.conversation != nil {
		readers, err = s.conversation.Reporters()
	} else if s.invitation != nil {
		readers = s.invitation.Reporters()
	}
	if c.For != nil && err == nil {
		name, err = seal.Find(*c.For, readers)
		readers = []string{name}
	}
	switch {
	case err != nil || s.conversation != nil || s.invitation == nil:
	case readers == nil:
		s.notice("This invitation names no reporters, so whoever runs the inbox can read what you send.")
	default:
		s.notice(fmt.Sprintf("Sealing for %s. The invitation's fingerprint is %s.", strings.Join(readers, ", "), s.invitation.Fingerprint()))
		if c.For != nil && len(s.invitation.Reporters()) > 1 {
			s.notice("A reporter can pass on what they can read.")
		}
	}
	return name, err
}

func (c *SendCommand) send(ctx context.Context, s *source, letter lanternpost.Letter, isNew bool, checkLate func() error) (err error) {
	again := sendAgain
	if c.Key != nil {
		letter.Key = *c.Key
		err = c.deliver(s, letter)
	} else if again, err = c.sendUnderDrawnKey(s, letter); errors.Is(err, errKeyStays) {
		return err
	}
	switch {
	case err != nil && isNew && isWrongAddress(err) && !s.conversation.Answered():
		return c.WrongAddress(s.advise(ctx, err, again), s.conversation.ForgetIfUnused)
	case err != nil || !c.Wait || checkLate() != nil:
		return s.advise(ctx, err, again)
	}
	comeBack := "Come back with " + program.Command("replies")
	err = s.showReplies(lanternpost.ReceiveOptions{Wait: true})
	if late := checkLate(); err != nil && late != nil {
		return fmt.Errorf("%w; %w", s.advise(ctx, err, comeBack), late)
	} else if errors.As(err, new(*lanternpost.Loss)) || errors.Is(err, lanternpost.ErrInboxLost) {
		return s.advise(ctx, err, comeBack)
	}
	return s.advise(ctx, err, comeBack+"; all that you sent was saved")
}

// deliver sends under an overdue masthead only once the user has agreed.
func (c *SendCommand) deliver(s *source, letter lanternpost.Letter) error {
	err := s.conversation.Send(s.untilLoss, letter, nil)
	if !errors.Is(err, lanternpost.ErrOverdue) {
		return err
	}
	agreed := c.AcceptOverdue
	if !agreed && c.Key == nil { // so there is a terminal
		s.meter.clear()
		agreed, _ = console.AskYesOrNo(s.untilLoss, "Send it all the same?") // no answer is no agreement
	}
	if !agreed {
		return err
	} else if err := s.conversation.AcceptOverdue(); err != nil {
		return err
	}
	return s.conversation.Send(s.untilLoss, letter, nil)
}

// WrongAddress erases a new conversation, which would only refuse the right address. But one
// exit's word proves nothing, so the file stays if a copy of the message may have reached the inbox.
func (c *SendCommand) WrongAddress(cause error, forgetIfUnused func() (bool, error)) error {
	if erased, err := forgetIfUnused(); erased || err != nil {
		return errors.Join(cause, err)
	}
	return fmt.Errorf("%w. The message may have arrived all the same, so %s is kept. If the address is right, run the same command again. "+
		"If its key is wrong, run "+program.Command("forget --keep-entry")+" first", cause, c.Conversation)
}
