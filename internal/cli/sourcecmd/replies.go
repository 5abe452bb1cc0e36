package sourcecmd

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"lanternpost"
	"lanternpost/internal/base/program"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/conversation"
)

type repliesCommand struct {
	sourceFlags
	Wait bool     `help:"If there is no new reply, wait for one."`
	All  bool     `help:"Show again the replies that you have seen."`
	Into string   `type:"path" placeholder:"FOLDER" help:"Save the replies' files in this folder, even those that were listed earlier."`
	Only []string `placeholder:"CODE" help:"With --into, save only the file of this reply, which was listed earlier, and show nothing else. May be repeated."`
}

func (c *repliesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.Only != nil && (c.Into == "" || c.All || c.Wait) {
		return errors.New("--only needs --into, and takes neither --all nor --wait")
	} else if err := c.checkExists(); err != nil {
		return err
	}
	if err := compose.MakeFolder(c.Into); err != nil {
		return err
	}
	s, err := c.newSource(ctx, logger)
	if err != nil {
		return err
	}
	defer s.stop()
	if err := s.open(lanternpost.ConversationConfig{Passphrase: c.passphrases(ctx, nil)}); err != nil {
		return err
	}
	if c.Only != nil {
		err = s.saveChosen(c.Into, c.Only)
	} else {
		err = s.showReplies(lanternpost.ReceiveOptions{All: c.All, Wait: c.Wait, Into: c.Into})
	}
	if c.Only != nil && errors.Is(err, lanternpost.ErrRemoved) {
		return s.advise(ctx, err, "Check the code, and if it is that of a file which you were shown, ask the newsroom to send the file again")
	} else if errors.Is(err, conversation.ErrUnshown) {
		return s.advise(ctx, err, "List it first, with "+program.Command("replies"))
	}
	return s.advise(ctx, err, "Run the same command again to carry on")
}

func (s *source) saveChosen(into string, codes []string) error {
	for i, code := range codes {
		codes[i] = strings.ToLower(strings.TrimSpace(code))
	}
	replies, err := s.conversation.Download(s.untilLoss, into, codes...)
	s.meter.clear()
	for _, reply := range replies {
		if reply.Path != "" {
			err = errors.Join(err, s.output.reply(reply))
		}
	}
	return err
}

func (s *source) showReplies(options lanternpost.ReceiveOptions) error {
	options.Has, options.Commit = lanternpost.CannotTell, console.SyncOutput
	options.OnWait = func() {
		s.notice("Waiting for a reply. It is safe to stop, and come back with " + program.Command("replies") + ".")
	}
	anyNew := false
	err := s.conversation.Receive(s.untilLoss, options, func(reply lanternpost.Received) error {
		anyNew = anyNew || !reply.Seen || !options.All
		s.meter.clear()
		return s.output.reply(reply)
	})
	if err == nil && !anyNew {
		s.notice("No new replies.")
	}
	return err
}
