package store

import (
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// stagingRoom is more than all that can be on its way to a commit. With less free, pieces that are yet to be charged would take chat's room.
const stagingRoom = 256 << 20

// bodiesToStage returns those that will be stored in pieces. A first batch has none, since its stream may not be admitted.
func (b Batch) bodiesToStage() (bodies [][]byte) {
	for _, incoming := range b.Messages {
		if !b.First && len(incoming.Body) > InlineSize && (incoming.Size != 0 || b.Attachment != message.AttachmentID{}) {
			bodies = append(bodies, incoming.Body)
		}
	}
	return bodies
}

// stage has the pieces of some bodies saved outside the lane, so that chat does not wait for them.
// What it returns must be called after their commit.
func (s *shard) stage(bodies ...[]byte) (unstage func()) {
	stager, can := s.db.(kv.Stager)
	if !can || len(bodies) == 0 {
		return func() {}
	} else if free, err := s.db.Free(); err != nil || free-s.Reserve < stagingRoom {
		return func() {}
	}
	var pieces [][]byte
	for _, body := range bodies {
		pieces = slices.AppendSeq(pieces, slices.Chunk(body, message.ChunkSize))
	}
	end := stager.Stage(pieces)
	return func() {
		if wasted := end(); wasted {
			s.deleted.Store(true)
		}
	}
}
