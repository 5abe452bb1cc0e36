package store

import "lanternpost/internal/message"

// streamAnswers is what a stream's record keeps for the rules of its replies.
type streamAnswers struct {
	ForgottenSerial uint64 // the highest serial of a key that it has forgotten
	LastToErase     uint64 // the last text that is deleted once it is taken
	Untagged        uint64 // how many of its last replies were made with IDs, and not with the tags of earlier formats
	Doubted         uint64 // see doubt
	Skipped         uint64 // the numbers of messages that were lost, and that the stream has gone on from
	LastLost        uint64 // the last message that Lost has counted
}

// skippedFrom is added to a stored Skipped, whose place once had another, smaller number.
const skippedFrom = 1 << 32

func (r *streamAnswers) fields(c *codec) {
	skipped := r.Skipped
	if skipped != 0 {
		skipped += skippedFrom
	}
	if numbers(c, &r.ForgottenSerial, &r.LastToErase, &r.Untagged, &r.Doubted, &skipped, &r.LastLost); c.reading {
		r.Skipped = skipped - min(skipped, skippedFrom)
	}
}

type replyRecord struct {
	Tag       message.Hash // its ID
	Key       [16]byte     // the digest of its idempotency key, or zero
	Time      int64
	After     Place  // that its stream had reached, or before format 6 the whole log
	Fetched   uint64 // the chunks of a file that the source has stored
	File      bool
	Erase     bool           // it is deleted once it is taken
	Declined  bool           // the source has had the text, and could make no use of it
	Retried   bool           // other attempts under its key had spools, which must not outlast it
	content                  // only its Size, for a reply that is not in pieces
	KeyNumber uint64         // in the stream's Keys, or zero if it was made before format 4
	Origin    origin         // of a file
	Digested  bool           // Origin is the digest of the content
	Digest    message.Digest // of the content, if that was read as it was sent on
	Tail      []byte         // a reply that is not in pieces, or a file's name
}

func (r *replyRecord) fields(c *codec) {
	c.array(r.Tag[:])
	c.array(r.Key[:])
	numbers(c, &r.Time)
	numbers(c, &r.After)
	digest, hasDigest := r.Digest, r.Digest != message.Digest{} // its halves are in two fields of format 5, which every later release skips
	c.array(digest[:8])
	c.byte(new(uint8))
	numbers(c, &r.Fetched)
	hasKeyNumber, hasOrigin, dated := r.KeyNumber != 0, r.Origin != origin{}, hasDigest
	c.flags(&r.File, &hasKeyNumber, &hasOrigin, &r.Digested, &dated, &r.Erase, &r.Retried, &r.Declined)
	r.content.fields(c, &hasDigest)
	if hasKeyNumber {
		numbers(c, &r.KeyNumber)
	}
	if hasOrigin {
		c.array(r.Origin[:])
	}
	if dated {
		c.array(digest[8:])
	}
	if hasDigest && c.reading {
		r.Digest = digest
	}
	c.rest(&r.Tail)
}

func (r replyRecord) inPieces() bool { return r.File || r.Size > InlineSize }

func (r replyRecord) cost() int64 {
	if r.File {
		return r.Size + int64(len(r.Tail)) + entryCost
	}
	return r.Size + entryCost
}

// taken reports whether the source has stored a reply that is held, or for a file its content.
func (r replyRecord) taken(number, kept uint64) bool {
	if r.File {
		return r.Fetched == message.DownloadLength(r.Size)
	}
	return number <= kept && !r.Declined
}

// reply returns a reply's record, if it is held.
func (t *txn) reply(s *stream, number uint64) (_ replyRecord, held bool) {
	if s.Received.Bytes == 0 {
		return replyRecord{}, false
	}
	return load[replyRecord](t, replyKey(s.alias, number))
}

type keyRecord struct {
	Number  uint64
	request // zero if the key was used before format 4
	Serial  uint64
}

func (r *keyRecord) fields(c *codec) {
	if numbers(c, &r.Number); !c.reading || len(c.data) > 0 {
		c.array(r.Content[:])
		c.array(r.Ref[:])
	}
	// Formats 4 and 5 could add fields of 8 or 16 bytes, so one more byte tells a serial from those.
	if r.Serial != 0 || c.reading && len(c.data) == 9 {
		numbers(c, &r.Serial)
		c.byte(new(uint8))
	} else if c.reading && len(c.data)%8 == 0 {
		c.rest(new([]byte))
	}
}

// numberRecord is a row of the index of file replies.
type numberRecord struct{ Number uint64 }

func (r *numberRecord) fields(c *codec) { numbers(c, &r.Number) }
