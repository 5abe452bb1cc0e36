package store

import (
	"lanternpost/internal/message"
)

// header is written only in lane 0's turn. Its first byte is the version in every format.
type header struct {
	Version   uint8
	Upgrading bool
	Secret    [32]byte
	Ordinal   ordinal
	Clock     clockRecord
	Seeds     [2][16]byte // of the challenges in force, newest first
	Upgrade   [16]byte    // drawn as the store came to format 6, or zero if it began with that
	Era       [16]byte    // set as the store came to format 7, and drawn anew whenever marks are given up
	Hold      holdRecord
	Gaps      string // encoded, if there are any; earlier releases then call the header damaged
}

func (h *header) wasUpgraded() bool { return h.Upgrade != [16]byte{} }

func (h *header) fields(c *codec) {
	c.byte(&h.Version)
	c.flags(&h.Upgrading)
	c.array(h.Secret[:])
	c.byte(&h.Ordinal.Index)
	c.byte(&h.Ordinal.Count)
	numbers(c, &h.Clock.Time)
	numbers(c, &h.Clock.Disagreement)
	c.array(h.Upgrade[:]) // which had another use before format 6
	c.array(make([]byte, 16))
	c.array(h.Seeds[0][:])
	c.array(h.Seeds[1][:])
	if h.Version >= 7 {
		c.array(h.Era[:])
		h.Hold.fields(c)
	}
	if h.Gaps != "" || c.reading && !c.ended() {
		characters(&h.Gaps, c)
	}
}

// laneRecord is a tally: what one lane, or those in one seat, have added to the store's totals.
type laneRecord struct {
	Head       Place // the last that it issued, or a later one that it has seen
	Bytes      int64
	Remembered int64 // of those, what deleting does not free
	LossClaims uint64
	Syncs      uint64 // grows with each commit that writes, from format 7 on
}

func (r *laneRecord) plus(other laneRecord) laneRecord {
	return laneRecord{max(r.Head, other.Head), r.Bytes + other.Bytes, r.Remembered + other.Remembered, r.LossClaims + other.LossClaims, 0}
}

func (r *laneRecord) fields(c *codec) {
	var floor Place // before format 6, how far another shard had come; a service may skip to there
	numbers(c, &r.Head, &floor)
	if c.reading {
		r.Head = max(r.Head, floor)
	}
	numbers(c, &r.Bytes, &r.Remembered)
	if numbers(c, &r.LossClaims); r.Syncs != 0 || c.reading && !c.ended() {
		numbers(c, &r.Syncs)
	}
}

// rosterRecord lists a stream, and stays for a while after the rest of it is forgotten.
type rosterRecord struct {
	Ended message.Day // its expiry, once it is forgotten or its ban is final
}

func (r *rosterRecord) fields(c *codec) { numbers(c, &r.Ended) }

// content says where the pieces of a body are.
type content struct {
	Body   BodyID
	Size   int64
	Shared bool // others may hold it too, and tableShare counts them
}

// fields shares its byte of flags with the record that holds it.
func (r *content) fields(c *codec, flags ...*bool) {
	c.array(r.Body[:])
	numbers(c, &r.Size)
	c.flags(append(append(make([]*bool, 0, 8), &r.Shared), flags...)...)
}

type shareRecord struct{ Holders int64 }

func (r *shareRecord) fields(c *codec) { numbers(c, &r.Holders) }

type entryRecord struct {
	Stream  message.StreamID
	Number  uint64 // 0 for an attachment
	Time    int64
	content                      // zero for a message that is not in pieces
	ID      MessageID            // zero if it was saved before format 4
	Spoilt  bool                 // its body could not be read
	GivenUp bool                 // its source is told that it is lost
	Upload  message.AttachmentID // of a file, if its closedRecord was given its place
	Tail    []byte               // a message that is not in pieces, or an attachment's name
}

func (r *entryRecord) fields(c *codec) {
	c.array(r.Stream[:])
	numbers(c, &r.Number)
	numbers(c, &r.Time)
	hasID, hasUpload := r.ID != MessageID{}, r.Upload != message.AttachmentID{}
	if r.content.fields(c, &hasID, &hasUpload, &r.Spoilt, &r.GivenUp); hasID {
		c.array(r.ID[:])
	}
	if hasUpload {
		c.array(r.Upload[:])
	}
	c.rest(&r.Tail)
}
