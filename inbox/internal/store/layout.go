package store

import (
	"encoding/binary"

	"lanternpost/internal/message"
)

// formatVersion covers every key and record in this file. upgrade.go reads version 1.
const formatVersion = 2

// A key is a table's byte and then the fields shown. Times are Unix milliseconds.
const (
	tableHeader    = 'A' // → header
	tableGap       = 'B' // the first cursor of a term → gapRecord
	tableHash      = 'E' // stream, attachment, number → hash
	tableIndex     = 'F' // stream, cursor → nothing
	tableKey       = 'G' // stream, digest of an idempotency key → reply number
	tableChunk     = 'I' // stream, attachment, number → content
	tableLog       = 'J' // cursor → entryRecord, then the body or the attachment's name
	tableStream    = 'N' // stream → streamRecord
	tableUpload    = 'O' // stream, attachment → uploadRecord, name
	tableReply     = 'P' // stream, number → replyRecord, then a small body or the file's name
	tablePiece     = 'Q' // stream, body, number → part of a large message or reply
	tableSpool     = 'R' // stream, body → spoolRecord, while its pieces arrive
	tableUntrimmed = 'S' // the head when a reply was made, stream, number → nothing
	tableEnded     = 'T' // stream → nothing, once it is forgotten

	// Timers: time, stream, and the rest of the key of what is due → nothing.
	timerExpiry = 'U'
	timerUpload = 'V'
	timerReply  = 'W'
	timerEnded  = 'X'
)

// entryCost is what a message, a reply, a chunk or an attachment counts for beside its content.
const entryCost = 128

type header struct {
	Version    uint8
	Head       Cursor
	Bytes      int64
	LossClaims uint64
	Upgrading  bool
	Clock      clockRecord
	Term       termRecord
	Seeds      [2][16]byte // of the challenges in force, newest first
}

type streamRecord struct {
	Expiry    message.Day // the end of a period, so that it does not date the stream
	Last      message.Position
	LastReply message.Position
	LastFile  message.Position // the last finished attachment: its place, and its ID
	Kept      uint64           // replies that the source's application has stored
	Withdrawn uint64           // no reply up to this one has a body
	Unwanted  int64            // replies that are to be deleted once they are taken
	Entries   int64
	Bytes     int64 // against the quota
	Borrowed  int64 // of those, from the shared reserve
	Active    int64 // the time of the newest entry that is still held, or 0
	Late      bool  // it began while space was short
	Banned    bool
}

// uploadRecord shrinks, once the upload ends, to what recognises a retry: Removed, or
// else Place and the last hash.
type uploadRecord struct {
	Last     message.Position
	Size     int64
	Received int64
	Active   int64
	Timer    int64  // the time in its key in timerUpload
	Place    uint64 // among the stream's finished attachments, from 1
	Removed  bool   // deleted before it was finished
}

type entryRecord struct {
	Stream message.StreamID
	Parts  [16]byte // an attachment's ID, or a large message's BodyID
	Number uint64   // 0 for an attachment
	Size   int64    // of what is in parts
	Time   int64
}

// replyRecord shrinks to Tag and Withdrawn once its body is deleted.
type replyRecord struct {
	Tag       message.Hash // random, so that a restored inbox cannot repeat a position; also its BodyID
	Time      int64
	Head      Cursor
	Size      int64
	Fetched   uint64 // the chunks of a file that the source has stored
	File      bool
	Unwanted  bool
	Withdrawn bool
}

type spoolRecord struct{ Size, Received, Active int64 }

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
