package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAKeyStandsForOneContentWhetherOrNotItsReplyIsHeld(t *testing.T) {
	for _, databases := range []int{1, 2} {
		p := startOn(t, memories(databases), roomy)
		posts := []func(process, *source) (uint64, error){postsText("gate A"), postsText("gate B"), postsText(""), postsFile("gate A"), postsFile("gate B"), postsFile("")}
		for _, attachment := range p.twoAttachments(sourceIn(databases-1, 100)) {
			posts = append(posts, func(p process, s *source) (uint64, error) { return p.forward(s, attachment.Ref()) })
		}
		for first := range posts {
			s := sourceIn(0, first)
			p.send(s)
			testkit.Must(posts[first](p, s))
			for _, state := range []string{"held", "deleted"} {
				for second, post := range posts {
					if number, err := post(p, s); second == first && number != 1 || second != first && !errors.Is(err, ErrConflict) {
						t.Errorf("with %d databases, post %d after post %d, which is %s, gave %d, %v", databases, second, first, state, number, err)
					}
				}
				testkit.Must(0, p.withdraw(s, 1))
			}
		}
	}
}

func TestRepliesWithoutKeysPushNoKeyOut(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s)
	drafts := make([]Draft, rememberedKeys+remembered)
	for i := range drafts {
		drafts[i].Stream = s.id
	}
	drafts[0].Key = "only"
	first := p.ReplyAll(t.Context(), drafts)[0].Ref
	p.take(s)
	p.trimAll()
	if ref := p.post(drafts[0]); ref != first {
		t.Errorf("the stream's only key gave reply %v", ref)
	}
	p.pass(2 * message.Lifetime)
	if status := p.status(); status.Bytes != rowCost {
		t.Errorf("in the end the status is %+v", status)
	}
}

func TestARepeatedForwardGoesByItsFilesIDAndNotItsPlace(t *testing.T) {
	p, _, s := answerable(t)
	attachments := p.twoAttachments(s)
	file, inItsPlace := attachments[0], NewRef(uint64(attachments[0].Place), attachments[1].ID)
	for ref, want := range map[Ref]error{inItsPlace: ErrNotFound, {Number: uint64(file.Place)}: ErrInvalid} {
		if _, err := p.forward(s, ref); !errors.Is(err, want) {
			t.Errorf("%v gave %v", ref, err)
		}
	}
	testkit.Must(p.forward(s, file.Ref()))
	p.trimAll()
	elsewhere := NewRef(uint64(file.Place)+100, file.ID).Short()
	if _, err := p.forward(s, inItsPlace); !errors.Is(err, ErrConflict) || testkit.Must(p.forward(s, elsewhere)) != 1 {
		t.Errorf("once it is deleted, another file in its place gave %v, or its own ID added a reply", err)
	}
}

// A service that crashes, or gets no answer, answers its whole page again.
func TestAPageOfRepliesToOneStreamCanBeRepeated(t *testing.T) {
	t.Parallel()
	p, _, s := answerable(t)
	for page := range 2 {
		drafts := make([]Draft, MaxPage)
		for i := range drafts {
			drafts[i] = Draft{Stream: s.id, Key: fmt.Sprint(page, i), Erase: true}
		}
		first := p.ReplyAll(t.Context(), drafts)
		p.take(s)
		p.pass(0)
		if again := p.ReplyAll(t.Context(), drafts); first[0].Err != nil || !slices.Equal(again, first) || p.summary().ReplyBytes != 0 {
			t.Fatalf("the first reply gave %v, and then %v", first[0], again[0])
		}
	}
}

func TestATrailOfKeysGrowsFromTheLengthOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	const earlier = remembered + 3*trailPage + 1
	p, _, s := answerable(t)
	testkit.Must(0, p.shardOf(s.id).update(t.Context(), s.id, operation{}, func(t *txn, s *stream) error {
		keys := t.keys(s)
		keys.mostExtra = 0
		for range earlier {
			keys.add(make([]byte, keys.size))
		}
		return nil
	}))
	gone := p.summary().KeysForgotten
	for count := uint64(earlier + 1); count < earlier+rememberedKeys; count++ {
		p.post(serialDraft(s, count))
		if got, want := p.summary().KeysForgotten, max(gone+rememberedKeys, (count-1)/trailPage*trailPage)-rememberedKeys; got != want {
			t.Fatalf("of %d keys it has forgotten %d, and not %d", count, got, want)
		}
	}
	p.take(s)
	if p.pass(2 * message.Lifetime); p.status().Bytes != rowCost {
		t.Errorf("in the end the status is %+v", p.status())
	}
}
