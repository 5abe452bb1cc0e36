package store

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestALossCountsOnceWhicheverProcessesHearOfIt(t *testing.T) {
	for _, inBackup := range []bool{false, true} {
		db, s := newMemory(), newSource(1)
		one, other := start(t, db, roomy), start(t, db, roomy)
		if inBackup {
			one.send(s, []byte("kept"))
		}
		backup := db.copy()
		one.send(s, []byte("lost"))
		db.restore(backup)
		hello := s.batch()
		hello.Stream, hello.Shown, hello.Recent = s.id, s.marks, &message.Recent{}
		for _, p := range []process{one, other, one} {
			p.want("its hello", testkit.Must(p.Append(t.Context(), hello)).Refusal, message.ErrLost)
		}
		if claims := one.status().LossClaims; claims != 1 {
			t.Errorf("there are %d claims", claims)
		}
	}
}
