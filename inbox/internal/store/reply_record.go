package store

import "lanternpost/internal/message"

// streamAnswers is what a stream's record keeps for the rules of its replies.
type streamAnswers struct {
	ForgottenSerial uint64 // the highest serial of a key that it has forgotten
}

func (r *streamAnswers) fields(c *codec) { numbers(c, &r.ForgottenSerial) }

type replyRecord struct {
	Tag      message.Hash // its series and random bytes, so that a restored inbox cannot repeat a position
	Key      [16]byte     // the digest of its idempotency key, or zero
	Time     int64
	List     [17]byte // unused
	Fetched  uint64   // the chunks of a file that the source has stored
	File     bool
	content         // only its Size, for a reply that is not in pieces
	KeyPlace uint64 // in the stream's Keys, or zero if it was made before format 4
	Origin   origin // of a file; for a reply from before format 4, zero or the digest that its outline will need
	Digested bool   // Origin is the digest of the content
	SentIn   uint32 // unused
	Tail     []byte // a reply that is not in pieces, or a file's name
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
