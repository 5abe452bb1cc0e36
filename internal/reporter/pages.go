package reporter

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// streamsAtOnce is half of the fewest connections that the API takes.
const streamsAtOnce = 8

// Streams returns all that the inbox has.
func Streams(ctx context.Context, remote *inbox.Remote) (streams []inbox.Stream, _ error) {
	for after := (inbox.StreamID{}); ; after = streams[len(streams)-1].ID {
		page, err := remote.Streams(ctx, after, 0)
		if len(page) == 0 || err != nil {
			return streams, err
		}
		streams = append(streams, page...)
	}
}

var damagedText = regexp.MustCompile(`(?:message|reply) (\S+) (?:to stream \S+ )?cannot be read`)

// damagedIn returns the message or the reply that the error of a page names.
func damagedIn(failure error) (_ inbox.Ref, named bool) {
	found := damagedText.FindStringSubmatch(fmt.Sprint(failure))
	if found == nil {
		return inbox.Ref{}, false
	}
	ref, err := inbox.ParseRef(found[1])
	return ref, err == nil
}

// Messages yields a stream's messages, oldest first, and ends with an error if a page fails or a text is damaged.
func Messages(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) iter.Seq2[inbox.Message, error] {
	return func(yield func(inbox.Message, error) bool) {
		var damage error
		for after := (inbox.Ref{}); ; {
			page, err := remote.ReadStream(ctx, id, after, 0)
			if ref, named := damagedIn(err); named && ref != after {
				after, damage = ref, errors.Join(damage, err)
				continue
			} else if err = errors.Join(damage, err); err != nil && len(page) == 0 {
				yield(inbox.Message{}, err)
			}
			if len(page) == 0 {
				return
			}
			for _, m := range page {
				if !yield(m, nil) {
					return
				}
				after = m.Ref
			}
		}
	}
}

// Replies returns those of a stream's that are not deleted. It goes on past a damaged text, and names that in its error.
// After any other error, it returns those before it.
func Replies(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) (replies []inbox.Reply, damage error) {
	for after := uint64(0); ; {
		page, err := remote.Replies(ctx, id, after, 0)
		if ref, named := damagedIn(err); named && ref.Number > after {
			after, damage = ref.Number, errors.Join(damage, err)
		} else if len(page) == 0 {
			return slices.DeleteFunc(replies, func(r inbox.Reply) bool { return r.Withdrawn }), errors.Join(damage, err)
		} else {
			replies, after = append(replies, page...), page[len(page)-1].Number
		}
	}
}

// StreamsFor returns the streams that hold a tip for a reporter, or a reply of theirs, and how many hold only other messages. Only trying the key
// shows that. It goes on past a stream that cannot be read, and names that in its error.
func StreamsFor(ctx context.Context, remote *inbox.Remote, key *seal.Key) (own []inbox.Stream, others int, _ error) {
	streams, err := Streams(ctx, remote)
	if err != nil {
		return nil, 0, err
	}
	opens, foreign, failures := make([]bool, len(streams)), make([]bool, len(streams)), make([]error, len(streams))
	var calls errgroup.Group
	calls.SetLimit(streamsAtOnce)
	for i, stream := range streams {
		calls.Go(func() error {
			thread := NewThread(remote, key, stream.ID)
			if stream.Messages > 0 {
				opens[i], foreign[i], failures[i] = thread.survey(ctx)
			}
			if stream.ReplyBytes > 0 && !opens[i] && failures[i] == nil {
				opens[i], failures[i] = thread.hasOwnReply(ctx, !foreign[i])
			}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, 0, err
	}
	for i, stream := range streams {
		switch {
		case opens[i]:
			own = append(own, stream)
		case failures[i] != nil:
			err = errors.Join(err, fmt.Errorf("stream %s: %w", stream.ID, failures[i]))
		case foreign[i]:
			others++
		}
	}
	return own, others, err
}
