package store

import (
	"testing"

	"lanternpost/internal/message"
)

// Format 3 deleted a trimmed file as soon as it was fetched. The upgrade comes before the source says that it has kept the reply.
func TestAFileThatWasFetchedJustBeforeTheUpgradeIsTaken(t *testing.T) {
	p, db, s := answerable(t)
	p.postFile(Draft{Stream: s.id}, "plan")
	p.trimAll()
	file := p.pending(s, 1)[0].Position
	if p.download(s, file); !p.replyNumbered(s, 1).Withdrawn {
		t.Fatal("the file is still held")
	}

	p = start(t, asFormat3(db), roomy)
	s.Taken, s.Kept, s.marks = file, 1, message.SetOf(message.OldMark)
	if p.comeBack(s); !p.replyNumbered(s, 1).Taken || p.summary().RepliesReceived != 1 {
		t.Errorf("the stream is %+v", p.summary())
	}
}
