package store

import "lanternpost/internal/message"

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
	Number  uint64 // among the stream's finished attachments, from 1
	Hash    message.Hash
	Removed bool // it was deleted before it was finished
}

func (r *closedRecord) fields(c *codec) {
	numbers(c, &r.Number)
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
