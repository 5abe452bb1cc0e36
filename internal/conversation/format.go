package conversation

import (
	"cmp"
	"errors"
	"fmt"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

const version = 8

// document is the file's TOML. A locked one has only Version, Salt, Owner and Sealed,
// which opens to an unlocked document.
type document struct {
	Version     int                `toml:"version"`
	Salt        string             `toml:"salt,omitempty"`
	Owner       string             `toml:"owner,omitempty"`
	Sealed      string             `toml:"sealed,omitempty"`
	Stream      string             `toml:"stream,omitempty"`
	Former      []string           `toml:"former_addresses,omitempty"`
	FormerKeys  []string           `toml:"former_keys,omitempty"`
	Unconfirmed string             `toml:"unconfirmed,omitempty"`
	Cancels     *savedNumbering    `toml:"cancels,omitempty"`
	Warned      *savedNumbering    `toml:"warned,omitempty"`
	Letters     *savedNumbering    `toml:"letters,omitempty"`
	Sealing     *savedSealing      `toml:"sealing,omitempty"`
	Saved       message.LedgerHead `toml:"saved,omitempty"`
	Withheld    withholding        `toml:"withheld,omitempty"`
	Setbacks    *setbacks          `toml:"went_back,omitempty"`
	Left        *savedList         `toml:"left,omitempty"`
	Items       *savedList         `toml:"items,omitempty"`
	Handled     *savedList         `toml:"handled,omitempty"`
	Tries       uint64             `toml:"tries,omitzero"`
	LastRound   lastRound          `toml:"last_round,omitempty"`
	Outbox      []queued           `toml:"outbox,omitempty"`
	Keys        []drawnKey         `toml:"drawn,omitempty"`
	Sends       []earlierSend      `toml:"send,omitempty"`
	Carried     []carried          `toml:"carried,omitempty"`

	Round        uint64            `toml:"round,omitzero"` // of versions 4 to 6, as are the next two
	Unrepeatable bool              `toml:"unrepeatable,omitempty"`
	Cancelled    bool              `toml:"cancelled,omitempty"`
	Shown        string            `toml:"shown,omitempty"`      // version 4's series of replies, which nothing reads
	Unfinished   []earlierPart     `toml:"unfinished,omitempty"` // of versions 2 and 3, which name no command
	Uploads      map[string]string `toml:"uploads,omitempty"`    // version 1's resume keys, by name

	// Up to version 6, these stood in place of the ledger.
	Files      *savedNumbering `toml:"files,omitempty"`
	LatestLoss *savedLoss      `toml:"latest_loss,omitempty"`

	EarlierReplies earlierReplies `toml:"earlier_replies,omitempty"`
	// Up to version 6, replies had numbers. Nothing reads the last two.
	Replies   *savedNumbering  `toml:"replies,omitempty"`
	Claims    *savedNumbering  `toml:"claims,omitempty"`
	Downloads *savedNumbering  `toml:"downloads,omitempty"`
	Spoilt    string           `toml:"spoilt,omitempty"`
	Series    []map[string]any `toml:"series,omitempty"`

	text   string // from which it was read
	ledger ledger // the file that has it
}

func parseDocument(text string) (d document, _ error) {
	err := config.Decode(text, &d)
	d.text = text
	switch {
	case d.Version > version:
		return d, fmt.Errorf("it has version %d, and this program reads up to version %d", d.Version, version)
	case err == nil && d.Version < 1:
		return d, errors.New("not a conversation file")
	}
	return d, err
}

func (d document) conversation() (c Conversation, err error) {
	if c.State, err = message.ParseState(d.Stream); err != nil {
		return c, err
	}
	if !c.State.Signs() {
		c.ownerSecret = ownerSecretIn(d.text)
	}
	if c.earlier = d.Version < 5; c.earlier {
		d.Files = &savedNumbering{Last: c.State.File.Number, Partial: true}
	}
	if err = c.loadReplies(d); err != nil {
		return c, err
	} else if c.left, err = d.Left.load(); err != nil {
		return c, err
	} else if c.cancels, err = d.Cancels.load(); err != nil {
		return c, err
	} else if c.warned, err = d.Warned.load(); err != nil {
		return c, err
	} else if c.letters, err = d.Letters.load(); err != nil {
		return c, err
	} else if c.items, err = d.Items.load(); err != nil {
		return c, err
	} else if err = c.loadSealing(d.Sealing); err != nil {
		return c, err
	}
	c.former, c.formerKeys = d.Former, d.FormerKeys
	files, err := d.Files.load()
	if err != nil {
		return c, err
	}
	c.savedHead, c.withheld, c.setbacks, c.version = d.Saved, d.Withheld, *cmp.Or(d.Setbacks, new(setbacks)), d.Version
	c.savedHead.Files = max(c.savedHead.Files, files.last)
	if err = c.loadSends(d); c.version < 7 { // late, since it notes how many replies have come
		c.carryOnSaved(files, d.LatestLoss, message.UncountedLosses(d.Stream) > 0)
	}
	return c, err
}

func (c *Conversation) encode() ([]byte, error) {
	d := document{Version: version, Stream: c.State.Text(), Former: c.former, FormerKeys: c.formerKeys, Sealing: c.saveSealing()}
	d.Saved, d.Left, d.Letters = c.savedHead, c.left.save(), c.letters.save()
	d.Unconfirmed, d.EarlierReplies = saveConfirmations(c.unconfirmed), c.earlierReplies
	d.Items, d.Handled = c.items.save(), c.handled.save()
	d.Cancels, d.Warned, d.Withheld, d.Setbacks = c.cancels.save(), c.warned.save(), c.withheld, c.setbacks.save()
	c.saveSends(&d)
	unlocked, err := config.Encode(d)
	return c.withOwnerSecret(unlocked), err
}
