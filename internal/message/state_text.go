package message

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"strings"

	"lanternpost/internal/base/keys"
)

const statePrefix = "lanternpost-stream-v9:"

// markedVersions are those that have marks. Version 8 lacks the unused byte for each. Version 7 also has
// nothing but marks in its checkpoints, and gives each mark's whole count.
var markedVersions = map[string]int{"lanternpost-stream-v7:": 7, "lanternpost-stream-v8:": 8, statePrefix: 9}

var errDamagedState = errors.New("not a stream state of version 1 to 9, or damaged")

// storedState starts a state's text. The marks and their tally follow it, then an unused byte and one for each mark, then the base, each group's checkpoint and items, the inbox's
// HOST:PORT, and a space and the former one if there is any. A CRC-32 ends it.
type storedState struct {
	Secret                   Secret
	Name                     StreamID
	Inbox                    keys.ID
	Expiry, Expires          Day
	Saved, Taken, File       Position
	Rejoin, Replay, Received uint64
	Reader                   Reader
	Handovers, Moves         uint32
	BeforeLoss               uint8
}

// Text returns the state as one line, secret included.
func (s State) Text() string {
	raw := Encode(nil, storedState{
		s.Secret, s.Name, s.Inbox.Key, s.Expiry, s.Expires, s.Saved, s.Taken, s.File,
		s.Rejoin, s.Replay, s.received, s.Reader, s.handovers, s.moves, s.recent.beforeLoss,
	})
	raw = appendCheckpoint(raw, checkpoint{marks: s.Marks, tally: s.covered})
	raw = appendCheckpoint(append(raw, make([]byte, 1+s.Marks.Len())...), s.recent.base)
	last := map[ItemKind]uint64{} // an item has its number's distance from the last of its kind, which keeps the text under 4 kB
	for _, group := range s.recent.groups {
		items := group.items()
		raw = append(appendCheckpoint(raw, group.checkpoint), byte(len(items)))
		for _, item := range items {
			raw = append(binary.AppendVarint(append(raw, byte(item.Kind)), int64(item.Number-last[item.Kind])), item.Print[:]...)
			last[item.Kind] = item.Number
		}
	}
	raw = append(raw, strings.TrimSpace(s.Inbox.HostPort+" "+s.Former)...)
	return statePrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

func appendCheckpoint(raw []byte, c checkpoint) []byte {
	raw = append(raw, byte(c.marks.Len()))
	var last uint64
	for mark := range c.marks.All() {
		raw, last = append(binary.AppendUvarint(raw, mark.Count-last), mark.Random[:]...), mark.Count
	}
	for _, number := range []uint64{c.replies, c.tally.LastMessage, c.tally.Messages, c.tally.Files} {
		raw = binary.AppendUvarint(raw, number)
	}
	return raw
}

// ParseState reads what Text wrote, now or in an earlier version. An application that stored
// the state has kept the replies that it had taken by then.
func ParseState(text string) (State, error) {
	state, _, err := parseState(text)
	return state, err
}

// UncountedLosses returns how many a stored state from before there were marks had passed. Its Losses begin anew.
func UncountedLosses(text string) uint32 {
	_, losses, _ := parseState(text) // a damaged one has none
	return losses
}

func parseState(text string) (_ State, uncountedLosses uint32, _ error) {
	version, encoded, _ := strings.Cut(strings.Trim(text, "\ufeff \t\r\n"), ":")
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	end := len(raw) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return State{}, 0, errDamagedState
	}
	var state State
	var addresses string
	if number := markedVersions[version+":"]; number != 0 {
		state, addresses, err = decodeState(raw[:end], number)
	} else {
		state, addresses, uncountedLosses, err = decodeOldState(version, raw[:end])
	}
	if err != nil {
		return State{}, 0, errDamagedState
	}
	address, former, _ := strings.Cut(addresses, " ")
	if state.Inbox, err = parseAddress(address, checkStoredHostPort); err != nil {
		return State{}, 0, err
	}
	state.Version, state.Kept, state.Former = Version, state.Taken.Number, strings.TrimSpace(former)
	return state, uncountedLosses, nil
}

func decodeState(raw []byte, version int) (_ State, addresses string, _ error) {
	stored, rest, err := Decode[storedState](raw)
	s := State{
		Hello:  Hello{Saved: stored.Saved, Had: Had{Taken: stored.Taken, File: stored.File}, Rejoin: stored.Rejoin},
		Past:   Past{Replay: stored.Replay, Reader: stored.Reader, received: stored.Received},
		Secret: stored.Secret, Name: stored.Name, Expiry: stored.Expiry, Expires: stored.Expires,
		handovers: stored.Handovers, moves: stored.Moves,
	}
	r := stateReader{bytes.NewBuffer(rest), err, version == 7}
	now := r.checkpoint()
	if r.v7 {
		s.Skip = 0 // it rested on the store's word
	} else {
		r.count(1)
	}
	for i := 0; version >= 9 && i < now.marks.Len(); i++ {
		for range 2 * r.count(1) { // marks that nothing reads
			r.number()
			r.eight()
		}
	}
	s.Marks, s.covered, s.recent.base, s.recent.beforeLoss = now.marks, now.tally, r.checkpoint(), stored.BeforeLoss
	last := map[ItemKind]uint64{}
	for i := range s.recent.groups {
		s.recent.groups[i].checkpoint = r.checkpoint()
		for range r.count(groupSize) {
			kind := ItemKind(r.count(byte(ItemDownload)))
			distance, err := binary.ReadVarint(r)
			r.check(err)
			last[kind] += uint64(distance)
			s.recent.groups[i].add(Item{kind, last[kind], r.eight()})
		}
	}
	return s, stored.Inbox.String() + "@" + r.String(), r.failure
}

// stateReader goes on after a failure, and keeps it.
type stateReader struct {
	*bytes.Buffer
	failure error
	v7      bool
}

func (r *stateReader) check(err error) {
	if err != nil {
		r.failure = err
	}
}

func (r *stateReader) count(most byte) byte {
	count, err := r.ReadByte()
	if r.check(err); count > most {
		r.check(errDamagedState)
	}
	return count
}

func (r *stateReader) eight() (raw [8]byte) {
	_, err := io.ReadFull(r, raw[:])
	r.check(err)
	return raw
}

func (r *stateReader) number() uint64 {
	number, err := binary.ReadUvarint(r)
	r.check(err)
	return number
}

func (r *stateReader) checkpoint() checkpoint {
	if r.v7 {
		return checkpoint{marks: r.marks()}
	}
	return checkpoint{r.marks(), r.number(), Tally{r.number(), r.number(), r.number()}}
}

func (r *stateReader) marks() MarkSet {
	var marks []Mark
	var count uint64
	for range r.count(MaxMarks) {
		if r.v7 {
			count = 0
		}
		count += r.number()
		marks = append(marks, Mark{count, r.eight()})
	}
	return SetOf(marks...)
}
