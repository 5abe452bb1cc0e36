package reporter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Target is a message, with a Remote that may delete it.
type Target struct {
	Ref    inbox.Ref
	IsFile bool
	Remote *inbox.Remote
	Name   string // as in an Entry, if it is known
	// Damaged says that nobody can open it.
	Damaged bool
}

// Targets is for a Remote whose token needs no proofs.
func Targets(remote *inbox.Remote, refs []inbox.Ref) (messages []Target) {
	for _, ref := range refs {
		messages = append(messages, Target{Ref: ref, Remote: remote})
	}
	return messages
}

// Own returns the stream's tips that this reporter can open, and how many other messages it holds. If there are any, it adds
// the files that damage keeps everyone from opening. It goes on past what it cannot read, and names that in its error.
func (t *Thread) Own(ctx context.Context) (own []Target, others int, _ error) {
	return t.ownAmong(ctx, func(inbox.Ref) bool { return true })
}

func (t *Thread) ownAmong(ctx context.Context, wanted func(inbox.Ref) bool) (own []Target, others int, unread error) {
	for m, err := range Messages(ctx, t.remote, t.stream) {
		if err != nil || !wanted(m.Ref) {
			unread = errors.Join(unread, err)
			continue
		}
		var proof string
		err = t.with(ctx, m, func(opened *seal.Opened) error {
			proof = opened.Proof
			return nil
		})
		switch {
		case err == nil || isDamage(err) && t.findAddress(ctx) == nil:
			own = append(own, Target{m.Ref, m.Attachment != nil, t.remote.Proving(t.proof, proof), m.ID.String(), err != nil})
		case errors.Is(err, seal.ErrRejected) || errors.Is(err, inbox.ErrForbidden):
			others++
		case !errors.Is(err, inbox.ErrNotFound): // or else a colleague has been quicker
			unread = cmp.Or(unread, fmt.Errorf("message %s: %w", m.Ref.Short(), err))
		}
	}
	return own, others, unread
}

// Prove returns a Remote for each of some refs, with the proof if that names a tip for this reporter. A ref does not say whose
// it is, so this reads streams until it has met them all. Its error says why some may have been missed.
func (d *Desk) Prove(ctx context.Context, refs []inbox.Ref) (_ []Target, missed error) {
	proven, left := Targets(d.Remote, refs), map[inbox.Ref]bool{}
	for _, ref := range refs {
		left[ref.Short()] = true
	}
	streams, missed := Streams(ctx, d.Remote)
	missed = cmp.Or(missed, d.ReadNotes(ctx))
	first := slices.MinFunc(refs, func(a, b inbox.Ref) int { return cmp.Compare(a.Number, b.Number) })
	streams = slices.DeleteFunc(streams, func(s inbox.Stream) bool { return s.Newest < first.Place() })
	slices.SortFunc(streams, func(a, b inbox.Stream) int { return cmp.Compare(a.Newest, b.Newest) })
	for i := 0; i < len(streams) && len(left) > 0 && ctx.Err() == nil; i++ {
		own, _, err := d.Thread(streams[i].ID).ownAmong(ctx, func(ref inbox.Ref) bool {
			defer delete(left, ref.Short())
			return left[ref.Short()]
		})
		missed = cmp.Or(missed, err)
		for _, tip := range own {
			proven[slices.IndexFunc(refs, func(ref inbox.Ref) bool { return ref.Short() == tip.Ref.Short() })].Remote = tip.Remote
		}
	}
	return proven, missed
}

// DeleteAllButMessages does nothing unless Own has found a tip, or the stream holds a reply of this reporter's.
// While the stream holds a colleague's tip, it deletes only this reporter's replies that the source has received.
func (t *Thread) DeleteAllButMessages(ctx context.Context) error {
	err := t.deleteRepliesAndUploads(ctx)
	if t.spared = errors.Is(err, inbox.ErrShared); !t.spared {
		return err
	}
	replies, err := Replies(ctx, t.remote, t.stream)
	if err != nil && !isDamage(err) {
		return err
	}
	for _, reply := range replies {
		if proof := t.replyProof(reply); proof != "" && reply.Taken {
			// A colleague's file is refused.
			if err := t.remote.Proving(proof).Withdraw(ctx, t.stream, reply.Ref); err != nil && !errors.Is(err, inbox.ErrForbidden) {
				return err
			}
		}
	}
	return nil
}

// Spared reports whether the last deletion has left the stream's other replies and its uploads.
func (t *Thread) Spared() bool { return t.spared }

// provingTips returns a Remote with some proofs, and with those of the stream and of the tips that were opened.
func (t *Thread) provingTips(first ...string) *inbox.Remote {
	tips := slices.Collect(maps.Values(t.proofs))
	return t.remote.Proving(slices.Concat(first, []string{t.proof}, tips[:min(len(tips), inbox.MaxProvenTips)])...)
}

func (t *Thread) deleteRepliesAndUploads(ctx context.Context) error {
	if t.proof != "" {
		return t.provingTips().DeleteAllButMessages(ctx, t.stream)
	}
	replies, failure := Replies(ctx, t.remote, t.stream)
	for _, reply := range replies {
		if proof := t.replyProof(reply); proof != "" {
			err := t.remote.Proving(strconv.FormatUint(reply.Number, 10), proof).DeleteAllButMessages(ctx, t.stream)
			if !errors.Is(err, inbox.ErrForbidden) {
				return err
			}
			failure = err
		}
	}
	return failure
}

// ForReply returns a Remote that may withdraw a reply, if this reporter has written it or can open all the tips in its stream.
func (t *Thread) ForReply(ctx context.Context, number uint64) *inbox.Remote {
	replies, _ := t.remote.Replies(ctx, t.stream, max(number, 1)-1, 1) // withdrawing tells of any failure
	_ = t.openTips(ctx, true)                                          // without them, the reply's own proof may do
	if len(replies) == 0 {
		return t.provingTips()
	}
	return t.provingTips(t.replyProof(replies[0]))
}

// replyProof is empty for a text that is not this reporter's. Whose a file is, only the inbox can tell.
func (t *Thread) replyProof(reply inbox.Reply) string {
	if reply.Attachment != nil {
		return t.key.ReplyProof(reply.Attachment.Name)
	} else if opened, err := t.key.OpenOwnReply(bytes.NewReader(reply.Body), t.stream); err == nil {
		return opened.Proof
	}
	return ""
}
