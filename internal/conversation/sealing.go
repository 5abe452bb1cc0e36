package conversation

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"lanternpost/internal/seal"
)

// savedSealing is in the file of a sealed conversation. A release that cannot seal refuses that file.
type savedSealing struct {
	ReplyKey  string     `toml:"reply_key"`
	Reporters seal.Cards `toml:"reporters"`
	Former    seal.Cards `toml:"former_reporters,omitempty"`
	Newsroom  *Newsroom  `toml:"newsroom,omitempty"`
	Naming    *naming    `toml:"naming,omitempty"` // which a release that named letters by their readers lacks

	// Versions 5 and 6 kept these prints of the replies that they had shown.
	Signed *savedNumbering `toml:"signed,omitempty"`
	Opened *savedNumbering `toml:"opened,omitempty"`
}

func (c *Conversation) loadSealing(saved *savedSealing) (err error) {
	if saved == nil {
		return nil
	} else if c.replyKey, err = seal.ParseReplyKey(saved.ReplyKey); err != nil || len(saved.Reporters) == 0 {
		return errors.New("its keys for sealing are damaged")
	}
	c.Reporters, c.formerReporters, c.Newsroom = saved.Reporters, saved.Former, *cmp.Or(saved.Newsroom, new(Newsroom))
	if c.naming = *cmp.Or(saved.Naming, new(naming)); saved.Naming == nil {
		if c.followFounders(); c.formerReporters != nil {
			c.naming.Generation = unknownGeneration
		}
		c.NoteEarlierNames(c.Newsroom.Changed)
	}
	return nil
}

func (c *Conversation) saveSealing() *savedSealing {
	if c.Reporters == nil {
		return nil
	}
	saved := &savedSealing{ReplyKey: c.replyKey.Export(), Reporters: c.Reporters, Former: c.formerReporters, Naming: &c.naming}
	if !c.Newsroom.Stamp.IsZero() {
		saved.Newsroom = &c.Newsroom
	}
	return saved
}

// Sealer returns the conversation's keys, or nil if it is not sealed.
func (c *Conversation) Sealer() *seal.Source {
	if c.Reporters == nil {
		return nil
	}
	return &seal.Source{Secret: c.State.Secret, ReplyKey: c.replyKey, Reporters: c.Reporters}
}

// SealerFor returns what seals a letter for one reporter, or for "" for all. That is nil if the conversation has none.
func (c *Conversation) SealerFor(reporter string) (*seal.Source, error) {
	sealer := c.Sealer()
	if reporter == "" {
		return sealer, nil
	}
	name, err := seal.Find(reporter, c.Reporters.Names())
	if err != nil {
		return nil, err
	}
	sealer.For, sealer.Reporters = name, seal.Cards{c.Reporters[slices.Index(c.Reporters.Names(), name)]}
	return sealer, nil
}

// Sent returns the name, the content and the size that the inbox gets.
func (a Attachment) Sent() (string, io.ReaderAt, int64) {
	if a.Envelope == nil {
		return a.Name, a.Data, a.Size
	}
	return seal.FileName, a.Envelope, a.Envelope.Size()
}
