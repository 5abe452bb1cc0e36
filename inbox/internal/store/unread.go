package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"

	"lanternpost/internal/base/config"
)

// maxDeletions is how many of the newest stretches of unread deletions are recalled.
const maxDeletions = 4096

// unread recalls, in a file beside the ledger, which deleted entries were never in a page of the log. In any doubt
// an entry counts as having been in one, so no reader is offered what it has had. All cursors here are stored ones.
type unread struct {
	path   string // empty if nothing is recalled
	logger *slog.Logger
	others func() int

	mu sync.Mutex // held while the file is written, so that no page leaves first
	unreadRecord
	unsure bool // pages that it knows nothing of may have gone past Paged
}

type unreadRecord struct {
	// Paged is the furthest cursor that was in a page, or that a reader has shown.
	Paged Cursor `json:"paged"`
	// Followed means that a reader has shown a cursor. From then on a page from 0 is only a look, until one reads on from it.
	Followed bool `json:"followed"`
	// Exact means that no page goes past Paged before the file is written again.
	Exact   bool      `json:"exact"`
	Deleted stretches `json:"deleted,omitempty"`
	Offers  []offer   `json:"offers,omitempty"` // in the order of At
	// Looked is the furthest cursor that was in a look, and Unseen the part of Deleted beyond Paged that was in none.
	Looked Cursor    `json:"looked,omitzero"`
	Unseen stretches `json:"unseen,omitempty"`
	// Rewound has the parts of the log that a reader was sent back over, if it may have passed some of Deleted there.
	Rewound stretches `json:"rewound,omitempty"`
}

func (u *unread) open(options Options) {
	u.path, u.logger, u.others = options.Ledger+".unread", options.Logger, options.Others
	if text, err := config.ReadFile(u.path); err != nil || json.Unmarshal(text, &u.unreadRecord) != nil {
		u.unreadRecord = unreadRecord{}
	}
	u.unsure = !u.Exact
}

// change runs apply, and writes the file if that says so. While other processes serve pages, nothing can be known.
func (u *unread) change(apply func() (write bool)) {
	if u.path == "" {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.others != nil && u.others() > 0 {
		if u.unsure = true; !u.Exact && len(u.Deleted) == 0 && !slices.ContainsFunc(u.Offers, offer.stands) {
			return
		}
		u.Exact, u.Deleted, u.Unseen = false, nil, nil
		for i := range u.Offers {
			u.Offers[i].Withdrawn = true
		}
	} else if !apply() {
		return
	}
	u.Unseen.cut(1, u.Paged)
	u.Deleted, u.Unseen, u.Rewound = u.Deleted.last(maxDeletions), u.Unseen.last(maxDeletions), u.Rewound.last(maxDeletions)
	text, _ := json.Marshal(u.unreadRecord) // it has only numbers and flags
	if err := config.WriteSecret(u.path, text); err != nil {
		u.logger.Warn("the record of unread deletions cannot be kept, so after a restore the service may have to read from 0", "error", errors.Join(err, os.Remove(u.path)))
	}
}

// settleUnread writes how far pages have come. Every head must have just been seen, since it bounds the pages that are unknown.
func (store *Store) settleUnread() {
	u, head := &store.log.ledger.unread, store.log.ledger.furthest()
	for _, s := range store.shards {
		s.mu.Lock()
		head = max(head, s.seen.head)
		s.mu.Unlock()
	}
	u.change(func() (write bool) {
		if u.unsure {
			u.Paged, u.unsure = max(u.Paged, head), false
		}
		write, u.Exact = !u.Exact, true
		return write
	})
}

// flush is settleUnread, for a process that has not looked at the heads.
func (u *unread) flush() {
	u.change(func() (write bool) {
		write, u.Exact = !u.Exact && !u.unsure, !u.unsure
		return write
	})
}

// noteDeleting comes before the entries in some spans are deleted.
func (u *unread) noteDeleting(spans ...span) {
	u.change(func() (write bool) {
		for _, deleted := range spans {
			if deleted.to > u.Paged && !u.unsure {
				u.Deleted.add(max(deleted.from, u.Paged+1), deleted.to)
				u.Exact, write = true, true
				if deleted.to > u.Looked {
					u.Unseen.add(max(deleted.from, u.Looked+1), deleted.to)
				}
			}
		}
		return write
	})
}

// notePage comes before a page leaves.
func (u *unread) notePage(after Cursor, page []Entry) {
	u.change(func() (write bool) {
		if after != 0 && !u.Followed {
			write, u.Followed = true, true
		}
		if after > u.Paged { // the looks up to there may have been this reader's
			u.Unseen.cut(1, u.Paged)
			u.Deleted.cut(u.Paged+1, after)
			for _, part := range u.Unseen {
				u.Deleted.add(part[0], part[1])
			}
			write, u.Paged = true, after
		}
		if len(page) == 0 {
			return write
		} else if last := page[len(page)-1].Cursor; last > u.Paged && (after != 0 || !u.Followed) {
			write, u.Paged, u.Exact = write || u.Exact, last, false
		} else if last > max(u.Paged, u.Looked) {
			write, u.Looked = true, last
		}
		for _, entry := range page {
			own := u.ownLocked(entry.Cursor)
			u.Unseen.cut(own, own)
			write = u.Deleted.cut(own, own) || write
		}
		for i, o := range u.Offers {
			if _, inPlace := slices.BinarySearchFunc(page, o.Own, byCursor); inPlace && o.stands() {
				u.Offers[i].Withdrawn, write = true, true
			}
		}
		return write
	})
}

func byCursor(e Entry, c Cursor) int { return cmp.Compare(e.Cursor, c) }

// stretches are spans of cursors.
type stretches = runs[Cursor]
