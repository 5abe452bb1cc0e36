package conversation

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// earlierTexts is how many of a stream's last texts the inbox of an earlier release remembered.
const earlierTexts = 1024

// ErrEarlierSend holds for every try of a letter under one key. Only another key, which is its caller's word, sends it.
var ErrEarlierSend = errors.New("this may repeat a send that an earlier release left unfinished")

var errEarlierText = fmt.Errorf("%w, and the inbox no longer knows whether its text arrived. To deliver it as new, give it a new key", ErrEarlierSend)

// carried is how an earlier release has sent a part. It stays for good, since the letter may be repeated at any time.
// Without the letter's key it confirms no guess at the part.
type carried struct {
	Name string `toml:"name"`
	// Prints has digests of those under which the inbox may list it. Place is a text's number, if it has arrived.
	Prints []string `toml:"prints,omitempty"`
	Place  uint64   `toml:"place,omitzero"`
	// Until a file has had its receipt, it goes under ResumeKey, and if it is sealed, as the note that Envelope names.
	ResumeKey string `toml:"resume_key,omitempty"`
	Envelope  string `toml:"envelope,omitempty"`
}

func (s *Sending) carriedText() string { return s.digest("\x13" + string(s.carriedTextName[:])) }

func (s *Sending) carriedFile(file Attachment) string {
	return s.digest("\x14" + cmp.Or(file.sealedName, file.resumeKey))
}

// carriedAs joins what several records had of one part.
func (c *Conversation) carriedAs(name string) (found carried) {
	for _, part := range c.carried {
		if part.Name == name {
			part.Prints, part.Place = slices.Concat(found.Prints, part.Prints), max(found.Place, part.Place)
			found = part
		}
	}
	return found
}

func (c *Conversation) digestOfPrint(p message.Print) string { return c.digest("\x12" + string(p[:])) }

// carryText works out what the inbox has in each of a text's places, if the text has arrived there. body is nil if it is gone.
func (c *Conversation) carryText(key string, body []byte, places ...earlierPart) (text carried) {
	for _, p := range places {
		after, salt, _ := p.place() // it has been checked
		if text.Place = max(text.Place, after.Number+1); p.Content != "" {
			text.Prints = append(text.Prints, p.Content)
		}
		if p.Keyed {
			salt = c.State.Secret.NameOf(key, body)
		}
		if made := c.digestOfPrint(message.MessageItem(salt.Chain(c.State.Secret).Next(after, body)).Print); body != nil && made != p.Content {
			text.Prints = append(text.Prints, made)
		}
	}
	return text
}

// settleCarried follows a file's receipt.
func (c *Conversation) settleCarried(name string, saved message.Print) {
	for i, part := range c.carried {
		if part.Name == name && part.ResumeKey != "" {
			c.carried[i] = carried{Name: name, Prints: []string{c.digestOfPrint(saved)}}
		}
	}
}

func listOf(ctx context.Context, l SendLine, letters ...*Sending) (list message.List, _ error) {
	err := l.WhilePermitted(ctx, letters, func(ctx context.Context) (err error) {
		list, err = l.Stream().ListWithPlaces(ctx)
		return err
	})
	return list, err
}

// findText returns a zero entry if the list lacks the text.
func (c *Conversation) findText(list message.List, text carried) (found message.Entry, forgotten bool) {
	texts, remembered := slices.DeleteFunc(slices.Clone(list.Entries), func(e message.Entry) bool { return e.Kind != message.ItemMessage }), false
	for _, entry := range texts {
		if entry.Was == (message.Print{}) {
			continue
		}
		forgotten, remembered = forgotten || entry.Number >= text.Place+earlierTexts, remembered || entry.Number == text.Place
		if slices.Contains(text.Prints, c.digestOfPrint(entry.Was)) {
			found = entry
		}
	}
	if at := slices.IndexFunc(texts, func(e message.Entry) bool { return e.Number == found.Number && e.Print != message.Print{} }); at >= 0 {
		found = texts[at] // as every other list has it
	}
	return found, forgotten && !remembered && found.Number == 0
}

// findEarlierText returns the receipt of a letter's text, if an earlier release has delivered that.
func (c *Courier) findEarlierText(ctx context.Context, letter *Sending) ([]textReceipt, error) {
	if letter.earlierText.Prints == nil {
		return nil, nil
	}
	l, err := c.ConnectFor(ctx, letter)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	list, err := listOf(ctx, l, letter)
	if err != nil {
		return nil, err
	}
	switch entry, forgotten := c.File.findText(list, letter.earlierText); {
	case forgotten:
		return nil, errEarlierText
	case entry.Number != 0:
		saved := []textReceipt{{entry: entry, place: entry.Number, isEarlier: true}}
		if err := c.recordTexts(l, []*Sending{letter}, saved); err != nil {
			return nil, err
		}
		return saved, nil
	}
	return nil, nil
}

// findEarlierFiles returns, for each of the letters' files, what the inbox has had of it from an earlier release, or a zero item.
func (c *Courier) findEarlierFiles(ctx context.Context, l SendLine, letters []*Sending, files []enclosed) ([]message.Item, error) {
	had := make([]message.Item, len(files))
	if !slices.ContainsFunc(files, func(file enclosed) bool { return file.earlier.Prints != nil }) {
		return had, nil
	}
	list, err := listOf(ctx, l, letters...)
	listed := map[string]message.Item{}
	for _, entry := range list.Entries {
		if entry.Kind == message.ItemFile {
			listed[c.File.digestOfPrint(entry.Print)] = entry.Item
		}
	}
	for i, file := range files {
		if file.earlier.Prints != nil {
			had[i] = listed[file.earlier.Prints[0]]
		}
	}
	return had, err
}

// The first release recorded nothing before it sent a text. So the inbox's next message may be that of an interrupted command, or of
// one that succeeded with a later copy of the file. If it has the words of the first send since, only the user can tell which.

// firstReleasesText returns the ID of the record that stands for such a text, if the inbox has these words in its place. It drops the guess if that place has none.
func (c *Courier) firstReleasesText(ctx context.Context, text []byte) (id string, _ error) {
	at := slices.IndexFunc(c.File.earlierSends, func(r earlierSend) bool { return r.has(anyText) })
	if at < 0 {
		return "", nil
	}
	r := c.File.earlierSends[at]
	sought := c.File.carryText("", text, r.Parts[slices.IndexFunc(r.Parts, earlierPart.isText)])
	var list message.List
	if err := c.ThroughLosses(ctx, func() error {
		l, err := c.ConnectFor(ctx)
		if err != nil {
			return err
		}
		defer l.Close()
		return l.WhilePermitted(ctx, nil, func(ctx context.Context) (err error) {
			list, err = l.Stream().List(ctx, message.Tally{})
			return err
		})
	}); err != nil {
		return "", err
	} else if entry, _ := c.File.findText(list, sought); entry.Number != 0 {
		return r.ID, nil
	} else if slices.ContainsFunc(list.Entries, func(e message.Entry) bool {
		return e.Kind == message.ItemMessage && e.Number == sought.Place && e.Was != message.Print{}
	}) {
		return "", nil
	}
	return "", c.File.Update(func(c *Conversation) {
		for i, other := range c.earlierSends {
			c.earlierSends[i].Parts = slices.DeleteFunc(other.Parts, func(p earlierPart) bool { return p.Name == anyText })
		}
		c.earlierSends = slices.DeleteFunc(c.earlierSends, func(r earlierSend) bool { return len(r.Parts) == 0 })
	})
}

// offerFirstReleasesText makes it a dead command's, so that the user is asked.
func (c *Courier) offerFirstReleasesText(ctx context.Context, text []byte) error {
	id, err := c.firstReleasesText(ctx, text)
	if id == "" || slices.ContainsFunc(c.File.earlierSends, func(r earlierSend) bool { return r.ID == id && r.Stopped == userSaidNo }) {
		return err
	}
	return c.File.Update(func(c *Conversation) {
		c.dropKey(id)
		c.keys = append(c.keys, drawnKey{Key: id})
	})
}

// passFirstReleasesText precedes a letter that has not taken it over.
func (c *Courier) passFirstReleasesText(ctx context.Context, letter *Sending) error {
	id, err := c.firstReleasesText(ctx, letter.Words)
	if id == "" {
		return err
	}
	return letter.stopIfLike(func(r earlierSend) bool { return r.ID == id })
}

// Unsent is a message or a file of a stream that an app has stored by itself, and for which it has had no receipt.
type Unsent struct {
	Key  string // or empty
	Text []byte
	File *Enclosure // in place of Text
}

// QueueUnsent puts what follows such a stream's state in the outbox. Nothing arrives twice, however often it is called.
func (f *File) QueueUnsent(from message.State, all []Unsent) error {
	after := from.Saved
	for i, unsent := range all {
		if unsent.File != nil {
			if _, err := f.queue(nil, cmp.Or(unsent.Key, f.digest(fmt.Sprint("\x19", from.Saved.Number, i))), nil, []Enclosure{*unsent.File}, queued{ResumeKey: unsent.Key}); err != nil {
				return err
			}
			continue
		}
		var name message.Salt
		if unsent.Key != "" {
			name = from.Secret.NameOf(unsent.Key, unsent.Text)
		}
		end := name.Chain(from.Secret).Next(after, unsent.Text)
		place := earlierPart{After: hex.EncodeToString(message.Encode(nil, after)), Salt: hex.EncodeToString(name[:])}
		if _, err := f.queue(nil, cmp.Or(unsent.Key, f.digest("\x19"+string(end.Hash[:]))), unsent.Text, nil, queued{Places: []earlierPart{place}, Named: unsent.Key != ""}); err != nil {
			return err
		}
		after = end
	}
	return nil
}
