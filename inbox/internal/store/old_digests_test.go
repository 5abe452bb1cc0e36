package store

import (
	"errors"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAKeyOfFormat3RefusesOtherContentOfTheSameSizeOnceItsReplyIsDeleted(t *testing.T) {
	s := newSource(1)
	for name, post := range map[string]func(process, string) (uint64, error){
		"text": func(p process, start string) (uint64, error) {
			return p.Reply(t.Context(), s.id, []byte(start+strings.Repeat(".", 2*message.ChunkSize)), "key")
		},
		"file": func(p process, content string) (uint64, error) { return p.replyFile(s, content, "key") },
	} {
		db, _ := oldStoreWithAKey(t, s, func(p process) (uint64, error) { return post(p, "gate A") })
		p := start(t, db, roomy)
		testkit.Must(0, p.Withdraw(t.Context(), s.id, 1))
		if number, err := post(p, "gate A"); number != 1 {
			t.Errorf("a repeat of a %s gave %d, %v", name, number, err)
		}
		if number, err := post(p, "gate B"); !errors.Is(err, ErrConflict) {
			t.Errorf("another %s gave %d, %v", name, number, err)
		}
	}
}

func TestAStoreSaysThatItHasForgottenAKeyOfFormat3(t *testing.T) {
	s := newSource(1)
	post := func(p process) (uint64, error) { return p.Reply(t.Context(), s.id, []byte("gate A"), "key") }
	db, _ := oldStoreWithAKey(t, s, post)
	p := start(t, db, roomy)
	testkit.Must(0, p.Withdraw(t.Context(), s.id, 1))
	for range remembered + trailPage {
		if forgotten := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0].KeysForgotten; forgotten != 0 || testkit.Must(post(p)) != 1 {
			t.Fatalf("the key counts as new, or %d count as forgotten", forgotten)
		}
		testkit.Must(p.Reply(t.Context(), s.id, nil, ""))
	}
	if forgotten := testkit.Must(p.Streams(t.Context(), message.StreamID{}, 1))[0].KeysForgotten; forgotten != 1 {
		t.Errorf("%d keys count as forgotten", forgotten)
	}
}
