package store

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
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
			testkit.Must(p.shardOf(s.id).beginFile(t.Context(), file, nil))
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

func TestAFileReplysSpoolLastsOnlyAsLongAsItsProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newMemory()
		p, s := start(t, db, roomy).asLeader(), newSource(1)
		p.send(s)
		orphan := Incoming{Body: make([]byte, message.ChunkSize), Of: NewBodyID(), Size: 2 * message.ChunkSize}
		testkit.Must(p.shardOf(s.id).beginFile(t.Context(), postedFile{draft: Draft{Stream: s.id}, content: content{Body: orphan.Of, Size: orphan.Size}}, nil))
		testkit.Must(0, p.shardOf(s.id).spoolPart(t.Context(), s.id, orphan))
		slow, service := io.Pipe()
		go func() {
			time.Sleep(11 * time.Second)
			p.pass(0)
			if rows, _ := db.size(tablePiece); rows > 0 {
				t.Error("the dead process's text is still stored")
			}
			testkit.Must(service.Write([]byte("x")))
			service.Close()
		}()
		if _, err := p.ReplyFile(t.Context(), Draft{Stream: s.id}, "plan", 1, slow); err != nil {
			t.Errorf("a slow file of a live process gave %v", err)
		}
	})
}
