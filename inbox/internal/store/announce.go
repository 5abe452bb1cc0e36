package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
)

// carriers is how many shards pass an announcement on to the other machines. If all did, each machine would
// hear as many as there are machines times shards. A few make up for leaders that have just died.
const carriers = 4

// Announce passes a text to OnAnnounce in every process, and stores nothing.
func (store *Store) Announce(ctx context.Context, text string) error {
	order := rand.Perm(store.count)
	if r := store.replicas; r != nil {
		doubt := func(shard int) int {
			if leader := r.Router.Leader(shard); leader < 0 || r.Router.IsQuiet(leader) {
				return 1
			}
			return 0
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(doubt(a), doubt(b)) })
	}
	return together(store.count, func(i int) error {
		call := announceCall{text: text, onlyBack: i >= carriers}
		err := store.do(ctx, order[i], &call)
		if err == nil && call.echoed {
			store.passOn(&store.Options, order[i], notice{kind: noticeText, number: uint64(call.head), text: []byte(text)})
		}
		return err
	})
}

type announceCall struct {
	smallCall
	text string
	// onlyBack asks for no notice. The answer then has echoed and the shard's head, and follows the same news as the notice would.
	// The seventh release knows neither, and sends the notice.
	onlyBack, echoed bool
	head             Place
}

func (a *announceCall) request(c *codec) {
	if characters(&a.text, c); !c.ended() {
		c.flags(&a.onlyBack)
	}
}

func (a *announceCall) answer(c *codec) {
	if !c.ended() {
		c.flags(&a.echoed)
		numbers(c, &a.head)
	}
}

func (a *announceCall) on(ctx context.Context, s *shard) (err error) {
	text, onlyBack := []byte(a.text), a.onlyBack
	if len(text) > MaxAnnouncement {
		return fmt.Errorf("%w: an announcement has at most %d bytes", ErrInvalid, MaxAnnouncement)
	}
	a.head, err = transact(ctx, s.lane, operation{harmless: true}, func(t *txn) (Place, error) {
		if !onlyBack {
			t.notices = append(t.notices, notice{kind: noticeText, number: uint64(t.Head), text: text})
		}
		return t.Head, nil
	})
	a.echoed = onlyBack && err == nil
	return err
}
