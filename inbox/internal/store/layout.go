package store

import (
	"encoding/binary"

	"lanternpost/internal/message"
)

// formatVersion covers every key and record in this file.
const formatVersion = 1

// A key is a table's byte and then the fields shown. Times are Unix milliseconds.
const (
	tableHeader  = 'A' // → header
	tableGap     = 'B' // first cursor after a jump → the last cursor before it
	tableStream  = 'C' // stream → streamRecord
	tableUpload  = 'D' // stream, attachment → uploadRecord, name
	tableHash    = 'E' // stream, attachment, number → hash; kept until the stream expires
	tableIndex   = 'F' // stream, cursor → nothing
	tableKey     = 'G' // stream, digest of an idempotency key → reply number
	tableReply   = 'H' // stream, number → replyRecord, body
	tableChunk   = 'I' // stream, attachment, number → content
	tableLog     = 'J' // cursor → entryRecord, then the body or the attachment's name
	tableExpiry  = 'K' // time, stream → nothing
	tableIdle    = 'L' // time, stream, attachment → nothing
	tableReplied = 'M' // time, stream, number → nothing
)

// entryCost is what a message, a chunk or an attachment counts for beside its content.
const entryCost = 128

type header struct {
	Version    uint8
	Head       Cursor
	Bytes      int64
	LossClaims uint64
}

type streamRecord struct {
	Expiry    message.Day
	Last      message.Position
	LastReply message.Position
	Taken     uint64 // replies that the source has taken
	Withdrawn uint64 // replies whose bodies are deleted
	Entries   int64
	Bytes     int64 // against the quota
	Active    int64 // when the source last saved something
}

type uploadRecord struct {
	Last     message.Position
	Size     int64
	Received int64
	Active   int64
	Removed  bool // deleted before it was finished
}

func (u uploadRecord) finished() bool { return u.Last.Number > 0 && u.Received == u.Size }

type entryRecord struct {
	Stream     message.StreamID
	Attachment message.AttachmentID
	Number     uint64 // 0 for an attachment
	Size       int64  // of an attachment
	Time       int64
}

type replyRecord struct {
	Tag       message.Hash // random, so that a restored inbox cannot repeat a position
	Time      int64
	Withdrawn bool
}

type key []byte

func in(table byte) key { return append(make(key, 0, 41), table) }

func (k key) id(id [16]byte) key  { return append(k, id[:]...) }
func (k key) number(n uint64) key { return binary.BigEndian.AppendUint64(k, n) }
func (k key) cursor(c Cursor) key { return k.number(uint64(c)) }
func (k key) time(t int64) key    { return k.number(uint64(max(t, 0))) }

// lastNumber returns the number that ends k.
func (k key) lastNumber() uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// end returns the first key after all those that start with k.
func (k key) end() key {
	end := append(key{}, k...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
