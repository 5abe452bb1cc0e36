package conversation

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"lanternpost/internal/base/config"
)

// maxFresh is how many bytes of the lists the file's head holds before they move to its body.
const maxFresh = 16 << 10

// List only ever grows. Its older entries are in the file's body, which an ordinary change neither reads nor writes.
type List struct {
	older savedList // without Fresh
	fresh []byte    // each entry behind a byte with its length
	count int
	shelf *shelf
	place int // among the lists in the body
}

type savedList struct {
	Count int    `toml:"count"`
	Fresh string `toml:"fresh,omitempty"`
	// Size and Digest are those of the older entries. Any later body begins with the same.
	Size   int    `toml:"older_size,omitzero"`
	Digest string `toml:"older_digest,omitempty"`
}

// lists gives their order in the body.
func (c *Conversation) lists() []*List { return []*List{&c.items, &c.handled, &c.left} }

// Add takes an entry of up to 255 bytes, within a change of the file. It does not look whether the list has it already.
func (l *List) Add(entry string) {
	if len(entry) > 255 {
		panic("conversation: a list's entry is too long")
	}
	l.fresh = append(append(l.fresh, byte(len(entry))), entry...)
	l.count++
}

// Len returns how many entries were added.
func (l *List) Len() int { return l.count }

// All returns the entries, oldest first.
func (l *List) All() ([]string, error) { return l.From(0) }

// From returns the entries behind the first few. It reads the body only if one of them is there.
func (l *List) From(skipped int) ([]string, error) {
	fresh := entriesOf(l.fresh)
	if inBody := l.count - len(fresh); skipped >= inBody {
		return fresh[min(skipped-inBody, len(fresh)):], nil
	}
	older, err := l.loadOlder()
	if err != nil {
		return nil, err
	}
	return slices.Concat(older.entries()[min(skipped, len(older.entries())):], fresh), nil
}

// Has reports whether an entry was added.
func (l *List) Has(entry string) (bool, error) {
	if slices.Contains(entriesOf(l.fresh), entry) {
		return true, nil
	}
	older, err := l.loadOlder()
	return err == nil && older.set()[entry], err
}

func entriesOf(raw []byte) (entries []string) {
	for rest := string(raw); rest != ""; {
		end := min(1+int(rest[0]), len(rest))
		entries, rest = append(entries, rest[1:end]), rest[end:]
	}
	return entries
}

func (l *List) save() *savedList {
	if l.count == 0 {
		return nil
	}
	return &savedList{l.count, base64.RawURLEncoding.EncodeToString(l.fresh), l.older.Size, l.older.Digest}
}

func (saved *savedList) load() (l List, err error) {
	if saved == nil {
		return l, nil
	} else if l.fresh, err = base64.RawURLEncoding.DecodeString(saved.Fresh); err != nil || saved.Size < 0 {
		return l, config.ErrDamagedLedger
	}
	l.count, l.older = saved.Count, savedList{Size: saved.Size, Digest: saved.Digest}
	return l, nil
}

func digestOfList(raw []byte) string {
	sum := sha256.Sum256(raw)
	return base64.RawURLEncoding.EncodeToString(sum[:12])
}

// olderEntries is one list's part of a body.
type olderEntries struct {
	raw     []byte
	entries func() []string
	set     func() map[string]bool
}

func newOlderEntries(raw []byte) *olderEntries {
	older := &olderEntries{raw: raw, entries: sync.OnceValue(func() []string { return entriesOf(raw) })}
	older.set = sync.OnceValue(func() map[string]bool {
		set := make(map[string]bool, len(older.entries()))
		for _, entry := range older.entries() {
			set[entry] = true
		}
		return set
	})
	return older
}

// shelf reads a file's body, and keeps what it last read of each list. All holds on the file under one key share it.
type shelf struct {
	path    string
	storage storage
	key     *Key

	mu   sync.Mutex
	read map[int]shelved
}

type shelved struct {
	digest string
	*olderEntries
}

func (l *List) loadOlder() (*olderEntries, error) {
	if l.older.Size == 0 {
		return newOlderEntries(nil), nil
	}
	s := l.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept := s.read[l.place]; kept.digest == l.older.Digest {
		return kept.olderEntries, nil
	}
	body, err := s.storage.readBody()
	if err == nil && s.key != nil {
		body, err = s.key.decrypt(body)
	}
	if err != nil {
		return nil, err
	}
	raw := partOfBody(body, l.place)
	if raw = raw[:min(l.older.Size, len(raw))]; digestOfList(raw) != l.older.Digest {
		return nil, fmt.Errorf("%s: %w", s.path, config.ErrDamagedLedger)
	}
	s.read[l.place] = shelved{l.older.Digest, newOlderEntries(raw)}
	return s.read[l.place].olderEntries, nil
}

// partOfBody finds one of its lists, each of which follows its size.
func partOfBody(body []byte, place int) (raw []byte) {
	for range place + 1 {
		size, read := binary.Uvarint(body)
		if read <= 0 || size > uint64(len(body)-read) {
			return nil
		}
		raw, body = body[read:][:size], body[read:][size:]
	}
	return raw
}

func (c *Conversation) hasManyFresh() bool {
	return slices.ContainsFunc(c.lists(), func(l *List) bool { return len(l.fresh) > maxFresh })
}

// gatherLists moves all their entries into a new body. That is nil while they fit in the head.
func (c *Conversation) gatherLists() (body []byte, _ error) {
	if !c.hasManyFresh() && !slices.ContainsFunc(c.lists(), func(l *List) bool { return l.older.Size > 0 }) {
		return nil, nil
	}
	for _, l := range c.lists() {
		older, err := l.loadOlder()
		if err != nil {
			return nil, err
		}
		raw := slices.Concat(older.raw, l.fresh)
		body = append(binary.AppendUvarint(body, uint64(len(raw))), raw...)
		l.older, l.fresh = savedList{Size: len(raw), Digest: digestOfList(raw)}, nil
	}
	return body, nil
}
