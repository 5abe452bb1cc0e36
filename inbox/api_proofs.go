package inbox

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/seal"
)

// A reporter's token is narrow: it reads only envelopes, and changes only what its caller proves to be its own.

const (
	// narrowPrefix starts a narrow token's secret. The digest covers it, so no earlier release that rewrites the store's row can widen the token.
	narrowPrefix = "OWN-"
	proofHeader  = "Lanternpost-Proof"
	maxProofs    = 4
)

var errNotOwn = fmt.Errorf("%w: it serves only the tips that are sealed for its reporter, whose program may need an upgrade", ErrForbidden)

func (r *request) isNarrow() bool {
	return r.Context().Value(callerKey{}) != nil && strings.HasPrefix(tokenOf(r.Request), narrowPrefix)
}

func (r *request) proofs() []string { return strings.SplitN(r.Header.Get(proofHeader), " ", maxProofs) }

// checkOwn refuses a narrow token's call, unless what it names is its reporter's.
func (in *Inbox) checkOwn(r *request) error {
	if !r.isNarrow() {
		return nil
	}
	own, err := in.isOwn(r.Context(), r)
	if err = cmp.Or(r.bad, err); err == nil && !own {
		return errNotOwn
	}
	return err
}

func (in *Inbox) isOwn(ctx context.Context, r *request) (bool, error) {
	return using(ctx, in, func(ctx context.Context) (bool, error) {
		switch r.Pattern {
		case routeListStreams, routeReadStream, routeListReplies, routeStreamNow, routeHorizon, routeMachines, routeDigests, routeStarts, routeMasthead, routeSetMasthead:
			return true, nil
		case routePostReply:
			return r.stream("stream") == NotesStream || seal.ProvesStream(r.proofs(), r.stream("stream")), nil
		case routePostFile, routeWithdrawByKey, routeBan, routeLiftBan:
			return seal.ProvesStream(r.proofs(), r.stream("stream")), nil
		case routeOpenAttachment:
			_, start, err := in.store.Start(ctx, r.message("ref"))
			return seal.IsEnvelope(start), err
		case routeDeleteMessage:
			stream, start, err := in.store.Start(ctx, r.message("ref"))
			if kv.IsLasting(err) { // nobody can open it
				return seal.ProvesStream(r.proofs(), stream), nil
			}
			return seal.ProvesEnvelope(r.proofs(), stream, start), err
		case routeDeleteReply:
			if seal.ProvesStream(r.proofs(), r.stream("stream")) { // whoever shares a source may have to take a colleague's reply back
				return true, nil
			}
			reply, err := in.store.ReplyStart(ctx, r.stream("stream"), r.refOrNumber("ref").Number)
			return reply.Withdrawn || seal.ProvesEnvelope(r.proofs(), r.stream("stream"), reply.Body), err
		case routeDeleteStream:
			if r.unread.Get("messages") == "keep" {
				return in.isOwnStream(ctx, r.stream("stream"), r.proofs())
			}
		}
		return false, nil
	})
}

// isOwnStream also takes the number and the proof of a reply, since that can outlast the stream's tips.
func (in *Inbox) isOwnStream(ctx context.Context, stream StreamID, proofs []string) (bool, error) {
	number, err := strconv.ParseUint(proofs[0], 10, 63)
	if err != nil {
		return seal.ProvesStream(proofs, stream), nil
	}
	reply, err := in.store.ReplyStart(ctx, stream, number)
	return seal.ProvesEnvelope(proofs, stream, reply.Body), err
}

// withholds takes the content out of a message or a reply, if that is not for the request's token.
func (r *request) withholds(body *[]byte, file *Attachment) bool {
	if !r.isNarrow() || seal.IsEnvelope(*body) || file != nil && seal.IsFileName(file.Name) {
		return false
	} else if *body = (*body)[:0]; file != nil {
		file.Name = ""
	}
	return true
}

func (r *request) shownMessages(page []Message, err error) (any, error) {
	for i := range page {
		page[i].Withheld = r.withholds(&page[i].Body, page[i].Attachment)
	}
	return page, err
}

func (r *request) shownReplies(page []Reply, err error) (any, error) {
	for i := range page {
		page[i].Withheld = !page[i].Withdrawn && r.withholds(&page[i].Body, page[i].Attachment)
	}
	return page, err
}

// Proving returns a Remote on the same connections, whose calls carry the proofs that a reporter's token needs. docs/messages.md describes those.
func (r *Remote) Proving(proofs ...string) *Remote {
	proving := *r
	proving.proofs = strings.Join(proofs, " ")
	return &proving
}
