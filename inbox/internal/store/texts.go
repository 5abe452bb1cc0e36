package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"lanternpost/internal/message"
)

// A stream remembers the ID of each of its texts for as long as it lasts. A named text has the same ID under any number, so it is saved once.

const (
	// textsInRecord is how many a stream's own record holds. Most streams have no more, so their texts cost no read and no row.
	// The others have a row for each at once, which keeps their records short.
	textsInRecord = 8
	textCost      = 48
	// filterSize spares nine reads in ten until a stream has had 200 texts, and half of them at 500.
	filterSize = 128
)

// streamTexts is what a stream's record keeps of them.
type streamTexts struct {
	Listed   bool   // unset while the texts that an earlier release saved have yet to be listed
	Old      uint64 // how many messages the stream had before format 7
	Newest   []hadText
	Archived textFilter // of the others, which have rows of their own
}

// textFilter is a Bloom filter of enciphered IDs, or nil if there are none.
type textFilter []byte

// fullFilter stands for the one that a short record leaves out. The database has a better one in memory.
var fullFilter = textFilter(bytes.Repeat([]byte{0xff}, filterSize))

func filterBits(id [16]byte) (bits [3]uint16) {
	for i := range bits {
		bits[i] = binary.BigEndian.Uint16(id[2*i:]) % (8 * filterSize)
	}
	return bits
}

func (f textFilter) mayHave(id [16]byte) bool {
	bits := filterBits(id)
	return f != nil && !slices.ContainsFunc(bits[:], func(bit uint16) bool { return f[bit/8]>>(bit%8)&1 == 0 })
}

// with returns a copy, since a record shares its bytes with the database.
func (f textFilter) with(texts []hadText) textFilter {
	grown := make(textFilter, filterSize)
	copy(grown, f)
	for _, text := range texts {
		for _, bit := range filterBits(text.id) {
			grown[bit/8] |= 1 << (bit % 8)
		}
	}
	return grown
}

// hadText has its ID enciphered, since the service knows that.
type hadText struct {
	id     [16]byte
	number uint64
}

func (r *streamTexts) any() bool { return r.Listed || r.Archived != nil || len(r.Newest) > 0 }

func (r *streamTexts) fields(c *codec) {
	archived, hasOld := r.Archived != nil, r.Old > 0
	if c.flags(&r.Listed, &archived, &hasOld); hasOld {
		numbers(c, &r.Old)
	}
	if archived && c.short && c.reading {
		r.Archived = fullFilter
	} else if archived && !c.short {
		c.slice((*[]byte)(&r.Archived), filterSize)
	}
	list(c, &r.Newest, func(text *hadText) {
		c.array(text.id[:])
		numbers(c, &text.number)
	})
}

func textKey(s *stream, id [16]byte) key { return archiveKey(s, archivedTexts).id(id) }

// firstNumber returns the number under which a stream has had a text, or zero.
func (t *txn) firstNumber(s *stream, id MessageID) uint64 {
	hidden := t.names.encipher(id)
	if at := slices.IndexFunc(s.Texts.Newest, func(text hadText) bool { return text.id == hidden }); at >= 0 {
		return s.Texts.Newest[at].number
	} else if !s.Texts.Archived.mayHave(hidden) {
		return 0
	}
	row, _ := load[numberRecord](t, textKey(s, hidden))
	return row.Number
}

// noteText adds one that the stream lacks.
func (t *txn) noteText(s *stream, id MessageID, number uint64) {
	texts := &s.Texts
	if texts.Newest = append(texts.Newest, hadText{t.names.encipher(id), number}); len(texts.Newest) > textsInRecord || texts.Archived != nil {
		for _, text := range texts.Newest {
			t.save(textKey(s, text.id), &numberRecord{text.number})
		}
		if s.short {
			texts.Archived = fullFilter
		} else {
			texts.Archived = texts.Archived.with(texts.Newest)
		}
		texts.Newest = texts.Newest[:0]
	}
	t.remember(textCost)
}

// noteUnlessHad is noteText, for one that the stream may have.
func (t *txn) noteUnlessHad(s *stream, id MessageID, number uint64) {
	if id != (MessageID{}) && t.firstNumber(s, id) == 0 {
		t.noteText(s, id, number)
	}
}

// freeText forgets one that cannot be read, so that it is saved if it comes again.
func (t *txn) freeText(s *stream, entry entryRecord) {
	if t.firstNumber(s, entry.ID) != entry.Number {
		return
	}
	hidden, before := t.names.encipher(entry.ID), len(s.Texts.Newest)
	if s.Texts.Newest = slices.DeleteFunc(s.Texts.Newest, func(text hadText) bool { return text.id == hidden }); len(s.Texts.Newest) == before {
		t.delete(textKey(s, hidden))
	}
	t.remember(-textCost)
}

// textEntry returns a text as its source knows it. The print's key outlasts the store, and no source has it, so a seized state confirms no guess at a text.
func (n *names) textEntry(id MessageID, number uint64, old oldTexts) message.Entry {
	sealed := n.encipher(id)
	return message.Entry{Item: message.Item{Kind: message.ItemMessage, Number: number, Print: message.Print(sealed[:])}, Was: old.printOf(number)}
}

func (t *txn) textEntry(s *stream, id MessageID, number uint64) message.Entry {
	var old oldTexts
	if number <= s.Texts.Old {
		old, _ = load[oldTexts](t, archiveKey(s, archivedOldTexts))
	}
	return t.seals.textEntry(id, number, old)
}

// takeText applies the rule for names to a message that comes next in its stream. It returns the text's first number.
func (t *txn) takeText(s *stream, incoming Incoming, checked bool) (first uint64, _ message.Code) {
	if incoming.Name != [16]byte{} {
		first = t.firstNumber(s, incoming.id)
	}
	if incoming.mends != 0 {
		if damaged, _ := load[entryRecord](t, logKey(incoming.mends)); damaged.ID != incoming.id {
			incoming.mends = 0
		}
	}
	switch {
	case first == 0 || incoming.mends != 0:
		return incoming.Number, t.saveMessage(s, incoming)
	case !checked && s.Entries > 0 && (incoming.Offset == 0 || incoming.Ends()):
		return 0, codeUnchecked
	case !incoming.Ends() && incoming.Offset > 0 && t.get(spoolKey(s.alias, incoming.Of)) != nil: // its start came to mend the first copy
		return 0, t.saveMessage(s, incoming)
	case incoming.Ends():
		if incoming.Size != 0 {
			t.discard(s, incoming.Of)
		}
		t.mark(s)
	}
	return first, 0
}

// repeatedText returns the first number of a message that has come again in its own place. It is zero if the text has been given up since.
func (t *txn) repeatedText(s *stream, incoming Incoming) uint64 {
	if incoming.Number <= s.Texts.Old { // whose ID may have gone with its entry
		t.noteUnlessHad(s, incoming.id, incoming.Number)
	}
	return t.firstNumber(s, incoming.id)
}

// checkNames reads what the store holds of the named texts among some messages. It returns those with the places of the copies that cannot be read.
func (c *checker) checkNames(ctx context.Context, messages []Incoming) ([]Incoming, error) {
	asked := slices.DeleteFunc(slices.Clone(messages), func(i Incoming) bool { return i.Name == [16]byte{} || i.Offset > 0 && !i.Ends() })
	if len(asked) == 0 {
		return messages, nil
	}
	firsts, err := onStream(ctx, c.shard, c.stream, operation{looks: true, fromSource: true}, func(t *txn, s *stream) (map[uint64]MessageID, error) {
		firsts := map[uint64]MessageID{}
		for _, incoming := range asked {
			id := incoming.idIn(s.id)
			if first := t.firstNumber(s, id); first != 0 && incoming.Number > s.Messages.Count {
				firsts[first] = id
			}
		}
		return firsts, nil
	})
	if err != nil || len(firsts) == 0 {
		return messages, err
	}
	oldest := slices.Min(slices.Collect(maps.Keys(firsts)))
	held, damage := c.newestEntries(ctx, func(entry entryRecord) (wanted, last bool) {
		return entry.ID != MessageID{} && firsts[entry.Number] == entry.ID, entry.Number != 0 && entry.Number <= oldest
	})
	if damage != nil && (len(held) < len(firsts) || unlessDamage(damage) != nil) {
		return nil, damage
	}
	messages = slices.Clone(messages)
	for _, entry := range held {
		unreadable, err := c.isUnreadable(entry.content)
		if err != nil {
			return nil, err
		}
		for i := 0; unreadable && i < len(messages); i++ {
			if messages[i].idIn(c.stream) == entry.ID {
				messages[i].mends = entry.place
			}
		}
	}
	return messages, nil
}

// dropMended deletes the unreadable copy that a repeat replaces.
func (t *txn) dropMended(s *stream, place Place) {
	damaged, _ := load[entryRecord](t, logKey(place))
	damaged.Spoilt = false // nothing is lost
	t.freeText(s, damaged)
	t.remove(place, damaged)
}
