package conversation

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// A part's name follows from its letter's key, its content and the reporter whom the letter is For, and from nothing that can change.
// Earlier releases named a sealed part by all its readers, and gave a file whose upload was removed another name. So where one of
// them may have sent a part, it goes under whichever name the ledger knows.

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
		s.useNames(s.audiences(nil)[0])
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

// audiences returns the one that the letter has unless the ledger knows another, and then the others that it may have had.
func (s *Sending) audiences(earlier []seal.Cards) []string {
	all := []string{"for " + s.For, fmt.Sprint(s.readers)}
	if s.isNamedByReaders() {
		slices.Reverse(all)
	}
	for _, readers := range earlier {
		if s.For != "" {
			readers = slices.DeleteFunc(slices.Clone(readers), func(card seal.Card) bool { return card.Name != s.For })
		}
		if audience := fmt.Sprint(readers); len(readers) > 0 && !slices.Contains(all, audience) {
			all = append(all, audience)
		}
	}
	return all
}

// earlierReaders returns the lists of reporters for which an earlier release may have sealed: the last that it knew, and those within one change of that.
func (c *Conversation) earlierReaders() (lists []seal.Cards) {
	var last seal.Cards
	known := slices.Concat(c.Reporters, c.formerReporters)
	for _, digest := range c.namedFor {
		if at := slices.IndexFunc(known, func(card seal.Card) bool { return c.digestOfCard(card) == digest }); at >= 0 {
			last = append(last, known[at])
		}
	}
	if last == nil {
		return nil
	}
	lists = append(lists, last, c.Reporters)
	for i := range last {
		lists = append(lists, slices.Delete(slices.Clone(last), i, i+1))
	}
	for _, gone := range c.formerReporters {
		with := append(slices.DeleteFunc(slices.Clone(last), func(card seal.Card) bool { return card.Name == gone.Name }), gone)
		lists = append(lists, slices.SortedFunc(slices.Values(with), func(a, b seal.Card) int { return cmp.Compare(a.Name, b.Name) }))
	}
	return lists
}

func (c *Conversation) digestOfCard(card seal.Card) string { return c.digest("\x1b" + card.String()) }

// NoteEarlierNames says that an earlier release may have sealed letters of the conversation, for the present reporters.
func (c *Conversation) NoteEarlierNames() {
	c.namedFor = nil
	for _, card := range c.Reporters {
		c.namedFor = append(c.namedFor, c.digestOfCard(card))
	}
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
	if c.File.namedFor == nil {
		return nil
	} else if err := l.Learn(ctx); err != nil {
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
		if found == nil { // so only an earlier release's names can be there
			parts[i].use(byReaders[i])
		} else if held := slices.IndexFunc(found[i], func(k message.Known) bool { return k.Held }); held >= 0 {
			parts[i].use(held)
		} else {
			parts[i].use(max(0, slices.IndexFunc(found[i], isKnown)))
		}
	}
	return err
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
