package reporter

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"

	"lanternpost/inbox"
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

func isDamage(failure error) bool {
	if failure == nil {
		return false
	}
	_, named := damagedIn(failure)
	return named
}

// Messages yields a stream's messages, oldest first, and ends with an error if a page fails or a text is damaged.
func Messages(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) iter.Seq2[inbox.Message, error] {
	return messagesAfter(ctx, remote, id, inbox.Ref{})
}

func messagesAfter(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, after inbox.Ref) iter.Seq2[inbox.Message, error] {
	return func(yield func(inbox.Message, error) bool) {
		for page, err := range pagesAfter(ctx, remote, id, after) {
			if err != nil {
				yield(inbox.Message{}, err)
			}
			for _, m := range page {
				if !yield(m, nil) {
					return
				}
			}
		}
	}
}

func pagesAfter(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, after inbox.Ref) iter.Seq2[[]inbox.Message, error] {
	return func(yield func([]inbox.Message, error) bool) {
		var damage error
		for {
			page, err := remote.ReadStream(ctx, id, after, 0)
			if ref, named := damagedIn(err); named && ref != after {
				after, damage = ref, errors.Join(damage, err)
				continue
			} else if err = errors.Join(damage, err); err != nil && len(page) == 0 {
				yield(nil, err)
			}
			if len(page) == 0 || !yield(page, nil) {
				return
			}
			after = page[len(page)-1].Ref
		}
	}
}

// Replies returns those of a stream's that are not deleted. It goes on past a damaged text, and names that in its error.
// After any other error, it returns those before it.
func Replies(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) ([]inbox.Reply, error) {
	return repliesAfter(ctx, remote, id, 0)
}

func repliesAfter(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, after uint64) (replies []inbox.Reply, damage error) {
	for {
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
