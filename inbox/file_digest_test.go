package inbox

import (
	"crypto/sha256"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// A wrong digest would have a whole copy called spoilt.
func TestAFileIsOfferedWithItsDigestOrWithNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	content := noise(3 * message.ChunkSize)
	sum := sha256.Sum256(content)
	source, posted := r.offer(content)
	id := source.State().ID()
	check(source.Attach(r.ctx, file("scan.pdf", content, "")))
	for _, result := range must(r.ReplyAll(r.ctx, []Outgoing{
		{Stream: id, File: &StoredFile{Stream: id, Ref: must(r.Replies(r.ctx, id, 0, 1))[0].Ref}},
		{Stream: id, File: &StoredFile{Ref: r.all()[1].Ref}},
	})) {
		check(result.Err)
	}
	sentOn, attachment := must(source.Receive(r.ctx)).File, must(source.Receive(r.ctx)).File
	if want := message.Digest(sum[:]); posted.Digest != want || sentOn.Digest != want || attachment.Digest != want {
		t.Errorf("the digests are %x, %x and %x", posted.Digest, sentOn.Digest, attachment.Digest)
	}
}
