package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func serialDraft(s *source, serial uint64) Draft {
	return Draft{Stream: s.id, Key: fmt.Sprint("key ", serial), Serial: serial, Erase: true}
}

func TestAnOldRetryIsRefusedWithASerialAndRecognisedWithout(t *testing.T) {
	p, _, s := answerable(t)
	plain := Draft{Stream: s.id, Key: "plain", Erase: true}
	first := p.post(plain)
	p.postFile(serialDraft(s, 1), "gate A")
	var drafts []Draft
	for serial := range uint64(rememberedKeys + 2*trailPage) {
		drafts = append(drafts, serialDraft(s, serial+2))
	}
	last := p.ReplyAll(t.Context(), drafts)[len(drafts)-1].Ref
	if held := p.post(plain); held != first {
		t.Errorf("while the first reply is held, its retry gave %v", held)
	}
	p.take(s)

	if ref, err := p.ReplyFile(t.Context(), serialDraft(s, 1), "plan.txt", 6, strings.NewReader("gate A")); !errors.Is(err, ErrKeyExpired) {
		t.Errorf("an old file gave %v, %v", ref, err)
	}
	got := p.ReplyAll(t.Context(), []Draft{drafts[0], drafts[len(drafts)-1], plain, {Stream: s.id, Serial: 1 << 20}, serialDraft(s, 1<<20)})
	if !errors.Is(got[0].Err, ErrKeyExpired) || got[1].Ref != last || got[2].Ref != first || !errors.Is(got[3].Err, ErrInvalid) || got[4].Err != nil {
		t.Errorf("an old retry, a recent one, an old one with no serial, a serial with no key and a new key gave %v", got)
	}
}

// Requests come at any time and any number of times, in any order of serials, while replies are deleted and copies restored.
func TestNoCopyOfTheStoreTakesAKeyWithASerialTwice(t *testing.T) {
	t.Parallel()
	type copyOfStore struct {
		rows  map[string][]byte
		taken map[uint64]Ref // by serial
	}
	for seed := range uint64(4) {
		p, db, s := answerable(t)
		random, taken := rand.New(rand.NewPCG(seed, 0)), map[uint64]Ref{}
		backups, newest, refused := []copyOfStore{{db.copy(), maps.Clone(taken)}}, uint64(1), 0
		for step := range 40 {
			drafts := make([]Draft, 1200)
			for i := range drafts {
				newest += random.Uint64N(2)
				drafts[i] = serialDraft(s, newest-random.Uint64N(min(newest, []uint64{1, 200, 20000}[random.IntN(3)])))
			}
			for i, result := range p.ReplyAll(t.Context(), drafts) {
				earlier, repeats := taken[drafts[i].Serial]
				if errors.Is(result.Err, ErrKeyExpired) && len(taken) > rememberedKeys {
					refused++
				} else if result.Err != nil || repeats && result.Ref != earlier {
					t.Fatalf("with seed %d, serial %d gave %v, and before that %v", seed, drafts[i].Serial, result, earlier)
				} else {
					taken[drafts[i].Serial] = result.Ref
				}
			}
			newest++
			taken[newest] = p.post(serialDraft(s, newest)) // the highest serial yet is never refused
			if count := p.summary().Replies; count != uint64(len(taken)) {
				t.Fatalf("with seed %d, %d keys have made %d replies", seed, len(taken), count)
			}
			switch choice := random.IntN(4); {
			case step%16 == 15:
				backup := backups[random.IntN(len(backups))]
				db.restore(backup.rows)
				taken = maps.Clone(backup.taken)
			case choice == 0:
				backups = append(backups, copyOfStore{db.copy(), maps.Clone(taken)})
			case choice > 1:
				p.comeBack(s)
				p.take(s)
			}
		}
		if refused == 0 {
			t.Errorf("with seed %d, no key was forgotten", seed)
		}
		p.pass(2 * message.Lifetime)
		if status := testkit.Must(p.Status(t.Context())); status.Bytes != rowCost {
			t.Errorf("with seed %d, in the end the status is %+v", seed, status)
		}
	}
}
