package conversation

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
)

// Earlier releases recorded where and how each part of an unfinished send had left. The inbox need not know those parts by their present names.
// So the letter that repeats such a send takes its parts over, and looks for them at the inbox before it sends anything.

// anyText names the text, if there was one, that the first release sent last. It recorded nothing of that.
const anyText = "any text"

// userSaidNo stands in a record's Stopped once its user has said that a letter is not that send.
const userSaidNo = "no"

var errDamagedRecord = errors.New("its record of an unfinished send is damaged")

// earlierSend is such a record. Its ID is also its key, if it had none.
type earlierSend struct {
	ID string `toml:"id"`
	// Command is a digest of the text and the paths. Versions before 4 have none.
	Command string `toml:"command,omitempty"`
	// Readers is a digest of that and of the keys for which it has sealed, from version 6.
	Readers string `toml:"readers,omitempty"`
	// Heard is the lastRound's, or zero. Until heard gives another, the same command is its repeat, as those releases promised.
	Heard uint64 `toml:"heard,omitzero"`
	// Stopped is the digest of the key whose letter was stopped for being like it. Any other key is then the caller's word that its letter is new.
	Stopped string        `toml:"stopped,omitempty"`
	Parts   []earlierPart `toml:"part"`

	// These are only read.
	Round     uint64 `toml:"round,omitzero"`
	Letter    string `toml:"letter,omitempty"`
	CopyKey   string `toml:"copy_key,omitempty"`
	Anywhere  string `toml:"anywhere,omitempty"`
	Losses    uint32 `toml:"losses,omitzero"`
	MayDouble bool   `toml:"may_double,omitempty"`
}

// lastRound is the count by which those releases knew that a reply had come since a send began, with what heard gave at the conversion.
type lastRound struct {
	Number uint64 `toml:"number"`
	Heard  uint64 `toml:"heard"`
}

// earlierPart is a text, with its place, or a file, with its resume key.
type earlierPart struct {
	Name      string `toml:"name"`              // a digest of the text, or of the file's path
	Base      string `toml:"base,omitempty"`    // a digest of that path's last element
	Content   string `toml:"content,omitempty"` // a text's digestOfPrint, from version 6
	After     string `toml:"after,omitempty"`
	Keyed     bool   `toml:"keyed,omitempty"` // the text had a name, and no Salt
	Salt      string `toml:"salt,omitempty"`
	ResumeKey string `toml:"resume_key,omitempty"`
	Saved     bool   `toml:"saved,omitempty"`
	Number    uint64 `toml:"number,omitzero"`

	// These are only read.
	Identity  string `toml:"identity,omitempty"`
	Lost      bool   `toml:"lost,omitempty"`
	Doubted   bool   `toml:"doubted,omitempty"`
	Inherited bool   `toml:"inherited,omitempty"`
}

func (p earlierPart) isText() bool { return p.ResumeKey == "" }

func (p earlierPart) place() (after message.Position, salt message.Salt, _ error) {
	raw, afterErr := hex.DecodeString(p.After)
	after, _, err := message.Decode[message.Position](raw)
	raw, saltErr := hex.DecodeString(p.Salt)
	if copy(salt[:], raw); cmp.Or(afterErr, err, saltErr) != nil {
		return after, salt, errDamagedRecord
	}
	return after, salt, nil
}

func (r earlierSend) check() error {
	if !isWord(r.ID) {
		return errDamagedRecord
	}
	for _, p := range r.Parts {
		if _, _, err := p.place(); err != nil && p.isText() {
			return err
		}
	}
	return nil
}

// isWord reports whether an ID can be part of a file's name.
func isWord(id string) bool { return id != "" && !strings.ContainsAny(id, `./\`) }

// isGuess reports whether nothing shows that there was such a send.
func (r earlierSend) isGuess() bool { return len(r.Parts) == 1 && r.Parts[0].Name == anyText }

// heard grows with every reply, to which the same words may be the answer.
func (c *Conversation) heard() uint64 { return 1 + c.State.Taken.Number + uint64(c.handled.Len()) }

// loadSends takes the outbox and the unfinished sends from a file of any version.
func (c *Conversation) loadSends(d document) error {
	c.outbox, c.keys, c.carried, c.tries = d.Outbox, d.Keys, d.Carried, d.Tries
	if c.round = d.LastRound; d.Version < 7 {
		c.round = lastRound{d.Round, c.heard()}
	}
	if d.Cancelled || d.Unrepeatable {
		c.tries++
	}
	nameless := earlierSend{ID: c.digest("earlier send"), Round: d.Round, Parts: d.Unfinished}
	for _, name := range slices.Sorted(maps.Keys(d.Uploads)) {
		nameless.Parts = append(nameless.Parts, earlierPart{Name: name, ResumeKey: d.Uploads[name]})
	}
	if d.Version == 1 {
		nameless.Parts = append(nameless.Parts, earlierPart{Name: anyText, After: hex.EncodeToString(message.Encode(nil, c.State.Saved))})
	}
	for _, r := range append([]earlierSend{nameless}, d.Sends...) {
		switch err := r.check(); {
		case err != nil:
			return err
		case r.Letter != "":
			c.outbox = append(c.outbox, c.convertQueued(r))
		case d.Version < 7:
			c.convertSend(r)
		case len(r.Parts) > 0:
			c.earlierSends = append(c.earlierSends, r)
		}
	}
	if slices.ContainsFunc(c.outbox, func(q queued) bool { return !isWord(q.ID) }) {
		return errDamagedRecord
	}
	return nil
}

func (c *Conversation) saveSends(d *document) {
	d.Outbox, d.Keys, d.Sends, d.Carried = c.outbox, c.keys, c.earlierSends, c.carried
	if !c.Answered() {
		d.Tries = c.tries
	}
	if c.round.Heard == c.heard() { // a note may yet be found
		d.LastRound = c.round
	}
}

func (c *Conversation) convertSend(r earlierSend) {
	if len(r.Parts) == 0 {
		return
	}
	c.tries++
	converted := earlierSend{ID: r.ID, Command: r.Command, Readers: r.Readers, Parts: r.Parts}
	if !r.isGuess() {
		if c.keys = append(c.keys, drawnKey{Key: r.ID}); r.Round == c.round.Number {
			converted.Heard = c.round.Heard
		}
	}
	c.earlierSends = append(c.earlierSends, converted)
}

// convertQueued needs nothing of the files but their numbers, since their resume keys follow from the copy.
func (c *Conversation) convertQueued(r earlierSend) queued {
	q := queued{ID: r.ID, Letter: r.Letter, CopyKey: r.CopyKey, Earlier: true}
	var unnumbered []earlierPart // version 5 stored none
	for _, p := range r.Parts {
		switch {
		case p.isText():
			q.Places, q.Text = append(q.Places, p), max(q.Text, p.Number)
		case p.Number != 0:
			q.Files = append(q.Files, p.Number)
		case p.Saved:
			unnumbered = append(unnumbered, p)
		}
	}
	last := c.FilesSaved()
	if count := uint64(len(unnumbered)); count == last {
		for number := range count {
			q.Files = append(q.Files, number+1)
		}
	} else if slices.ContainsFunc(unnumbered, func(p earlierPart) bool { return c.State.IsLastFile(p.ResumeKey) }) {
		q.Files = append(q.Files, last)
	}
	if len(q.Files) < len(unnumbered) {
		q.FilesAmong = last
	}
	return q
}

// recoverNotes converts the records that versions 3 to 6 moved to notes as their commands ended.
func (f *File) recoverNotes() error {
	notes, _, err := f.notes()
	for _, note := range notes {
		if died, lockErr := f.hasDied(note.Name); died && err == nil {
			err = f.recoverNote(note)
		} else {
			err = cmp.Or(err, lockErr)
		}
	}
	return err
}

func (f *File) recoverNote(note config.Note) error {
	err := f.Try(func(c *Conversation) error {
		sealed, err := note.Read()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		r := earlierSend{ID: note.Name, Round: c.round.Number}
		text := c.unsealNote(note.Name, sealed) // what does not open does not parse
		if json.Unmarshal(text, &r.Parts) != nil && json.Unmarshal(text, &r) != nil || r.check() != nil {
			c.tries++
		} else if !slices.ContainsFunc(c.earlierSends, func(other earlierSend) bool { return other.ID == r.ID }) {
			c.convertSend(r)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(note.Blank(), note.Remove())
}

// unsealNote opens one with a salt before it, or without.
func (c *Conversation) unsealNote(name string, sealed []byte) []byte {
	for _, salted := range []int{min(len(crypt.Secret{}), len(sealed)), 0} {
		key := crypt.NewKey(crypt.Secret(c.State.Secret).Derive("lanternpost note " + name + string(sealed[:salted])))
		if text, ok := key.Open(0, slices.Clone(sealed[salted:]), nil); ok {
			return text
		}
	}
	return nil
}

// earlierSendHas reports whether the record with that ID has that text.
func (c *Conversation) earlierSendHas(id string, text []byte) bool {
	return slices.ContainsFunc(c.earlierSends, func(r earlierSend) bool {
		return r.ID == id && r.has(c.digest("\x00"+string(text)))
	})
}

func (r earlierSend) has(name string) bool {
	return slices.ContainsFunc(r.Parts, func(p earlierPart) bool { return p.Name == name })
}

// adoptEarlier takes over the parts that an earlier release has left of the same letter.
func (s *Sending) adoptEarlier() error {
	f := s.file
	err := f.recoverNotes()
	if err == nil && len(f.earlierSends) > 0 {
		err = f.Try(func(c *Conversation) (err error) {
			for i := 0; i < len(c.earlierSends) && err == nil; i++ {
				err = s.adopt(c, &c.earlierSends[i])
			}
			c.earlierSends = slices.DeleteFunc(c.earlierSends, func(r earlierSend) bool { return len(r.Parts) == 0 })
			return err
		})
	}
	s.earlierText = f.carriedAs(s.carriedText())
	adopted := s.earlierText.Name != ""
	for i, file := range s.Files {
		s.Files[i].earlier = f.carriedAs(s.carriedFile(file))
		adopted = adopted || s.Files[i].earlier.Name != ""
	}
	if err != nil || adopted {
		return err
	}
	return s.stopIfLike(s.isLike)
}

// isLike reports whether the letter has a record's text or, if neither has a text, may have one of its files.
func (s *Sending) isLike(r earlierSend) bool {
	c := &s.file.Conversation
	if c.digestOfKey(r.ID) == s.key {
		return false
	} else if s.Text != nil && !r.has(anyText) {
		return r.has(c.digest("\x00" + string(s.Words)))
	}
	hasText := slices.ContainsFunc(r.Parts, func(p earlierPart) bool { return p.isText() && p.Name != anyText })
	return (!hasText || r.Command == "") && slices.ContainsFunc(r.Parts, func(p earlierPart) bool {
		return !p.isText() && slices.ContainsFunc(s.Files, func(file Attachment) bool { return p.Base == "" || p.Base == c.baseDigest(file.Path) })
	})
}

// stopIfLike returns ErrEarlierSend to the first letter that is like a record, and to its every repeat.
func (s *Sending) stopIfLike(isLike func(earlierSend) bool) error {
	stops := func(r earlierSend) bool { return (r.Stopped == "" || r.Stopped == s.key) && isLike(r) }
	if !slices.ContainsFunc(s.file.earlierSends, stops) {
		return nil
	}
	var stopped error
	err := s.file.Update(func(c *Conversation) {
		for i, r := range c.earlierSends {
			if stops(r) {
				c.earlierSends[i].Stopped, c.earlierSends[i].Heard = s.key, 0
				stopped = fmt.Errorf("%w. To finish that send, give its files their old paths, and use the key %s. To deliver this as new, use a new key", ErrEarlierSend, r.ID)
			}
		}
	})
	return cmp.Or(err, stopped)
}

// repeats reports whether the letter is what a record's command, which had no key, would send.
func (s *Sending) repeats(c *Conversation, r earlierSend) bool {
	if c.digestOfKey(r.ID) == s.key {
		return true
	} else if r.Heard != c.heard() {
		return false
	}
	var names []string
	if s.Text != nil {
		names = append(names, c.digest("\x00"+string(s.Words)))
	}
	for _, file := range s.Files {
		names = append(names, c.digest(file.Path))
	}
	if r.Command == "" {
		mayHaveMoved := s.Files != nil && slices.ContainsFunc(r.Parts, func(p earlierPart) bool { return !p.isText() }) &&
			!slices.ContainsFunc(names[len(names)-len(s.Files):], r.has)
		return slices.ContainsFunc(names, r.has) && !mayHaveMoved
	}
	command := "\x01" + strings.Join(slices.Sorted(slices.Values(names)), "")
	if s.For != "" {
		command += c.digest("\x0f" + s.For)
	}
	return r.Command == c.digest(command)
}

func (s *Sending) adopt(c *Conversation, r *earlierSend) error {
	key, repeats := s.key, s.repeats(c, *r) // as the record's command had it
	if repeats {
		key = ""
	}
	take := func(wanted func(earlierPart) bool) (p earlierPart, found bool) {
		at := slices.IndexFunc(r.Parts, wanted)
		if at >= 0 {
			p = r.Parts[at]
			r.Parts = slices.Delete(r.Parts, at, at+1)
		}
		return p, at >= 0
	}
	readers, sealingKey := fmt.Sprint(s.readers), cmp.Or(key, r.ID)
	envelope := func(what string) string {
		return envelopePrefix + r.ID + "-" + c.digestUnder(key, "\x0e"+readers+what)
	}
	textName := c.digestUnder(key, "\x00"+string(s.Words))
	if p, found := take(func(p earlierPart) bool {
		return s.Text != nil && (p.Name == textName || repeats && p.Name == anyText)
	}); found {
		body := s.Words
		if s.readers != nil {
			var err error
			if body, err = s.readEnvelope(envelope(textName)); errors.Is(err, fs.ErrNotExist) { // so it was saved, or sealed for others
				body = nil
			} else if err != nil {
				return err
			}
		}
		if body != nil || p.Content != "" && r.sealedFor(c, s) {
			text := c.carryText(sealingKey, body, p)
			text.Name = s.carriedText()
			c.carried = append(c.carried, text)
		}
	}
	unmatched := slices.Clone(s.Files)
	for _, byPath := range []bool{true, false} { // its folder may have moved
		unmatched = slices.DeleteFunc(unmatched, func(file Attachment) bool {
			name, base := c.digestUnder(key, file.Path), c.baseDigest(file.Path)
			p, found := take(func(p earlierPart) bool {
				return !p.isText() && (p.Name == name || !byPath && (repeats || s.readers != nil && p.Content == c.digestUnder(key, "\x11"+file.Content)) && p.Base == base)
			})
			if found && p.ResumeKey != file.resumeKey {
				upload := carried{Name: s.carriedFile(file), ResumeKey: p.ResumeKey}
				if s.readers != nil {
					upload.Envelope = envelope(r.ID + c.fileLabel(sealingKey, file.Name, file.twinsBefore, 0).Tag + file.Content + file.Name)
				}
				c.carried = append(c.carried, upload)
			}
			return found
		})
	}
	if repeats && r.Command == "" {
		take(func(p earlierPart) bool { return p.Name == anyText })
	}
	if len(r.Parts) == 0 && c.digestOfKey(r.ID) != s.key {
		c.dropKey(r.ID)
	}
	return nil
}

// sealedFor reports whether a record of version 6 was last sealed for the letter's readers.
func (r earlierSend) sealedFor(c *Conversation, s *Sending) bool {
	return r.Readers == c.digest(fmt.Sprint("\x10", r.Command, s.readers))
}

func (s *Sending) readEnvelope(name string) ([]byte, error) {
	kept, err := s.file.storage.open(config.Note{Name: name, Beside: s.file.path})
	if err != nil {
		return nil, err
	}
	var envelope bytes.Buffer
	inner, err := decrypt(kept, s.file.replyKey)
	if err == nil {
		_, err = io.Copy(&envelope, inner)
	}
	if err != nil && !errors.As(err, new(*fs.PathError)) { // it is damaged, which is as good as missing
		return nil, fs.ErrNotExist
	}
	return envelope.Bytes(), err
}
