package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// formatVersion covers every key in this file and every record. upgrade.go
// reads versions 1 and 2. Later ones only add to version 3, whose rows stay in place.
// A replicated store keeps to lastWithLongRecords until every machine reads a later one.
const (
	formatVersion       = kv.Format
	oldestInPlace       = 3
	firstWithMarks      = 6
	lastWithLongRecords = 7
)

// A key is a table's byte and then the fields shown. A database cannot hide keys, and copies
// them into files of its own, so none holds a time or a size, and only the roster names a stream.
// Elsewhere a stream goes by its alias, and a body by a random ID that is deleted with it.
const (
	tableHold      = '0' // see hold.go; no earlier format has used this byte
	tableChart     = '1' // → the map of machines, in the first shard, once it has changed
	tableHeader    = 'A' // → header
	tableOldTerms  = 'B' // of earlier formats, which tidy deletes
	tableOldCopy   = 'C' // likewise
	tableAgeing    = 'D' // → ageing, after 'e' and 'u' the other watches, and see oldLeapKey
	tableUntidy    = 'E' // → the key from which tidy goes on, until it has ended
	tableVerdict   = 'F' // kind, the last byte of its owners → verdict
	tableArchive   = 'G' // alias, kind, path or ID → as archive.go says of each kind
	tableClaim     = 'H' // alias, or its first two bytes if the stream is unknown → lossClaim
	tableUnerased  = 'Z' // alias → numberRecord, the first of its kept replies that may be due for erasing, if a commit has left any
	tableLane      = 'a' // tally → laneRecord
	tableRoster    = 'b' // stream ID → rosterRecord
	tableStream    = 'c' // alias → streamRecord
	tableLog       = 'd' // place → entryRecord
	tableIndex     = 'e' // alias, place → indexRecord, unless the stream's record lists it
	tableReply     = 'f' // alias, number → replyRecord, until the reply is deleted
	tableKey       = 'g' // keyed digest of a stream and an idempotency key → keyRecord
	tableOldTrims  = 'h' // of earlier formats, which tidy deletes
	tableUpload    = 'i' // alias, attachment → uploadRecord, while it is unfinished
	tableClosed    = 'j' // alias, attachment → closedRecord, afterwards
	tableSpool     = 'k' // alias, body → spoolRecord, while its pieces arrive
	tablePiece     = 'l' // body, number → part of a file, or of a large message or reply
	tableShare     = 'm' // body → shareRecord, if several replies or entries have held it
	tableTrail     = 'n' // alias or body, kind, page → part of a trail
	tableArrivals  = 'o' // alias → the first page of arrivals, unless the stream's Kept says it all
	tableLeftover  = 'p' // body → leftoverRecord, while a deleted body still has pieces
	tableSpared    = 'q' // alias → sparedFiles, if it has any
	tableUnlisted  = 'r' // → 1, until the arrivals have what format 3 held or had deleted
	tableMark      = 's' // alias, page → marks that a stream has had
	tableTokens    = 't' // → tokensRecord, in the first shard
	tableUntaken   = 'u' // alias, page → the arrivals of 1,024 replies, after the first page
	tableFileReply = 'v' // keyed digest of a stream and a held, keyed file reply's ID → numberRecord
	tableOldSaves  = 'w' // alias → three marks that format 6 kept, until the stream's marks go
	tableConsumer  = 'x' // a consumer's runs of acknowledged places
	tableTicket    = 'y' // machine, run, serial → ticketRecord, until that machine's next sweep
	// Earlier versions may have left one row in table 'z'.
)

type key = []byte

// keyBuilder puts a key together, field by field.
type keyBuilder []byte

func in(table byte) keyBuilder { return append(make(keyBuilder, 0, 33), table) }

func (k keyBuilder) id(id [16]byte) keyBuilder  { return append(k, id[:]...) }
func (k keyBuilder) byte(b byte) keyBuilder     { return append(k, b) }
func (k keyBuilder) number(n uint64) keyBuilder { return binary.BigEndian.AppendUint64(k, n) }

// end returns the first key after all those that start with k.
func (k keyBuilder) end() key { return kv.End(k) }

// after returns the first key after k.
func after(k key) key { return kv.After(k) }

// lastNumber returns the number that ends k.
func lastNumber(k key) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// lastID returns the ID that ends k.
func lastID(k key) [16]byte { return [16]byte(k[len(k)-16:]) }

func logKey(place Place) key                { return in(tableLog).number(uint64(place)) }
func replyKey(a alias, number uint64) key   { return in(tableReply).id(a).number(number) }
func pieceKey(body BodyID, index int64) key { return in(tablePiece).id(body).number(uint64(index)) }
func indexKey(a alias, place Place) key     { return in(tableIndex).id(a).number(uint64(place)) }
func spoolKey(a alias, body BodyID) key     { return in(tableSpool).id(a).id(body) }
func rosterKey(stream message.StreamID) key { return in(tableRoster).id(stream) }
func idempotencyKey(digest [16]byte) key    { return in(tableKey).id(digest) }
func uploadKey(a alias, id [16]byte) key    { return in(tableUpload).id(a).id(id) }
func closedKey(a alias, id [16]byte) key    { return in(tableClosed).id(a).id(id) }
func shareKey(body BodyID) key              { return in(tableShare).id(body) }
func streamKey(a alias) key                 { return in(tableStream).id(a) }
func arrivalsKey(a alias) key               { return in(tableArrivals).id(a) }
func sparedKey(a alias) key                 { return in(tableSpared).id(a) }
func leftoverKey(body BodyID) key           { return in(tableLeftover).id(body) }
func totalsKey() key                        { return in(tableLane).byte(0) }

// alias is a stream's ID, enciphered under the store's secret.
type alias [16]byte

// names makes the parts of keys that only a holder of the store's secret can interpret.
type names struct {
	secret [32]byte // a key for aliases, and then one for digests
	block  cipher.Block
	macs   sync.Pool // of *digester, since keying one costs more than using it
}

type digester struct {
	hash.Hash
	buffer [64]byte
}

func newNames(secret [32]byte) *names {
	block, _ := aes.NewCipher(secret[:16]) // the length is right
	return &names{secret, block, sync.Pool{New: func() any { return &digester{Hash: hmac.New(sha256.New, secret[16:])} }}}
}

func (n *names) alias(stream message.StreamID) alias { return n.encipher(stream) }

func (n *names) encipher(id [16]byte) [16]byte {
	n.block.Encrypt(id[:], id[:])
	return id
}

func (n *names) decipher(id [16]byte) [16]byte {
	n.block.Decrypt(id[:], id[:])
	return id
}

// streamOf returns the stream whose alias follows the table's byte in k.
func (n *names) streamOf(k key) (stream message.StreamID) {
	n.block.Decrypt(stream[:], k[1:17])
	return stream
}

// digest returns a keyed digest of something that belongs to a stream.
func (n *names) digest(table byte, stream message.StreamID, of [16]byte) [16]byte {
	mac := n.macs.Get().(*digester)
	defer n.macs.Put(mac)
	mac.Reset()
	mac.Write(keyBuilder(mac.buffer[:0]).byte(table).id(stream).id(of))
	return [16]byte(mac.Sum(mac.buffer[:0]))
}

// sum returns a keyed digest of any parts.
func (n *names) sum(parts ...[]byte) [32]byte {
	mac := n.macs.Get().(*digester)
	defer n.macs.Put(mac)
	mac.Reset()
	for _, part := range parts {
		mac.Write(part)
	}
	return [32]byte(mac.Sum(mac.buffer[:0]))
}

// idempotency returns what stands for a reply's key, or zero for none.
func (n *names) idempotency(stream message.StreamID, text string) [16]byte {
	if text == "" {
		return [16]byte{}
	}
	plain := sha256.Sum256([]byte(text)) // which is all that earlier formats kept
	return n.digest(tableKey, stream, [16]byte(plain[:]))
}
