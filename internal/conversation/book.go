package conversation

import (
	"errors"
	"slices"

	"lanternpost/internal/message"
)

var errDamagedBook = errors.New("the conversation's record of replies is damaged")

// standing is how far the source has got with a reply.
type standing uint8

const (
	unseen   standing = iota
	listed            // handled, and no more is known: word of a deletion, or any reply of an earlier release
	rejected          // an envelope whose content is withheld
	owed              // a file that was announced, and is yet to be saved
	missed            // an owed file that was gone or spoilt at the last try
	whole             // a text that was shown, or a file that was saved

	// These are the standings of a reply's placeOf.
	postponed // the state has passed the reply, which is to be handed over once its file has come
	sought    // the inbox no longer had such a reply, and a restore may bring it back unnoticed

	// doubtful is added just before a reply goes to the handler, and is taken off once the handler has stored it.
	doubtful standing = 0x80
)

// handled is false while the standing is in doubt.
func (s standing) handled() bool { return s != unseen && s&doubtful == 0 }

func (s standing) wantsSaving() bool { return s == owed || s == missed }

// bookEntry gives a name a standing. A reply's name is the print of its ID at the inbox, or in a sealed conversation
// a print of its tag, which survives being sealed again. held, unless it is zero, is another print that leads to that name, mostly the inbox's.
type bookEntry struct {
	held, name message.Print
	standing   standing
}

const printSize = len(message.Print{})

func (e bookEntry) encode() string {
	return string(e.held[:]) + string(e.name[:]) + string([]byte{byte(e.standing)})
}

func decodeBookEntry(text string) (bookEntry, error) {
	raw := []byte(text)
	if len(raw) != 2*printSize+1 {
		return bookEntry{}, errDamagedBook
	}
	return bookEntry{message.Print(raw), message.Print(raw[printSize:]), standing(raw[2*printSize])}, nil
}

func (c *Conversation) addToBook(entries ...bookEntry) {
	for _, entry := range entries {
		c.handled.Add(entry.encode())
	}
}

// book is the index of a conversation's list of handled replies, in which a later entry overrides an earlier one.
type book struct {
	standings map[message.Print]standing
	names     map[message.Print]message.Print // by the other print, where the two differ
	read      int                             // entries of the list
	unstored  []bookEntry
}

func newBook() *book {
	return &book{standings: map[message.Print]standing{}, names: map[message.Print]message.Print{}}
}

// refresh takes in what has been added to the list since the last call.
func (b *book) refresh(c *Conversation) error {
	added, err := c.handled.From(b.read)
	if err != nil {
		return err
	}
	for _, text := range added {
		entry, err := decodeBookEntry(text)
		if err != nil {
			return err
		}
		b.index(entry)
	}
	b.read += len(added)
	for _, entry := range b.unstored {
		b.index(entry)
	}
	return nil
}

func (b *book) index(entry bookEntry) {
	if b.standings[entry.name] = entry.standing; entry.held == entry.name {
		delete(b.names, entry.held)
	} else if entry.held != (message.Print{}) {
		b.names[entry.held] = entry.name
	}
}

// set changes the book in memory, until storeIn.
func (b *book) set(entry bookEntry) {
	if b.standings[entry.name] != entry.standing || entry.held != (message.Print{}) && b.nameOf(entry.held) != entry.name {
		b.index(entry)
		b.unstored = append(b.unstored, entry)
	}
}

// storeIn is for a change of the file. If that fails, the book must be read anew.
func (b *book) storeIn(c *Conversation) {
	c.addToBook(b.unstored...)
	b.unstored = nil
}

func (b *book) nameOf(held message.Print) message.Print {
	if name, differs := b.names[held]; differs {
		return name
	}
	return held
}

func (b *book) withStanding(wanted ...standing) (names []message.Print) {
	for name, standing := range b.standings {
		if slices.Contains(wanted, standing) {
			names = append(names, name)
		}
	}
	return names
}

// wordOf names the word that a reply is deleted. It is an item of its own, since a restore can bring the reply back.
func wordOf(name message.Print) message.Print {
	name[0] ^= 0xff
	return name
}

// placeOf names the note that a reply, which the inbox knows by that print, has left its place in the order.
func placeOf(held message.Print) message.Print {
	held[0] ^= 0x0f
	return held
}

// startOf leads to the first half of the ID of a sealed reply that is named by the inbox's print. Another envelope of that reply lacks it.
func startOf(name message.Print) message.Print {
	name[0] ^= 0xf0
	return name
}

func printOf(id message.Hash) message.Print {
	return message.ReplyItem(message.ItemReply, message.Position{Hash: id}).Print
}
