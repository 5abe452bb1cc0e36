package sourcecmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lanternpost"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/conversation"
	"lanternpost/internal/rig"
)

var errKeyStays = errors.New("all was saved, but its key is not erased, so the next send will ask about it")

func (c *SendCommand) checkKey() error {
	if c.Key == nil && !console.HasTerminal() {
		return errors.New("without a terminal, send needs --key: draw a random key for each letter, and give the same one if you run the command again")
	}
	return nil
}

// sendUnderDrawnKey stores the key before anything leaves, and erases it once the user has been told that all is saved. It also returns how to carry on.
func (c *SendCommand) sendUnderDrawnKey(s *source, letter lanternpost.Letter) (again string, _ error) {
	request := conversation.KeyRequest{
		Text: letter.Text,
		IsRepeat: func() (bool, error) {
			s.meter.clear()
			return console.AskYesOrNo(s.untilLoss, "An earlier send did not finish. Is this that send again? If so, only what is missing of it will be delivered.")
		},
		OnDropped: func(key string) error {
			_, err := fmt.Fprintf(os.Stderr, "To finish the earlier send later, run it again with --key %s\n", key)
			return err
		},
	}
	if len(letter.Text) == 0 {
		request.Text = nil
	}
	for _, file := range letter.Files {
		request.Names = append(request.Names, filepath.Base(file.Path))
	}
	key, err := rig.DrawKey(s.untilLoss, s.conversation, request)
	if err != nil {
		return sendAgain, err
	}
	defer key.Release()
	letter.Key = key.Key
	if err := c.deliver(s, letter); (errors.Is(err, lanternpost.ErrRefused) && key.IsNew || errors.Is(err, conversation.ErrNoReaderLeft)) && key.Erase() == nil {
		return sendAgain, err
	} else if err != nil {
		return sendAgainAndSaySo, err
	} else if err := key.Erase(); err != nil {
		return "", fmt.Errorf("%w: %w", errKeyStays, err)
	}
	return "", nil
}
