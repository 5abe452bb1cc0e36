package inbox

import (
	"cmp"
	"context"
	"errors"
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
	// MaxProvenTips is the most messages of a stream in which a reporter's token can delete its colleagues' replies.
	MaxProvenTips = 256
	maxProofs     = MaxProvenTips + 4
	// tipsAtOnce bounds the texts that a check of them holds.
	tipsAtOnce = 16
)

// ErrShared means that a reporter's token has deleted nothing, since the stream holds a tip whose proof the call lacks.
var ErrShared = errors.New("the stream holds a tip that this reporter has not opened, so a colleague's reply there stays unless they or the inbox's operator delete it")

// errUnproven is what an earlier release's program prints, which lacks the code and sends no tips' proofs.
var errUnproven = fmt.Errorf("%w; a reporter's program of an earlier release must be upgraded", ErrShared)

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
		case routePostFile, routeBan, routeLiftBan:
			return seal.ProvesStream(r.proofs(), r.stream("stream")), nil
		case routeWithdrawByKey:
			if seal.ProvesStream(r.proofs(), r.stream("stream")) {
				return true, in.checkEveryTip(ctx, r.stream("stream"), r.proofs())
			}
		case routeOpenAttachment:
			_, start, err := in.store.Start(ctx, r.message("ref"))
			return seal.IsEnvelope(start), err // and openShown looks at its name
		case routeDeleteMessage:
			stream, start, err := in.store.Start(ctx, r.message("ref"))
			if kv.IsLasting(err) { // nobody can open it
				return seal.ProvesStream(r.proofs(), stream), nil
			}
			return seal.ProvesEnvelope(r.proofs(), stream, start), err
		case routeDeleteReply:
			return in.isOwnReply(ctx, r.stream("stream"), r.refOrNumber("ref").Number, r.proofs())
		case routeDeleteStream:
			if r.unread.Get("messages") == "keep" {
				if own, err := in.isOwnStream(ctx, r.stream("stream"), r.proofs()); !own || err != nil {
					return false, err
				}
				return true, in.checkEveryTip(ctx, r.stream("stream"), r.proofs())
			}
		}
		return false, nil
	})
}

// isOwnReply lets whoever can read all of a source's tips take anyone's reply back. Nobody can read one that is damaged.
func (in *Inbox) isOwnReply(ctx context.Context, stream StreamID, number uint64, proofs []string) (bool, error) {
	reply, err := in.store.ReplyStart(ctx, stream, number)
	switch {
	case err != nil && !kv.IsLasting(err):
		return false, err
	case reply.Withdrawn || seal.ProvesEnvelope(proofs, stream, reply.Body):
		return true, nil
	case !seal.ProvesStream(proofs, stream):
		return false, err
	case err != nil:
		return true, nil
	}
	return true, in.checkEveryTip(ctx, stream, proofs)
}

// checkEveryTip returns ErrShared if a stream holds a tip without its proof, since a colleague may then deal with the source alone.
func (in *Inbox) checkEveryTip(ctx context.Context, stream StreamID, proofs []string) error {
	for after, count := (Ref{}), 0; count <= MaxProvenTips; {
		page, err := in.store.ReadStream(ctx, stream, after, tipsAtOnce)
		if kv.IsLasting(err) { // which hides the later ones
			break
		} else if len(page) == 0 || err != nil {
			return err
		}
		for _, entry := range page {
			after, count = entry.Ref(), count+1
			_, start, err := in.store.Start(ctx, after)
			if err != nil && !kv.IsLasting(err) && !errors.Is(err, ErrNotFound) {
				return err
			} else if seal.IsEnvelope(start) && !seal.ProvesEnvelope(proofs, stream, start) {
				return errUnproven
			}
		}
	}
	return errUnproven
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

// openShown is OpenAttachment for a file that the request's token is shown in a list.
func (in *Inbox) openShown(r *request, ref Ref) (*File, error) {
	file, err := in.OpenAttachment(r.Context(), ref)
	if err == nil && r.isNarrow() && !seal.IsFileName(file.Name) {
		return nil, errors.Join(errNotOwn, file.Close())
	}
	return file, err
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
