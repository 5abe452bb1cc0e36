package conversation

import (
	"errors"
	"io"
	"slices"

	"filippo.io/age"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// savedSealing is in the file of a sealed conversation. A release that cannot seal refuses that file.
type savedSealing struct {
	ReplyKey  string          `toml:"reply_key"`
	Reporters seal.Cards      `toml:"reporters"`
	Signed    *savedNumbering `toml:"signed,omitempty"`
}

func (c *Conversation) loadSealing(saved *savedSealing) (err error) {
	if saved == nil {
		return nil
	} else if c.replyKey, err = age.ParseX25519Identity(saved.ReplyKey); err != nil || len(saved.Reporters) == 0 {
		return errors.New("its keys for sealing are damaged")
	}
	c.Reporters = saved.Reporters
	c.signed, err = saved.Signed.load()
	return err
}

func (c *Conversation) saveSealing() *savedSealing {
	if c.Reporters == nil {
		return nil
	}
	return &savedSealing{c.replyKey.String(), c.Reporters, c.signed.save()}
}

// Sealer returns what opens the conversation's replies, or nil if it is not sealed.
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

// NoteSigned records the number under which a reporter's reply was shown.
func (c *Conversation) NoteSigned(reply Numbered) { c.signed.add(reply, maxReplies) }

// SignedAs returns that number.
func (c *Conversation) SignedAs(reply message.Print) (_ uint64, shown bool) {
	return c.signed.numberOf(reply)
}

// Sent returns the name, the content and the size that the inbox gets.
func (a Attachment) Sent() (string, io.ReaderAt, int64) {
	if a.Envelope == nil {
		return a.Name, a.Data, a.Size
	}
	return seal.FileName, a.Envelope, a.Envelope.Size()
}
