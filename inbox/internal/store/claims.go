package store

import (
	"strings"

	"lanternpost/internal/message"
)

const (
	// ClaimKey starts the key of a note by which a reporter begins a deletion. Only deleting makes room, so such notes may pass the limits by claimsRoom.
	ClaimKey   = "claim-"
	claimsRoom = 512 << 10
)

// makeRoomForText is makeRoom for a draft's body.
func (t *txn) makeRoomForText(s *stream, d Draft, size int64) message.Code {
	a := &s.Received
	refusal := t.makeRoom(s, need{account: a, size: size})
	if d.Stream == NotesStream && strings.HasPrefix(d.Key, ClaimKey) && refusal != 0 &&
		a.Borrowed+size <= claimsRoom && a.Bytes+t.remainsIn(s, a)+size-claimsRoom <= t.limits.Quota {
		return 0
	}
	return refusal
}
