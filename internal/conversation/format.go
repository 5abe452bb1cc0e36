package conversation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

const version = 7

// document is the file's TOML. A locked one has only Version, Salt, Owner and Sealed,
// which opens to an unlocked document.
type document struct {
	Version      int             `toml:"version"`
	Salt         string          `toml:"salt,omitempty"`
	Owner        string          `toml:"owner,omitempty"`
	Sealed       string          `toml:"sealed,omitempty"`
	Stream       string          `toml:"stream,omitempty"`
	Former       []string        `toml:"former_addresses,omitempty"`
	FormerKeys   []string        `toml:"former_keys,omitempty"`
	Round        uint64          `toml:"round,omitzero"`
	Unrepeatable bool            `toml:"unrepeatable,omitempty"`
	Cancelled    bool            `toml:"cancelled,omitempty"`
	Files        *savedNumbering `toml:"files,omitempty"`
	Unconfirmed  string          `toml:"unconfirmed,omitempty"`
	LatestLoss   *savedLoss      `toml:"latest_loss,omitempty"`
	Cancels      *savedNumbering `toml:"cancels,omitempty"`
	Letters      *savedNumbering `toml:"letters,omitempty"`
	Sealing      *savedSealing   `toml:"sealing,omitempty"`
	Items        *savedList      `toml:"items,omitempty"`
	Handled      *savedList      `toml:"handled,omitempty"`
	Sends        []savedRecord   `toml:"send,omitempty"`

	Shown      string            `toml:"shown,omitempty"`      // version 4's series of replies, which nothing reads
	Unfinished []savedPart       `toml:"unfinished,omitempty"` // of versions 2 and 3, which name no command
	Uploads    map[string]string `toml:"uploads,omitempty"`    // version 1's resume keys, by name

	EarlierReplies earlierReplies `toml:"earlier_replies,omitempty"`
	// Up to version 6, replies had numbers. Nothing reads the last two.
	Replies   *savedNumbering  `toml:"replies,omitempty"`
	Claims    *savedNumbering  `toml:"claims,omitempty"`
	Downloads *savedNumbering  `toml:"downloads,omitempty"`
	Spoilt    string           `toml:"spoilt,omitempty"`
	Series    []map[string]any `toml:"series,omitempty"`

	text   string        // from which it was read
	ledger config.Ledger // the file that has it
}

type savedRecord struct {
	ID        string      `toml:"id"`
	Command   string      `toml:"command,omitempty"`
	Anywhere  string      `toml:"anywhere,omitempty"`
	Round     uint64      `toml:"round,omitzero"`
	Readers   string      `toml:"readers,omitempty"`
	Losses    uint32      `toml:"losses,omitzero"`
	MayDouble bool        `toml:"may_double,omitempty"`
	Letter    string      `toml:"letter,omitempty"`
	CopyKey   string      `toml:"copy_key,omitempty"`
	Parts     []savedPart `toml:"part"`
}

type savedPart struct {
	Name      string `toml:"name"`
	Base      string `toml:"base,omitempty"`
	Identity  string `toml:"identity,omitempty"`
	Content   string `toml:"content,omitempty"`
	After     string `toml:"after,omitempty"`
	Keyed     bool   `toml:"keyed,omitempty"`
	Lost      bool   `toml:"lost,omitempty"`
	Doubted   bool   `toml:"doubted,omitempty"`
	Salt      string `toml:"salt,omitempty"`
	ResumeKey string `toml:"resume_key,omitempty"`
	Saved     bool   `toml:"saved,omitempty"`
	Number    uint64 `toml:"number,omitzero"`
	Inherited bool   `toml:"inherited,omitempty"`
}

var errDamagedRecord = errors.New("its record of an unfinished send is damaged")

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
	} else if c.files, err = d.Files.load(); err != nil {
		return c, err
	} else if c.cancels, err = d.Cancels.load(); err != nil {
		return c, err
	} else if c.letters, err = d.Letters.load(); err != nil {
		return c, err
	} else if c.items, err = d.Items.load(); err != nil {
		return c, err
	} else if err = c.loadSealing(d.Sealing); err != nil {
		return c, err
	}
	c.former, c.formerKeys, c.round, c.unrepeatable, c.cancelled = d.Former, d.FormerKeys, d.Round, d.Unrepeatable, d.Cancelled
	c.latestLoss, c.version = d.LatestLoss, d.Version
	earlier := savedRecord{ID: "EARLIER"}
	for _, name := range slices.Sorted(maps.Keys(d.Uploads)) {
		earlier.Parts = append(earlier.Parts, savedPart{Name: name, ResumeKey: d.Uploads[name]})
	}
	if len(d.Uploads) > 0 {
		earlier.Parts = append(earlier.Parts, savedPart{Name: anyText, After: hex.EncodeToString(message.Encode(nil, c.State.Saved))})
	}
	earlier.Parts = append(earlier.Parts, d.Unfinished...)
	for _, saved := range append([]savedRecord{earlier}, d.Sends...) {
		r, err := saved.load()
		if err != nil {
			return c, err
		}
		c.sends = append(c.sends, r)
	}
	c.prune()
	return c, nil
}

func (c *Conversation) encode() ([]byte, error) {
	d := document{Version: version, Stream: c.State.Text(), Former: c.former, FormerKeys: c.formerKeys, Round: c.round, Unrepeatable: c.unrepeatable, Cancelled: c.cancelled && !c.Answered(), Sealing: c.saveSealing()}
	d.Files, d.Letters = c.files.save(), c.letters.save()
	d.Unconfirmed, d.EarlierReplies = saveConfirmations(c.unconfirmed), c.earlierReplies
	d.Items, d.Handled = c.items.save(), c.handled.save()
	d.Cancels, d.LatestLoss = c.cancels.save(), c.latestLoss
	for _, r := range c.sends {
		d.Sends = append(d.Sends, r.save())
	}
	unlocked, err := config.Encode(d)
	return c.withOwnerSecret(unlocked), err
}

func (saved savedRecord) load() (r record, err error) {
	if saved.ID == "" || strings.ContainsAny(saved.ID, `./\`) { // it becomes part of a file's name
		return r, errDamagedRecord
	}
	r = record{ID: saved.ID, Command: saved.Command, Anywhere: saved.Anywhere, Round: saved.Round, Losses: saved.Losses, Readers: saved.Readers, MayDouble: saved.MayDouble, Letter: saved.Letter, CopyKey: saved.CopyKey}
	for _, s := range saved.Parts {
		p := part{Name: s.Name, Base: s.Base, Identity: s.Identity, Content: s.Content, Keyed: s.Keyed, Lost: s.Lost, Doubted: s.Doubted, ResumeKey: s.ResumeKey, Saved: s.Saved, Number: s.Number, Inherited: s.Inherited}
		if p.isText() {
			raw, hexErr := hex.DecodeString(s.After)
			if p.After, _, err = message.Decode[message.Position](raw); hexErr != nil || err != nil {
				return r, errDamagedRecord
			}
			salt, err := hex.DecodeString(s.Salt)
			if copy(p.Salt[:], salt); err != nil {
				return r, errDamagedRecord
			}
		}
		r.Parts = append(r.Parts, p)
	}
	return r, nil
}

func (r record) save() savedRecord {
	saved := savedRecord{ID: r.ID, Command: r.Command, Anywhere: r.Anywhere, Round: r.Round, Losses: r.Losses, Readers: r.Readers, MayDouble: r.MayDouble, Letter: r.Letter, CopyKey: r.CopyKey}
	for _, p := range r.Parts {
		s := savedPart{Name: p.Name, Base: p.Base, Identity: p.Identity, Content: p.Content, Keyed: p.Keyed, Lost: p.Lost, Doubted: p.Doubted, ResumeKey: p.ResumeKey, Saved: p.Saved, Number: p.Number, Inherited: p.Inherited}
		if p.isText() {
			s.After = hex.EncodeToString(message.Encode(nil, p.After))
		}
		if p.Salt != (message.Salt{}) {
			s.Salt = hex.EncodeToString(p.Salt[:])
		}
		saved.Parts = append(saved.Parts, s)
	}
	return saved
}
