package conversation

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

var errDamagedNumbers = errors.New("its record of replies and files is damaged")

// Numbered is a reply or a file, with the number under which the source knows it.
type Numbered struct {
	Print  message.Print // the zero one matches nothing
	Number uint64
}

// numbering counts the replies that the source was shown, or the files that it was told are saved. Unlike
// the inbox's numbers, these are never used again, and one that comes back after a restore keeps its own.
type numbering struct {
	known   []Numbered // the latest, oldest first
	last    uint64
	partial bool // some are not known: they are too old, or from an earlier version
}

func (n *numbering) numberOf(p message.Print) (_ uint64, known bool) {
	if i := slices.IndexFunc(n.known, func(old Numbered) bool { return old.Print == p }); i >= 0 {
		return n.known[i].Number, true
	}
	return 0, false
}

// take returns the number of something known, or else adds it under the next.
func (n *numbering) take(p message.Print, most int) (number uint64, known bool) {
	if number, known = n.numberOf(p); known {
		return number, true
	}
	n.add(Numbered{p, n.last + 1}, most)
	return n.last, false
}

func (n *numbering) add(item Numbered, most int) {
	n.last = max(n.last, item.Number)
	if _, known := n.numberOf(item.Print); !known && item.Print != (message.Print{}) {
		n.push(item, most)
	}
}

func (n *numbering) push(item Numbered, most int) {
	if len(n.known) >= most {
		n.known, n.partial = n.known[1:], true
	}
	n.known = append(n.known, item)
}

// savedNumbering has in Known each print, and then the step from the number before, which mostly takes one byte.
type savedNumbering struct {
	Last    uint64 `toml:"last"`
	Known   string `toml:"known,omitempty"`
	Partial bool   `toml:"partial,omitempty"`
}

func (n *numbering) save() *savedNumbering {
	if n.last == 0 {
		return nil
	}
	var raw []byte
	var before uint64
	for _, item := range n.known {
		raw, before = binary.AppendVarint(append(raw, item.Print[:]...), int64(item.Number-before)), item.Number
	}
	return &savedNumbering{n.last, base64.RawURLEncoding.EncodeToString(raw), n.partial}
}

func (saved *savedNumbering) load() (n numbering, _ error) {
	if saved == nil || saved.Last == 0 {
		return n, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(saved.Known)
	if err != nil {
		return n, errDamagedNumbers
	}
	for item := (Numbered{}); len(raw) > 0; n.known = append(n.known, item) {
		raw = raw[copy(item.Print[:], raw):]
		step, size := binary.Varint(raw)
		if size <= 0 || item.Print == (message.Print{}) {
			return n, errDamagedNumbers
		}
		raw, item.Number = raw[size:], item.Number+uint64(step)
	}
	n.last, n.partial = saved.Last, saved.Partial
	return n, nil
}
