package node

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/testnet/plan"
)

// frame starts each message and reply. The rest of the body follows from it, so the
// other end can check every byte.
type frame struct {
	stream     history.StreamID
	number     uint32
	reply      uint32 // as in plan.Message
	replyBytes uint32 // in a reply, isReply
	// replyAt is in milliseconds from time zero: in a message the earliest time for its reply, and in a reply when it was posted.
	replyAt uint32
}

const isReply = 1<<32 - 1

func (f frame) body(size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(f.stream))
	binary.BigEndian.PutUint32(seed[8:], f.number)
	binary.BigEndian.PutUint32(seed[12:], f.reply)
	binary.BigEndian.PutUint32(seed[16:], f.replyBytes)
	binary.BigEndian.PutUint32(seed[20:], f.replyAt)
	binary.BigEndian.PutUint32(seed[plan.FrameBytes:], uint32(size))
	body := make([]byte, plan.FrameBytes+size)
	copy(body, seed[:plan.FrameBytes])
	_, _ = rand.NewChaCha8(seed).Read(body[plan.FrameBytes:])
	return body
}

func parseFrame(body []byte) (f frame, intact bool) {
	if len(body) < plan.FrameBytes {
		return frame{}, false
	}
	f = frame{history.StreamID(binary.BigEndian.Uint64(body)), binary.BigEndian.Uint32(body[8:]), binary.BigEndian.Uint32(body[12:]), binary.BigEndian.Uint32(body[16:]), binary.BigEndian.Uint32(body[20:])}
	return f, bytes.Equal(body, f.body(len(body)-plan.FrameBytes))
}
