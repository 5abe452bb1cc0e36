package store

import (
	"context"
	"crypto/sha256"
	"hash/maphash"
	"sync"

	"lanternpost/internal/message"
)

// bodyDigest lets a source check a file that was stored without a digest, as an attachment is.
type bodyDigest struct {
	body   BodyID
	digest message.Digest
}

// digestedBodies remembers the last that were worked out, so that a file which goes to many is read once.
type digestedBodies [256]struct {
	sync.Mutex
	bodyDigest
}

// digestForwards reads through the files without a digest that drafts send on. One that cannot be read goes without, since the transaction decides what fails.
func (s *shard) digestForwards(ctx context.Context, drafts []Draft) {
	done := map[FileRef]bodyDigest{}
	for i, d := range drafts {
		if d.File == nil {
			continue
		} else if _, met := done[*d.File]; !met {
			done[*d.File] = s.digestForward(ctx, d)
		}
		drafts[i].read = done[*d.File]
	}
}

func (s *shard) digestForward(ctx context.Context, d Draft) bodyDigest {
	var file *storedFile
	if d.foreign == nil {
		file, _ = s.original(ctx, *d.File)
	} else if from := d.foreign; from.original != nil && from.err == nil && !from.uncopied() {
		file = new(*from.original)
		file.Body = from.copy
	}
	if file == nil || file.digested {
		return bodyDigest{}
	}
	return s.checker(d.Stream).digestOf(file.content)
}

// digestOf reads to the end even if the caller has gone, whose retry then finds the answer.
func (c *checker) digestOf(file content) bodyDigest {
	last := &c.digested[maphash.Comparable(soundSeed, file.Body)%uint64(len(c.digested))]
	last.Lock()
	defer last.Unlock()
	if last.body == file.Body {
		return last.bodyDigest
	}
	sum, count := sha256.New(), message.Chunks(file.Size)
	for first := int64(0); first < count; first += checkedAtOnce {
		pieces, lacks, err := c.readPieces(file.Body, first, min(first+checkedAtOnce, count))
		if lacks || err != nil {
			return bodyDigest{}
		}
		for _, piece := range pieces {
			sum.Write(piece)
		}
	}
	last.bodyDigest = bodyDigest{file.Body, message.Digest(sum.Sum(nil))}
	return last.bodyDigest
}
