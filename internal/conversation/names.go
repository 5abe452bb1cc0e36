package conversation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// A part's name follows from its letter's key, its content and the reporter whom the letter is For. No change of reporters
// alters it. Earlier releases named a sealed part by all its readers, and gave a
// file whose upload was removed another name. So where one of them may have sent a part, it goes under whichever name the ledger knows.

// naming is what a sealed conversation's names need of its past. It has digests of cards.
type naming struct {
	// Founders have been reporters ever since Generation began, which is empty at first. It ends once none of them is left, and is in no name.
	Founders   []string `toml:"founders"`
	Generation string   `toml:"generation,omitempty"`
	// The parts up to these numbers are from a codename's earlier visits, whose reporters may have been any.
	InheritedTexts uint64 `toml:"inherited_texts,omitzero"`
	InheritedFiles uint64 `toml:"inherited_files,omitzero"`
	// Earlier is nil unless an earlier release may have sealed letters, and then has the last reporters that it knew.
	Earlier []string `toml:"earlier,omitempty"`
	// Changed says that those may have been fewer before.
	Changed bool `toml:"changed,omitempty"`
	// Untried says that a new codename has yet to find out whether its inbox can give prints.
	Untried bool `toml:"untried,omitempty"`
}

func (c *Conversation) digestsOf(cards seal.Cards) (digests []string) {
	for _, card := range cards {
		digests = append(digests, c.digest("\x1b"+card.String()))
	}
	return digests
}

// followFounders follows each change of reporters.
func (c *Conversation) followFounders() {
	n, present := &c.naming, c.digestsOf(c.Reporters)
	isFirst := n.Founders == nil
	if n.Founders = slices.DeleteFunc(slices.Clone(n.Founders), func(card string) bool { return !slices.Contains(present, card) }); len(n.Founders) > 0 {
		return
	} else if n.Founders = present; !isFirst {
		n.Generation = strings.Join(present, "")
	}
}

// NoteEarlierNames says that an earlier release may have sealed letters of the conversation, for the present reporters or, if those have changed, for others.
func (c *Conversation) NoteEarlierNames(changed bool) {
	c.naming.Earlier, c.naming.Changed, c.naming.Untried = c.digestsOf(c.Reporters), changed, false
}

// nameParts gives the text and the files their names.
func (s *Sending) nameParts(readers seal.Cards) {
	s.textName = s.textNameFor(readers)
	for i := range s.Files {
		file := &s.Files[i]
		what := "\x0a" + s.file.baseDigest(file.Path) + file.Content
		if file.twinsBefore > 0 {
			what += fmt.Sprint(file.twinsBefore)
		}
		if file.plainName = s.digest(what); readers != nil {
			file.sealedName = s.identityUnder(*file, fmt.Sprint(readers))
		}
		file.resumeKey = file.plainName
	}
	s.carriedTextName, s.isNamedSealed = s.textName, readers != nil
	if s.isNamedSealed {
		s.useNames(s.ownAudience())
	}
}

func (s *Sending) textNameFor(readers seal.Cards) message.Salt {
	if readers == nil {
		return s.file.State.Secret.NameOf(s.key, s.Text)
	}
	return s.textNameUnder(fmt.Sprint(readers))
}

// An audience is what stands for a sealed letter's readers in its names.

func (s *Sending) textNameUnder(audience string) message.Salt {
	return s.file.State.Secret.SealedNameOf(s.key, audience, s.Words)
}

func (s *Sending) identityUnder(file Attachment, audience string) string {
	return s.digest("\x16" + file.plainName + audience)
}

func (s *Sending) useNames(audience string) {
	s.textName = s.textNameUnder(audience)
	for i, file := range s.Files {
		s.Files[i].identity = s.identityUnder(file, audience)
	}
}

// isNamedByReaders reports whether an earlier release has queued the letter, and may have it on its way under those names.
func (s *Sending) isNamedByReaders() bool { return s.Letter() != "" && !s.queued.Lasting }

// ownAudience is the one that the letter has unless the ledger knows another. A file that an earlier release has used keeps to
// that one's names, since a part may still be on its way under them.
func (s *Sending) ownAudience() string {
	if s.isNamedByReaders() {
		return fmt.Sprint(s.readers)
	} else if s.file.naming.Earlier == nil || s.file.InMemory() {
		return s.lastingAudience()
	}
	readers := s.file.lastEarlierReaders()
	if s.For != "" {
		readers = readers.Named(s.For)
	}
	if len(readers) == 0 {
		return s.lastingAudience()
	}
	return fmt.Sprint(readers)
}

func (s *Sending) lastingAudience() string {
	if s.For != "" {
		return "only for " + s.For
	}
	return "for all"
}

// audiences returns its own, and then the others under which the inbox may have had it.
func (s *Sending) audiences(earlier []seal.Cards) (all []string) {
	add := func(audience string) {
		if !slices.Contains(all, audience) {
			all = append(all, audience)
		}
	}
	add(s.ownAudience())
	add(s.lastingAudience())
	if s.file.naming.Earlier != nil {
		add(fmt.Sprint(s.readers))
	}
	for _, readers := range earlier {
		if s.For != "" {
			readers = readers.Named(s.For)
		}
		if len(readers) > 0 {
			add(fmt.Sprint(readers))
		}
	}
	return all
}

func (c *Conversation) lastEarlierReaders() (last seal.Cards) {
	known := slices.Concat(c.Reporters, c.formerReporters)
	digests := c.digestsOf(known)
	for _, digest := range c.naming.Earlier {
		if at := slices.Index(digests, digest); at >= 0 {
			last = append(last, known[at])
		}
	}
	return last
}

// earlierReaders returns the lists of reporters for which an earlier release may have sealed: the last that it knew, and those within one change of that.
func (c *Conversation) earlierReaders() (lists []seal.Cards) {
	last := c.lastEarlierReaders()
	if last == nil {
		return nil
	}
	lists = append(lists, last, c.Reporters)
	for i := 0; i < len(last) && (len(last) > 2 || c.naming.Changed); i++ { // a list of one is also that of a letter For that one
		lists = append(lists, slices.Delete(slices.Clone(last), i, i+1))
	}
	for _, gone := range c.formerReporters {
		with := append(slices.DeleteFunc(slices.Clone(last), func(card seal.Card) bool { return card.Name == gone.Name }), gone)
		lists = append(lists, slices.SortedFunc(slices.Values(with), func(a, b seal.Card) int { return cmp.Compare(a.Name, b.Name) }))
	}
	return lists
}

// part is a text or a file, with the names that it may have. It goes under the first unless the ledger knows another.
type part struct {
	names []message.Name
	use   func(name int)
}

func (s *Sending) textPart(earlier []seal.Cards) part {
	if !s.isNamedSealed {
		return part{[]message.Name{message.TextName(s.textName)}, func(int) {}}
	}
	var p part
	for _, audience := range s.audiences(earlier) {
		p.names = append(p.names, message.TextName(s.textNameUnder(audience)))
	}
	p.use = func(name int) { s.textName = p.names[name].ID }
	return p
}

func (s *Sending) fileParts(earlier []seal.Cards) (parts []part) {
	var audiences []string
	if s.isNamedSealed {
		audiences = s.audiences(earlier)
	}
	for i, file := range s.Files {
		p := part{use: func(int) {}}
		if !s.isNamedSealed {
			p.names = []message.Name{s.file.State.Secret.FileName(cmp.Or(file.earlier.ResumeKey, file.resumeKey), "")}
		} else {
			p.use = func(name int) { s.Files[i].identity = s.identityUnder(file, audiences[name]) }
		}
		for _, audience := range audiences {
			p.names = append(p.names, s.file.State.Secret.FileName("", s.identityUnder(file, audience)))
		}
		parts = append(parts, p)
	}
	return parts
}

// PrintsOf is message.Stream.PrintsOf, within a call's patience.
type PrintsOf func(context.Context, []message.Name) ([]message.Print, error)

// lookUp returns what the ledger has under each name of each part, or nil if the inbox is too old to say.
func (c *Conversation) lookUp(ctx context.Context, printsOf PrintsOf, parts []part) (found [][]message.Known, _ error) {
	var names []message.Name
	for _, p := range parts {
		names = append(names, p.names...)
	}
	prints, err := printsOf(ctx, names)
	if prints == nil {
		return nil, err
	}
	known, err := c.saved().Find(names, prints)
	for _, p := range parts {
		found, known = append(found, known[:len(p.names)]), known[len(p.names):]
	}
	return found, err
}

// settleNames has the sealed texts of some letters, or else their files, take any names that an earlier release has given them.
func (c *Courier) settleNames(ctx context.Context, l SendLine, letters []*Sending, kind message.ItemKind) error {
	if c.File.naming.Earlier == nil {
		return nil
	} else if err := l.Learn(ctx); err != nil || c.File.naming.Earlier == nil {
		return err
	}
	var parts []part
	var byReaders []int // the place of that name among each part's
	earlier := c.File.earlierReaders()
	for _, letter := range letters {
		if letter.isNamedSealed && kind == message.ItemMessage {
			parts = append(parts, letter.textPart(earlier))
		} else if letter.isNamedSealed {
			parts = append(parts, letter.fileParts(earlier)...)
		}
		for len(byReaders) < len(parts) {
			byReaders = append(byReaders, slices.Index(letter.audiences(nil), fmt.Sprint(letter.readers)))
		}
	}
	found, err := c.File.lookUp(ctx, l.PrintsOf, parts)
	for i := 0; i < len(parts) && err == nil; i++ {
		if found == nil && c.File.InMemory() { // no visit can have found other names there than an earlier release's
			parts[i].use(byReaders[i])
		} else if found == nil {
			parts[i].use(0)
		} else if held := slices.IndexFunc(found[i], func(k message.Known) bool { return k.Held }); held >= 0 {
			parts[i].use(held)
		} else {
			parts[i].use(max(0, slices.IndexFunc(found[i], isKnown)))
		}
	}
	if err != nil || !c.File.naming.Untried {
		return err
	}
	return c.File.Update(func(c *Conversation) {
		if c.naming.Untried && found != nil {
			c.naming.Earlier = nil
		}
		c.naming.Untried = false
	})
}

func isKnown(k message.Known) bool { return k.Number != 0 }

// nextKey returns the resume key that a file tries after another. Every run tries the same keys in the same order.
func (s *Sending) nextKey(tried string) string { return s.digest("\x09" + tried) }

// mayBeginAnew reports whether an unsealed file keeps its first key, and so its ID, although the inbox has refused that. It does not if it was ever saved under a later one.
func (c *Courier) mayBeginAnew(ctx context.Context, l SendLine, file enclosed) (bool, error) {
	var later part
	for key := file.resumeKey; len(later.names) < mostRestarts; {
		key = file.letter.nextKey(key)
		later.names = append(later.names, c.File.State.Secret.FileName(key, ""))
	}
	if err := l.Learn(ctx); err != nil {
		return false, err
	}
	found, err := c.File.lookUp(ctx, l.PrintsOf, []part{later})
	return found != nil && !slices.ContainsFunc(found[0], isKnown), err
}

// nameOf is the same for two files that must not travel together, since the later one repeats the other.
func (s *Sending) nameOf(file Attachment) string { return file.plainName + s.For }

// mayRepeat reports whether a text may be one of a row's under another name, which only the ledger can show once that is saved.
func (s *Sending) mayRepeat(row []*Sending) bool {
	return slices.ContainsFunc(row, func(other *Sending) bool { return other.key == s.key && s.isNamedSealed })
}
