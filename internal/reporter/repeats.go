package reporter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// mostCompared is the largest file that a list or a page fetches, only to see whether it repeats another.
const mostCompared = 256 << 10

// likeness is how a tip compares with the earlier ones. It leaves aside who else can open it,
// since the reporters may have changed between two runs of a send.
type likeness struct {
	Label    string    // a digest of a file's tag, name and size
	Digest   string    // of its label and content, if it was read to its end
	First    inbox.Ref // the tip that it repeats, if any
	Namesake bool      // it is a file with an earlier one's label, and was too large to compare
}

// repeats is what a Thread has met of a stream's tips.
type repeats struct {
	read  map[string]inbox.Ref // by digest, the first of those that were read to their ends
	files map[string]inbox.Ref // by label, the first file that has it, or zero once that is read
}

func (r repeats) restore(ref inbox.Ref, like likeness) {
	if _, met := r.files[like.Label]; like.Label != "" && !met {
		r.files[like.Label] = ref
	}
	if like.Digest != "" {
		r.read[like.Digest] = cmp.Or(like.First, ref)
	}
}

func digestOf(parts ...any) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%#v", parts)))
}

// compare reads a file on only if an earlier one has its label, and neither is over the limit.
func (t *Thread) compare(ctx context.Context, ref inbox.Ref, opened *seal.Opened, item Item, limit int64) (like likeness, _ error) {
	if item.File != nil {
		met := false
		like.Label = digestOf(opened.Tag, item.File.Name, item.File.Size)
		for _, label := range []string{like.Label, digestOf(cmp.Or(opened.Was, opened.Tag), item.File.Name, item.File.Size)} {
			first, has := t.repeats.files[label]
			if met = met || has; first != (inbox.Ref{}) && item.File.Size <= limit {
				t.repeats.files[label] = inbox.Ref{}
				_ = t.with(ctx, fileAt(first), func(earlier *seal.Opened) error {
					return t.repeats.firstOf(first, earlier.Label, earlier, new(likeness))
				}) // or else a second counts as new
			}
		}
		if like.Namesake = met && item.File.Size > limit; !met {
			t.repeats.files[like.Label] = ref
		}
		if !met || like.Namesake {
			return like, nil
		}
		t.repeats.files[like.Label] = inbox.Ref{}
	}
	err := t.repeats.firstOf(ref, opened.Label, io.MultiReader(bytes.NewReader(item.Text), opened), &like)
	return like, err
}

func (r repeats) firstOf(ref inbox.Ref, label seal.Label, content io.Reader, like *likeness) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, content); err != nil {
		return err
	}
	under := func(tag string) string { return digestOf(tag, label.IsFile, string(label.Name), string(sum.Sum(nil))) }
	like.Digest = under(label.Tag)
	if like.First = r.read[like.Digest]; label.Was != "" {
		like.First = cmp.Or(like.First, r.read[under(label.Was)])
	}
	r.read[like.Digest] = cmp.Or(like.First, ref)
	return nil
}
