package conversation

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
)

// Download saves the files of some replies that a handler has had. lanternpost.Conversation.Download describes it.
func Download(ctx context.Context, call Call, file *File, into string, ids []string) ([]Reply, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	found := map[string]Reply{}
	r := &reader{chosen: ids, Receiving: Receiving{
		Call: call, File: file, Into: into, All: true, HasFile: func(Reply) bool { return false },
		Has: func(string) (bool, error) { return true, nil }, // whoever names a reply has had it
		Handle: func(reply Reply) error {
			for _, name := range namesOf(reply.ID) {
				if found[name].Path == "" { // a forgery may have come under the same name
					found[name] = reply
				}
			}
			return nil
		},
	}}
	err := r.awaitHandler(ctx)
	if err == nil {
		err = r.run(ctx, func(ctx context.Context, l Line, _ int) error {
			for _, p := range []pass{{all: true, untaken: true}, {all: true}, {all: true, untaken: true, ahead: true}} {
				if !slices.ContainsFunc(ids, func(id string) bool { return found[id].Path == "" }) {
					break
				} else if _, err := r.lookAgain(ctx, l.Stored(), p); err != nil {
					return err
				} else if err := r.finishDownloads(ctx); err != nil {
					return err
				}
			}
			r.sweep()
			return nil
		})
	}
	replies := make([]Reply, len(ids))
	var unsaved error
	for i, id := range ids {
		if replies[i] = found[id]; replies[i].Path == "" {
			replies[i].ID = cmp.Or(replies[i].ID, id)
			unsaved = errors.Join(unsaved, fmt.Errorf("reply %s was not saved: %w", folder.Code(id), cmp.Or(replies[i].Rejected, r.whyUnfound(id))))
		}
	}
	return replies, cmp.Or(err, unsaved)
}

var errNoFile = fmt.Errorf("the inbox has no such file%.0w", message.ErrRemoved)

// ErrUnshown means that the inbox has a chosen reply, which no handler has had from this copy of the conversation.
var ErrUnshown = errors.New("it has yet to be received")

func (r *reader) whyUnfound(id string) error {
	if slices.Contains(r.unshown, id) {
		return ErrUnshown
	}
	return errNoFile
}

// standingOf takes a reply's ID or its code.
func standingOf(known *book, id string) standing {
	for name, s := range known.standings {
		if s != unseen && folder.Code(hex.EncodeToString(name[:])) == folder.Code(id) {
			return s
		}
	}
	return unseen
}

// awaitHandler lets a call that has only just handed over a chosen reply store that.
func (r *reader) awaitHandler(ctx context.Context) error {
	known := newBook()
	if err := known.refresh(&r.File.Conversation); err != nil {
		return err
	}
	if !slices.ContainsFunc(r.chosen, func(id string) bool { return standingOf(known, id)&doubtful != 0 }) {
		return nil
	}
	done, err := r.TakeTurn(ctx, repliesJob)
	if err == nil {
		done()
	}
	return err
}

func (r *reader) isChosen(reply *arrival, p pass) bool {
	named := *reply
	if reply.isText() || (&batch{reader: r}).identify(&named) != nil {
		return false
	}
	names := namesOf(named.idOf(named.name))
	if reply.Withdrawn && p.untaken || !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(r.chosen, name) }) {
		return false
	} else if r.book.standings[named.name] == unseen && !reply.Withdrawn {
		r.unshown = append(r.unshown, names...)
	}
	return r.book.standings[named.name] != unseen
}

func namesOf(id string) []string { return []string{id, folder.Code(id)} }
