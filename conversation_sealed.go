package lanternpost

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/conversation"
	"lanternpost/internal/seal"
)

// MaxSealedText is the most bytes in a text of a sealed conversation.
const MaxSealedText = seal.MaxText

var (
	// ErrOtherReporters means that an invitation's reporters or their keys are not those of the conversation.
	ErrOtherReporters = errors.New("the invitation has other reporters, or other keys for them or their newsroom, than the conversation")
	// ErrNoReporter means that a letter is for someone whose key the conversation lacks, so nothing was sent.
	ErrNoReporter = seal.ErrNoReporter
)

// Reporters returns the names of those for whom letters are sealed. It is empty if the inbox's operator can read them.
func (c *Conversation) Reporters() ([]string, error) {
	file := c.hold()
	err := file.Reload()
	return file.Reporters.Names(), err
}

func (cfg *ConversationConfig) reporters() seal.Cards {
	if cfg.Invitation == nil || len(cfg.Invitation.inner.Reporters) == 0 {
		return nil
	}
	return cfg.Invitation.inner.Reporters
}

func (cfg *ConversationConfig) masthead() seal.Masthead {
	if cfg.reporters() == nil {
		return seal.Masthead{}
	}
	return cfg.Invitation.inner.Masthead()
}

// checkReporters reports whether the file is to take the invitation's. A conversation is sealed from its start to its end, or not at all.
func (cfg *ConversationConfig) checkReporters(file *conversation.File) (changed bool, _ error) {
	switch invited, stamp := cfg.reporters(), cfg.masthead().Stamp; {
	case cfg.Invitation == nil || stamp.SharesKey(file.Newsroom.Stamp) || stamp.IsZero() && slices.Equal(invited, file.Reporters):
		return false, nil
	case file.Reporters == nil:
		return false, fmt.Errorf("%s was begun without sealing: start a new conversation for this invitation", cfg.Path)
	case invited == nil:
		return false, fmt.Errorf("%s is sealed, and this invitation names no reporters", cfg.Path)
	case !cfg.NewReporters && file.HasDropped(invited):
		return false, fmt.Errorf("%w%.0w", conversation.ErrFormerReporters, ErrOtherReporters)
	case !cfg.NewReporters:
		return false, ErrOtherReporters
	}
	return true, nil
}

// sealerOf returns nil if the letter is to go unsealed.
func (s source) sealerOf(letter Letter) (*seal.Source, error) {
	sealer, err := s.file.SealerFor(letter.For)
	if sealer != nil && len(letter.Text) > MaxSealedText {
		return nil, fmt.Errorf("a sealed text has at most %d bytes: attach it as a file%.0w", MaxSealedText, ErrTooLarge)
	}
	return sealer, err
}
