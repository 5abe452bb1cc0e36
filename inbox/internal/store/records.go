package store

import (
	"lanternpost/internal/message"
)

// header is written only in lane 0's turn. Its first byte is the version in every format.
type header struct {
	Version   uint8
	Upgrading bool
	Secret    [32]byte
	Place     shardPlace
	Clock     clockRecord
	// Term is the newest term. Until that has an entry, the head is still in Former.
	Term, Former termRecord
	Seeds        [2][16]byte // of the challenges in force, newest first
}

func (h *header) fields(c *codec) {
	c.byte(&h.Version)
	c.flags(&h.Upgrading)
	c.array(h.Secret[:])
	c.byte(&h.Place.Index)
	c.byte(&h.Place.Count)
	numbers(c, &h.Clock.Time)
	numbers(c, &h.Clock.Disagreement)
	numbers(c, &h.Term.Start, new(Cursor), &h.Former.Start, new(Cursor)) // two are no longer used
	c.array(h.Seeds[0][:])
	c.array(h.Seeds[1][:])
}

// laneRecord is a tally: what one lane, or those in one seat, have added to the store's totals.
type laneRecord struct {
	Head       Cursor // the last that it issued
	Floor      Cursor // another database has come this far, and this one issues only later cursors
	Bytes      int64
	Remembered int64 // of those, what deleting does not free
	LossClaims uint64
}

func (r *laneRecord) fields(c *codec) {
	numbers(c, &r.Head, &r.Floor)
	numbers(c, &r.Bytes, &r.Remembered)
	numbers(c, &r.LossClaims)
}

// rosterRecord lists a stream, and stays for a while after the rest of it is forgotten.
type rosterRecord struct {
	Ended message.Day // its expiry, once it is forgotten
}

func (r *rosterRecord) fields(c *codec) { numbers(c, &r.Ended) }

// account is what one side of a conversation holds.
type account struct {
	Bytes    int64 // against the quota
	Borrowed int64 // of those, from the shared reserve
}

type streamRecord struct {
	Expiry       message.Day // the end of a period, so that it does not date the stream
	Late, Banned bool        // Late means that it began while space was short
	Outlined     bool        // some key of its has an outline
	Lost         uint64      // messages that a restore took, and that the source has gone on after

	Sent, Received account // from the source, and for it
	Declared       int64   // what its unfinished uploads will cost when whole, but for those begun before format 4
	Entries        int64
	Newest         []indexed // the last of its entries, which are not in tableIndex

	Kept      uint64           // replies that the source's application has stored
	Inherited uint64           // replies from before format 4
	Dismissed uint64           // replies up to this one are deleted as soon as they are taken
	LastFile  message.Position // the last finished attachment: its place, and its ID
	Fences    fences

	Messages trail // their hashes
	Replies  trail // their tags, each with the digest of its key if it is from before format 4
	Keys     trail // the digests of the replies' keys, each with its reply's number
	Files    trail // the IDs of the uploads that have ended
}

// indexed is an entry as its stream knows it.
type indexed struct {
	Cursor Cursor
	indexRecord
}

type indexRecord struct{ Time int64 }

func (r *indexRecord) fields(c *codec) { numbers(c, &r.Time) }

func (r *streamRecord) fields(c *codec) {
	numbers(c, &r.Expiry)
	hasKeys, uploading, answered := r.Keys.Count > 0, r.Declared != 0, r.Inherited != r.Replies.Count
	fenced := len(r.Fences.Latest) > 0
	c.flags(&r.Late, &r.Banned, &hasKeys, &uploading, &r.Outlined, &answered, &fenced)
	numbers(c, &r.Sent.Bytes, &r.Sent.Borrowed, &r.Received.Bytes, &r.Received.Borrowed, &r.Entries)
	numbers(c, &r.Lost, &r.Kept, &r.Dismissed)
	c.positions(&r.LastFile)
	r.Messages.fields(c, messageTrail)
	r.Replies.fields(c, replyTrail)
	r.Files.fields(c, fileTrail)
	if hasKeys {
		r.Keys.fields(c, keyTrail)
		c.damaged = c.damaged || r.Keys.Count == 0
	}
	if uploading {
		numbers(c, &r.Declared)
		c.damaged = c.damaged || r.Declared == 0
	}
	if answered {
		numbers(c, &r.Inherited)
		c.damaged = c.damaged || r.Inherited == r.Replies.Count
	} else {
		r.Inherited = r.Replies.Count
	}
	if fenced {
		r.Fences.fields(c)
	}
	count := uint8(len(r.Newest))
	if c.byte(&count); c.reading {
		r.Newest = make([]indexed, count)
	}
	for i := range r.Newest {
		numbers(c, &r.Newest[i].Cursor)
		r.Newest[i].fields(c)
	}
}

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
	c.flags(append([]*bool{&r.Shared}, flags...)...)
}

type shareRecord struct{ Holders int64 }

func (r *shareRecord) fields(c *codec) { numbers(c, &r.Holders) }

type entryRecord struct {
	Stream  message.StreamID
	Number  uint64 // 0 for an attachment
	Time    int64
	content           // zero for a message that is not in pieces
	ID      MessageID // zero if it was saved before format 4
	Tail    []byte    // a message that is not in pieces, or an attachment's name
}

func (r *entryRecord) fields(c *codec) {
	c.array(r.Stream[:])
	numbers(c, &r.Number)
	numbers(c, &r.Time)
	hasID := r.ID != MessageID{}
	if r.content.fields(c, &hasID); hasID {
		c.array(r.ID[:])
	}
	c.rest(&r.Tail)
}

type replyRecord struct {
	Tag      message.Hash // its series and random bytes, so that a restored inbox cannot repeat a position
	Key      [16]byte     // the digest of its idempotency key, or zero
	Time     int64
	List     listID // where it is until it is dismissed
	Fetched  uint64 // the chunks of a file that the source has stored
	File     bool
	content           // only its Size, for a reply that is not in pieces
	KeyPlace uint64   // in the stream's Keys, or zero if it was made before format 4
	Origin   origin   // of a file; for a reply from before format 4, zero or the digest that its outline will need
	Digested bool     // Origin is the digest of the content
	SentIn   termDate // when a reply from an earlier term was last sent, or zero
	Tail     []byte   // a reply that is not in pieces, or a file's name

	keyMark uint32 // of a draft, whose keyRecord stores it
}

func (r *replyRecord) fields(c *codec) {
	c.array(r.Tag[:])
	c.array(r.Key[:])
	numbers(c, &r.Time)
	c.array(r.List[:])
	numbers(c, &r.Fetched)
	hasPlace, hasOrigin, sent := r.KeyPlace != 0, r.Origin != origin{}, r.SentIn != 0
	c.flags(&r.File, &hasPlace, &hasOrigin, &r.Digested, &sent)
	r.content.fields(c)
	if hasPlace {
		numbers(c, &r.KeyPlace)
	}
	if hasOrigin {
		c.array(r.Origin[:])
	}
	if sent {
		numbers(c, &r.SentIn)
	}
	c.rest(&r.Tail)
}

type keyRecord struct {
	Number  uint64
	request          // zero if the key was used before format 4, or then its reply's outline
	Whole   [16]byte // with an outline of a reply in pieces, a digest of all its content, if that is known
	Mark    uint32   // see keyMarkOf; zero if the key was used before format 5

	outlined bool // which its place says
}

func (r *keyRecord) fields(c *codec) {
	if numbers(c, &r.Number); !c.reading || len(c.data) > 0 {
		c.array(r.Content[:])
		c.array(r.Ref[:])
	}
	if r.Whole != [16]byte{} || c.reading && len(c.data) >= len(r.Whole) {
		c.array(r.Whole[:])
	}
	if r.Mark != 0 || c.reading && len(c.data) > 0 {
		numbers(c, &r.Mark)
	}
}

type uploadRecord struct {
	content
	Received int64
	Active   int64
	Chunks   trail // their hashes
	Name     []byte
}

func (r *uploadRecord) fields(c *codec) {
	r.content.fields(c)
	numbers(c, &r.Received, &r.Active)
	r.Chunks.fields(c, chunkTrail)
	c.rest(&r.Name)
}

// closedRecord is what recognises the retry of an upload that has ended.
type closedRecord struct {
	Place   uint64 // among the stream's finished attachments, from 1
	Hash    message.Hash
	Removed bool // it was deleted before it was finished
}

func (r *closedRecord) fields(c *codec) {
	numbers(c, &r.Place)
	c.array(r.Hash[:])
	c.flags(&r.Removed)
}

type spoolRecord struct {
	Size, Received, Active int64
	Reply                  bool     // it is charged to what the stream receives
	Shared                 bool     // as in content
	Key                    [16]byte // as in replyRecord
}

func (r *spoolRecord) fields(c *codec) {
	numbers(c, &r.Size, &r.Received, &r.Active)
	hasKey := r.Key != [16]byte{}
	if c.flags(&r.Reply, &r.Shared, &hasKey); hasKey {
		c.array(r.Key[:])
	}
}
