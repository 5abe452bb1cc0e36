package message

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
)

const (
	statePrefix   = "lanternpost-stream-v6:"
	statePrefixV5 = "lanternpost-stream-v5:"
	statePrefixV4 = "lanternpost-stream-v4:"
	statePrefixV3 = "lanternpost-stream-v3:"
	statePrefixV2 = "lanternpost-stream-v2:"
	statePrefixV1 = "lanternpost-stream-v1:"
)

var errDamagedState = errors.New("not a stream state of version 1 to 6, or damaged")

// storedState is the start of a state's text. The history's lists follow it, then the
// inbox's address, and then a space and the former HOST:PORT if there is one.
type storedState struct {
	V5       storedStateV5
	Disorder disorder
}

type storedStateV5 struct {
	V4          storedStateV4
	FetchedSize uint16
}

type storedStateV4 struct {
	V3               storedStateV3
	Handovers, Moves uint32
	Messages, Files  Prints
	FileAtLoss       uint64
}

// In version 3 the last list held sequels, and not the unchecked files.
type storedStateV3 struct {
	V2                       storedStateV2
	Name                     StreamID
	Losses                   uint32
	Rejoin, Shift, Forgotten uint64
	ListSizes                [3]uint16
}

// sequel has the fingerprints of the messages that followed a loss.
type sequel struct {
	After  uint64
	Prints [16]fingerprint
}

type storedStateV2 struct {
	Secret             Secret
	Expiry, Expires    Day
	Saved, Taken, File Position
}

type storedStateV1 struct {
	Version      uint8
	Secret       Secret
	Expiry       Day
	Attachment   AttachmentID
	Saved, Taken Position
}

// Text returns the state as one line, secret included.
func (s State) Text() string {
	raw := Encode(nil, storedState{storedStateV5{storedStateV4{storedStateV3{
		storedStateV2{s.Secret, s.Expiry, s.Expires, s.Saved, s.Taken, s.File},
		s.Name, s.Losses, s.Rejoin, s.Shift, s.forgotten, [3]uint16{uint16(len(s.series)), uint16(len(s.freshStarts)), uint16(len(s.unchecked))},
	}, s.handovers, s.moves, s.messages, s.files, s.fileAtLoss}, uint16(len(s.fetched))}, s.disorder})
	raw = append(raw, string(s.series)+string(s.freshStarts)+string(s.unchecked)+string(s.fetched)...)
	raw = append(raw, strings.TrimSpace(s.Inbox.String()+" "+s.Former)...)
	raw = binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
	return statePrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// ParseState reads what Text wrote, now or in an earlier version. An application that stored
// the state has kept the replies that it had taken by then.
func ParseState(text string) (State, error) {
	text = strings.Trim(text, "\ufeff \t\r\n")
	latest, rest, err := decodeState(text)
	if err != nil {
		return State{}, errDamagedState
	}
	whole, stored := latest.V5.V4, latest.V5.V4.V3
	var lists [4]string
	for i, size := range append(stored.ListSizes[:], latest.V5.FetchedSize) {
		if int(size) > len(rest) {
			return State{}, errDamagedState
		}
		lists[i], rest = string(rest[:size]), rest[size:]
	}
	history := History{stored.Losses, stored.Shift, packed[takenSeries](lists[0]), stored.Forgotten, packed[freshStart](lists[1]), whole.Messages, whole.Files, whole.FileAtLoss, packed[Position](lists[2]), packed[Series](lists[3]), latest.Disorder}
	if strings.HasPrefix(text, statePrefixV3) {
		history.messages, history.unchecked = printsOfSequels(packed[sequel](lists[2]), stored.V2.Saved), ""
	}
	address, former, _ := strings.Cut(string(rest), " ")
	inbox, err := parseAddress(address, checkStoredHostPort)
	return State{
		Hello: Hello{
			Version: Version, Saved: stored.V2.Saved, Rejoin: stored.Rejoin,
			Had: Had{Taken: stored.V2.Taken, Kept: stored.V2.Taken.Number, File: stored.V2.File},
		},
		History: history, Secret: stored.V2.Secret, Name: stored.Name, Expiry: stored.V2.Expiry,
		Inbox: inbox, Former: strings.TrimSpace(former), Expires: stored.V2.Expires, handovers: whole.Handovers, moves: whole.Moves,
	}, err
}

func printsOfSequels(sequels packed[sequel], saved Position) Prints {
	prints := Prints{Last: saved.Number}
	for _, sequel := range sequels.items() {
		for i, known := range sequel.Prints {
			prints.set(sequel.After+1+uint64(i), known)
		}
	}
	return prints
}

func decodeState(text string) (_ storedState, rest []byte, _ error) {
	tag, encoded, _ := strings.Cut(text, ":")
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	end := len(raw) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return storedState{}, nil, errDamagedState
	}
	switch tag + ":" {
	case statePrefix:
		return Decode[storedState](raw[:end])
	case statePrefixV5:
		old, rest, err := Decode[storedStateV5](raw[:end])
		return storedState{V5: old}, rest, err
	case statePrefixV4:
		old, rest, err := Decode[storedStateV4](raw[:end])
		return stateOfV4(old), rest, err
	case statePrefixV3:
		old, rest, err := Decode[storedStateV3](raw[:end])
		return stateOfV4(storedStateV4{V3: old}), rest, err
	case statePrefixV2:
		old, addresses, err := Decode[storedStateV2](raw[:end])
		return stateOfV4(storedStateV4{V3: storedStateV3{V2: old, Forgotten: old.Taken.Number}}), addresses, err
	case statePrefixV1:
		old, address, err := Decode[storedStateV1](raw[:end])
		v2 := storedStateV2{Secret: old.Secret, Expiry: old.Expiry, Expires: old.Expiry, Saved: old.Saved, Taken: old.Taken}
		return stateOfV4(storedStateV4{V3: storedStateV3{V2: v2, Forgotten: old.Taken.Number}}), address, err
	}
	return storedState{}, nil, errDamagedState
}

func stateOfV4(old storedStateV4) storedState { return storedState{V5: storedStateV5{V4: old}} }
