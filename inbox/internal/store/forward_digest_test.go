package store

import (
	"crypto/sha256"
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAnAttachmentIsSentOnWithItsDigestInEachDatabase(t *testing.T) {
	p, content := startOn(t, memories(2), roomy), testkit.Random((checkedAtOnce+1)*message.ChunkSize+1)
	sources, sum := []*source{sourceIn(0, 0), sourceIn(1, 1)}, sha256.Sum256(content)
	upload := uploadOf(message.AttachmentID{1}, content)
	upload.Messages = chained(message.Position{}, slices.AppendSeq([][]byte{upload.Messages[0].Body}, slices.Chunk(content, message.ChunkSize))...)
	p.show(sources[0], upload)
	attachment := FileRef{Ref: p.entries()[0].Ref()}
	for _, s := range sources {
		p.send(s)
		first := p.post(Draft{Stream: s.id, Key: "key", File: &attachment})
		reply := FileRef{Stream: s.id, Ref: p.replyNumbered(s, 1).Ref()}
		if p.post(Draft{Stream: s.id, Key: "key", File: &reply}) != first {
			t.Error("the same file under its other ref is no repeat")
		}
		p.post(Draft{Stream: s.id, File: &reply})
		for number := range uint64(2) {
			if got := p.replyNumbered(s, number+1).Digest; got != message.Digest(sum[:]) {
				t.Errorf("reply %d has the digest %x", number+1, got)
			}
		}
	}
}
