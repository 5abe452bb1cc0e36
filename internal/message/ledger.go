package message

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Loss is what an inbox has lost of all that one copy of a source has seen it have. It wraps ErrLost.
type Loss struct {
	Messages, Files Runs
	// These may need sending again too. An earlier release has kept too little to tell, so they are empty unless one began the stream.
	UncheckedMessages, UncheckedFiles Runs
}

// Harmless reports whether nothing is gone or unchecked.
func (l *Loss) Harmless() bool {
	return len(l.Messages)+len(l.Files)+len(l.UncheckedMessages)+len(l.UncheckedFiles) == 0
}

// Without returns what another does not name.
func (l *Loss) Without(other Loss) *Loss {
	messages, files := other.Messages.With(other.UncheckedMessages), other.Files.With(other.UncheckedFiles)
	return &Loss{l.Messages.Without(messages), l.Files.Without(files), l.UncheckedMessages.Without(messages), l.UncheckedFiles.Without(files)}
}

func (l *Loss) names(item Item) bool {
	if item.Kind == ItemFile {
		return l.Files.Has(item.Number) || l.UncheckedFiles.Has(item.Number)
	}
	return l.Messages.Has(item.Number) || l.UncheckedMessages.Has(item.Number)
}

// Within returns what another names too.
func (l *Loss) Within(other Loss) *Loss { return l.Without(*l.Without(other)) }

// Doubting returns the loss, with what another names of it as unchecked.
func (l *Loss) Doubting(other Loss) *Loss {
	doubted := l.Within(other)
	return &Loss{l.Messages.Without(doubted.Messages), l.Files.Without(doubted.Files), l.UncheckedMessages.With(doubted.Messages), l.UncheckedFiles.With(doubted.Files)}
}

func (l *Loss) Error() string {
	lost, unchecked := NameParts(l.Messages, l.Files), NameParts(l.UncheckedMessages, l.UncheckedFiles)
	text := fmt.Sprintf("%v: %s", ErrLost, cmp.Or(lost, "none that this copy has seen"))
	if unchecked == "" {
		return text
	} else if lost == "" {
		text = ErrWentBack.Error()
	}
	return text + "; an earlier release kept too little to check " + unchecked
}

// NameParts puts some messages and files in words.
func NameParts(messages, files Runs) string {
	var names []string
	if len(messages) > 0 {
		names = append(names, messages.Name("message"))
	}
	if len(files) > 0 {
		names = append(names, files.Name("file"))
	}
	return strings.Join(names, ", and ")
}

// Unwrap returns ErrLost.
func (l *Loss) Unwrap() error { return ErrLost }

// Ledger has every text and file that a source knows its inbox has had. A loss is what it has and the inbox's list lacks.
// It is not safe for concurrent use.
type Ledger struct {
	*LedgerHead
	Records Records
}

// Records only grow, and an ordinary send reads none of them.
type Records interface {
	Add(record string)
	All() ([]string, error)
}

// LedgerHead is the part of a ledger that changes in place.
type LedgerHead struct {
	// The ledger has all that the store has saved up to these numbers of the inbox's.
	KnownMessages uint64 `toml:"known_messages,omitzero"`
	KnownFiles    uint64 `toml:"known_files,omitzero"`
	// Files counts the source's own numbers for files, which no restore frees.
	Files uint64 `toml:"files,omitzero"`
	// NewAfter is a number of the inbox's, beyond which a file cannot be in the ledger already.
	NewAfter uint64       `toml:"new_after,omitzero"`
	Earlier  *earlierPast `toml:"earlier,omitempty"`
}

// anyNumber is the NewAfter of a ledger that has known more than one copy of the store.
const anyNumber = 1 << 62

type memoryRecords []string

func (m *memoryRecords) Add(record string)      { *m = append(*m, record) }
func (m *memoryRecords) All() ([]string, error) { return *m, nil }

// NewLedger returns an empty one that is kept in memory.
func NewLedger() Ledger { return Ledger{new(LedgerHead), new(memoryRecords)} }

// A record is one of these, and then an entry under the number that the source knows it by.
const (
	recordSaved    = 's' // it has had a receipt
	recordListed   = 'l' // a list has had it
	recordTold     = 't' // the source has been told that it is gone, which holds until its next receipt
	recordDoubted  = 'd' // likewise, but as unchecked
	recordWithheld = 'w' // it is gone, and the source has not been told, since it was to be sent again unasked
	recordVoid     = 'v' // it is of no use, or may be only a skipped place
	recordOldFile  = 'o' // an earlier release has numbered it, and may have told that it is gone
)

var errDamagedLedger = errors.New("the record of what the inbox has saved is damaged")

func (l Ledger) add(news byte, entry Entry) {
	entry.Unsure = false
	l.Records.Add(string(entry.AppendTo([]byte{news})))
}

// NoteText adds a text that has had its receipt, in a place of the chain.
func (l Ledger) NoteText(entry Entry, place uint64) {
	if l.add(recordSaved, entry); place == l.KnownMessages+1 {
		l.KnownMessages = place
	}
}

// NoteFiles adds files that have had their receipts, and returns the source's numbers for them. One that comes again keeps its own.
func (l Ledger) NoteFiles(files []Item) (numbers []uint64, err error) {
	had := things{byPrint: map[thingKey]*thing{}}
	if slices.ContainsFunc(files, func(file Item) bool { return file.Number <= l.NewAfter }) {
		if had, err = l.read(ItemFile); err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		if l.NewAfter = max(l.NewAfter, file.Number); file.Number == l.KnownFiles+1 {
			l.KnownFiles++
		}
		entry := Entry{Item: file}
		if known := had.find(entry); known != nil && known.news != recordVoid {
			entry.Number = known.Number
		} else {
			entry.Number = l.numberFile(file)
		}
		had.apply(recordSaved, entry)
		l.add(recordSaved, entry)
		numbers = append(numbers, entry.Number)
	}
	return numbers, nil
}

// NoteVoid adds a file that the source does not call saved although the inbox has it, so that no loss names it.
func (l Ledger) NoteVoid(file Item) {
	l.NewAfter = max(l.NewAfter, file.Number)
	l.add(recordVoid, Entry{Item: Item{Kind: ItemFile, Print: file.Print}})
}

func (l Ledger) numberFile(file Item) uint64 {
	if l.Earlier != nil && file.Number <= l.Earlier.UnknownFiles {
		return file.Number
	}
	l.Files++
	return l.Files
}

// Behind reports whether a state's marks cover something that the ledger lacks, such as another copy's text.
func (l Ledger) Behind(state State) bool {
	return state.covered.LastMessage > l.KnownMessages || state.covered.Files > l.KnownFiles || l.Earlier != nil && !l.Earlier.Listed
}

// Known returns what Learn's list may leave out.
func (l Ledger) Known() Tally { return Tally{LastMessage: l.KnownMessages, Files: l.KnownFiles} }

// Count returns how many texts and files the source counts on the inbox to have had.
func (l Ledger) Count() (texts, files uint64, _ error) {
	had, err := l.read(ItemMessage, ItemFile)
	return had.numbers(ItemMessage, (*thing).counts).Count(), had.numbers(ItemFile, (*thing).counts).Count(), err
}

// Learn takes in a list from a store that has all of the source's marks.
func (l Ledger) Learn(list List) error {
	had, err := l.read(ItemMessage, ItemFile)
	if err == nil {
		l.learn(had, list)
	}
	return err
}

func (l Ledger) learn(had things, list List) {
	// Files are numbered in the inbox's order, and a text's entry with both prints comes before that with one.
	entries := slices.SortedFunc(slices.Values(list.Entries), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), slices.Compare(b.Print[:], a.Print[:]))
	})
	for _, entry := range entries {
		if entry.Kind == ItemFile {
			l.NewAfter = max(l.NewAfter, entry.Number)
		}
		known, news := had.find(entry), byte(recordListed)
		switch {
		case known != nil && known.news == recordWithheld:
			entry.Number, news = known.Number, recordSaved
		case known != nil && known.news != recordOldFile && had.linksAll(known, entry):
			continue
		case known != nil:
			entry.Number = known.Number
		case entry.Kind == ItemFile && entry.Print == Print{}:
			continue
		case entry.Unsure && !l.Earlier.had(entry.Number):
			news = recordVoid
		case entry.Kind == ItemFile:
			entry.Number = l.numberFile(entry.Item)
		case l.Earlier.hasTold(entry):
			news = recordTold
		}
		had.apply(news, entry)
		l.add(news, entry)
	}
	l.Earlier.narrow(had, list)
	l.KnownMessages, l.KnownFiles = max(l.KnownMessages, list.Tally.LastMessage), max(l.KnownFiles, list.Tally.Files)
}

// Lacks returns what the whole list of another copy of the store lacks. A source that no earlier release began may give the zero Verdict.
func (l Ledger) Lacks(list List, met Verdict) (*Loss, error) {
	had, err := l.read(ItemMessage, ItemFile)
	if err != nil {
		return nil, err
	}
	held := had.within(list)
	earlier, isGone := l.earlierLacks(had, held, list, met), goneFrom(list, held)
	loss := &Loss{Messages: had.numbers(ItemMessage, isGone).With(earlier.Messages), Files: had.numbers(ItemFile, isGone).With(earlier.Files)}
	return l.withDoubts(loss, had, held, list, met), nil
}

func goneFrom(list List, held map[*thing]bool) func(*thing) bool {
	return func(t *thing) bool { return t.counts() && !held[t] && !list.hasForgotten(t.Entry) }
}

// Pass moves the ledger on to that copy, once the source has been told what it lacks.
func (l Ledger) Pass(list List, met Verdict) error { return l.PassWithout(list, met, Loss{}) }

// PassWithout is Pass, for a source that has not been told of some parts. Each stays Withheld until it is saved again, or told.
func (l Ledger) PassWithout(list List, met Verdict, untold Loss) error {
	had, err := l.read(ItemMessage, ItemFile)
	if err != nil {
		return err
	}
	held := had.within(list)
	earlier, isGone := l.earlierLacks(had, held, list, met), goneFrom(list, held)
	mistakable := l.past().mistakable(had, list, met)
	for _, t := range had.all {
		if isGone(t) || t.news == recordOldFile && earlier.Files.Has(t.Number) {
			if t.news = recordTold; untold.names(t.Item) {
				t.news = recordWithheld
			} else if mistakable.names(t.Item) {
				t.news = recordDoubted
			}
			l.add(t.news, t.Entry)
		}
	}
	if l.Earlier.noteTold(&earlier); l.Earlier != nil { // the inbox gives the later numbers to other files
		l.Earlier.UnknownFiles = min(l.Earlier.UnknownFiles, list.Tally.Files)
	}
	l.Files = max(l.Files, earlier.Files.last())
	l.KnownMessages, l.KnownFiles, l.NewAfter = 0, 0, anyNumber
	l.learn(had, list)
	return nil
}

// Withheld returns all that is gone, and that the source has yet to be told of.
func (l Ledger) Withheld() (*Loss, error) {
	had, err := l.read(ItemMessage, ItemFile)
	return &Loss{Messages: had.numbers(ItemMessage, isWithheld), Files: had.numbers(ItemFile, isWithheld)}, err
}

func isWithheld(t *thing) bool { return t.news == recordWithheld }

// NoteTold follows the telling of some of that.
func (l Ledger) NoteTold(told Loss) error {
	had, err := l.read(ItemMessage, ItemFile)
	sure := Loss{Messages: told.Messages, Files: told.Files}
	for _, t := range had.all {
		if isWithheld(t) && sure.names(t.Item) {
			l.add(recordTold, t.Entry)
		} else if isWithheld(t) && told.names(t.Item) {
			l.add(recordDoubted, t.Entry)
		}
	}
	return err
}

// LastText returns the highest number that a text has had.
func (l Ledger) LastText() (uint64, error) {
	had, err := l.read(ItemMessage)
	return had.numbers(ItemMessage, func(*thing) bool { return true }).last(), err
}

// Returned returns what a list has of all that the source has been told is gone, as after the restore of a later backup.
func (l Ledger) Returned(list List) (Loss, error) {
	had, err := l.read(ItemMessage, ItemFile)
	for _, entry := range list.Entries {
		if had.find(entry) == nil && !entry.Unsure && l.Earlier.hasTold(entry) {
			had.apply(recordTold, entry)
		}
	}
	held := had.within(list)
	isBack := func(t *thing) bool { return t.news == recordTold && held[t] }
	return Loss{Messages: had.numbers(ItemMessage, isBack), Files: had.numbers(ItemFile, isBack)}, err
}

// NoteReturned follows Learn or Pass, once the source has been told of those. It counts on them again, as after a receipt.
func (l Ledger) NoteReturned(list List) error {
	had, err := l.read(ItemMessage, ItemFile)
	held := had.within(list)
	for _, t := range had.all {
		if t.news == recordTold && held[t] {
			l.add(recordSaved, t.Entry)
		}
	}
	return err
}

// Told returns all that the source has been told is gone or unchecked, and has had no receipt for since.
func (l Ledger) Told() (Loss, error) {
	had, err := l.read(ItemMessage, ItemFile)
	isTold, isDoubted := func(t *thing) bool { return t.news == recordTold }, func(t *thing) bool { return t.news == recordDoubted }
	return Loss{had.numbers(ItemMessage, isTold), had.numbers(ItemFile, isTold), had.numbers(ItemMessage, isDoubted), had.numbers(ItemFile, isDoubted)}, err
}

// ToldOf returns what gives the part of Told that a text's print has. Two copies of a source can give two texts one number.
func (l Ledger) ToldOf() (func(Print) Loss, error) {
	had, err := l.read(ItemMessage)
	return func(text Print) (told Loss) {
		if t := had.byPrint[thingKey{ItemMessage, text}]; t != nil && t.news == recordTold {
			told.Messages = RunsOf(t.Number)
		} else if t != nil && t.news == recordDoubted {
			told.UncheckedMessages = RunsOf(t.Number)
		}
		return told
	}, err
}

// thing is a text or a file, as all its records leave it.
type thing struct {
	Entry
	news byte // of its latest record that counts, or zero once it has turned out to be another thing
}

// counts reports whether the source relies on the inbox to have it.
func (t *thing) counts() bool {
	return t.news == recordSaved || t.news == recordListed || isWithheld(t)
}

type thingKey struct {
	ItemKind
	Print
}

func (e Entry) keys() [2]thingKey { return [2]thingKey{{e.Kind, e.Print}, {e.Kind, e.Was}} }

// things are found by any of their prints, none of which is zero.
type things struct {
	all     []*thing
	byPrint map[thingKey]*thing
}

func (l Ledger) read(kinds ...ItemKind) (things, error) {
	records, err := l.Records.All()
	had := things{byPrint: map[thingKey]*thing{}}
	var one [1]Entry
	for _, record := range records {
		if record == "" {
			return had, errDamagedLedger
		} else if entries, err := AppendEntries(one[:0], []byte(record[1:])); err != nil || len(entries) != 1 {
			return had, errDamagedLedger
		} else if slices.Contains(kinds, entries[0].Kind) {
			had.apply(record[0], entries[0])
		}
	}
	return had, err
}

func (h *things) numbers(kind ItemKind, wanted func(*thing) bool) Runs {
	var numbers []uint64
	for _, t := range h.all {
		if t.Kind == kind && wanted(t) {
			numbers = append(numbers, t.Number)
		}
	}
	return RunsOf(numbers...)
}

func (h *things) find(entry Entry) *thing {
	keys := entry.keys()
	return cmp.Or(h.byPrint[keys[0]], h.byPrint[keys[1]])
}

// linksAll reports whether a thing has each of an entry's prints.
func (h *things) linksAll(t *thing, entry Entry) bool {
	keys := entry.keys()
	return !slices.ContainsFunc(keys[:], func(k thingKey) bool { return k.Print != Print{} && h.byPrint[k] != t })
}

func (h *things) apply(news byte, entry Entry) {
	t := h.find(entry)
	if t == nil {
		t = &thing{entry, news}
		h.all = append(h.all, t)
	} else if news != recordVoid && (news != recordListed || t.news == recordOldFile) {
		t.Number, t.news = entry.Number, news
	}
	t.Print, t.Was = cmp.Or(t.Print, entry.Print), cmp.Or(t.Was, entry.Was)
	for _, k := range entry.keys() {
		if other := h.byPrint[k]; other != nil && other != t { // an earlier release's text, which has been sent again
			other.news = 0
		}
		if k.Print != (Print{}) {
			h.byPrint[k] = t
		}
	}
}

// within returns those that a list has.
func (h *things) within(list List) map[*thing]bool {
	held, halves := map[*thing]bool{}, map[Print]bool{}
	for _, entry := range list.Entries {
		for _, k := range entry.keys() {
			held[h.byPrint[k]] = true
		}
		if entry.Kind == ItemFile && entry.Print == (Print{}) {
			halves[entry.Was] = true
		}
	}
	for i := 0; len(halves) > 0 && i < len(h.all); i++ {
		t, half := h.all[i], h.all[i].Print
		clear(half[:len(half)/2])
		held[t] = held[t] || t.Kind == ItemFile && halves[half]
	}
	return held
}
