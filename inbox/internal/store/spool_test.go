package store

import (
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAnAttemptOfADeadProcessDoesNotOutlastItsRetry(t *testing.T) {
	piece := make([]byte, message.ChunkSize)
	first := func() Incoming {
		return Incoming{Position: message.Position{Number: 1}, Body: piece, Of: NewBodyID(), Size: 2 * message.ChunkSize}
	}
	for name, play := range map[string]func(process, *source){
		"a file reply": func(p process, s *source) {
			part := first()
			file := postedFile{draft: Draft{Stream: s.id, Key: "plan"}, content: content{Body: part.Of, Size: part.Size}}
			testkit.Must(p.shardOf(s.id).beginFile(t.Context(), file))
			testkit.Must(0, p.shardOf(s.id).spoolPart(t.Context(), s.id, part))
			testkit.Must(0, p.withdraw(s, testkit.Must(p.replyFile(s, string(piece)+string(piece), "plan"))))
		},
		"a large message": func(p process, s *source) {
			p.show(s, Batch{Messages: []Incoming{first()}})
			start := first()
			end := start
			end.Offset = message.ChunkSize
			p.show(s, Batch{Messages: []Incoming{start, end}})
			if deleted := p.readAll(true); len(deleted) != 1 {
				t.Errorf("%d messages were saved", len(deleted))
			}
		},
	} {
		db := newMemory()
		p, s := start(t, db, roomy), newSource(1)
		p.send(s)
		play(p, s)
		if rows, _ := db.size(tablePiece, tableSpool); rows > 0 || p.status().Bytes != p.status().Remembered {
			t.Errorf("%s leaves %d rows, and the status %+v", name, rows, p.status())
		}
	}
}
