package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox"
)

// consumer is the name under which the service reads.
const consumer = "messenger"

// serve forwards messages a page at a time. While there is room it keeps no state: what is still
// in the inbox is still to do, and a reply's key makes it harmless to do twice.
func serve(ctx context.Context, dir string) error {
	cfg, err := inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	cfg.Logger = slog.Default()
	in, err := inbox.Connect(cfg)
	if err != nil {
		return err
	}
	aside := overflow{in, filepath.Join(dir, "overflow.json")}
	// Letters that are set aside come first, even after an error.
	for again := true; err == nil; { // a page may have been begun before
		if err = aside.empty(ctx); err == nil {
			again, err = serveNext(ctx, in, aside, again)
		}
	}
	return err
}

// serveNext forwards what it can of the next page, or sets that aside if the inbox is full.
func serveNext(ctx context.Context, in *inbox.Remote, aside overflow, again bool) (unfinished bool, _ error) {
	page, err := in.Next(ctx, consumer, inbox.Step{Wait: time.Minute})
	if len(page) == 0 {
		return again, err
	}
	done, err := forward(ctx, in, page, again)
	if errors.Is(err, inbox.ErrFull) {
		return true, aside.add(ctx, nil)
	} else if err != nil {
		return true, err
	}
	return done < len(page), remove(ctx, in, page[:done])
}

// remove acknowledges letters, and deletes them from the inbox.
func remove(ctx context.Context, in *inbox.Remote, letters []inbox.Message) error {
	_, err := in.Next(ctx, consumer, inbox.Step{Ack: inbox.Refs(letters), Delete: true, Limit: 1})
	return err
}

// forward sends on the first letters, and tells the senders what could not be delivered. It returns how many are
// done. A later one may have gone too, but the inbox lets none overtake a letter to the same user.
func forward(ctx context.Context, in *inbox.Remote, page []inbox.Message, again bool) (done int, err error) {
	page = page[:min(len(page), inbox.MaxPage)]
	var bounced map[inbox.MessageID]bool
	if again {
		if bounced, err = bouncedAmong(ctx, in, page); err != nil {
			return 0, err
		}
	}
	letters := make([]inbox.Outgoing, len(page))
	for i, m := range page {
		if letters[i] = readdress(m); bounced[m.ID] {
			letters[i] = inbox.Outgoing{Key: m.ID.String()} // to the zero ID, which the inbox refuses
		}
	}
	results, err := in.ReplyAll(ctx, letters)
	if errors.Is(err, inbox.ErrTooLarge) && len(page) > 1 {
		return forward(ctx, in, page[:len(page)/2], again)
	} else if err != nil {
		return 0, err
	}
	overQuota := map[inbox.StreamID]bool{}
	for i, result := range results {
		m, err := page[i], result.Err
		if to := letters[i].Stream; errors.Is(err, inbox.ErrQuota) {
			if overQuota[to] { // it was refused only so as not to overtake an earlier one, and may fit
				alone, callErr := in.ReplyAll(ctx, letters[i:i+1])
				if callErr != nil {
					return i, callErr
				}
				err = alone[0].Err
			}
			overQuota[to] = true
		}
		if refused(err) && !bounced[m.ID] {
			bounce := fmt.Appendf(nil, "service/%s not delivered: %v", m.ID, err)
			_, err = in.Post(ctx, inbox.Outgoing{Stream: m.Stream, Body: bounce, Key: bounceKey(m), Erase: true})
		}
		if err != nil && !refused(err) {
			return i, err
		}
	}
	return len(page), nil
}

func bounceKey(m inbox.Message) string { return "bounce " + m.ID.String() }

// bouncedAmong returns the letters whose senders have been told "not delivered", which must stay true. It
// offers a file that does not exist under each bounce's key. That adds nothing, and conflicts if the key is used.
func bouncedAmong(ctx context.Context, in *inbox.Remote, page []inbox.Message) (map[inbox.MessageID]bool, error) {
	probes, bounced := make([]inbox.Outgoing, len(page)), map[inbox.MessageID]bool{}
	for i, m := range page {
		probes[i] = inbox.Outgoing{Stream: m.Stream, Key: bounceKey(m), File: &inbox.StoredFile{Stream: m.Stream, Number: math.MaxInt32, Key: "none"}}
	}
	results, err := in.ReplyAll(ctx, probes)
	for i, result := range results {
		if bounced[page[i].ID] = errors.Is(result.Err, inbox.ErrConflict); !bounced[page[i].ID] && !refused(result.Err) {
			return nil, result.Err
		}
	}
	return bounced, err
}

// readdress swaps the recipient, which starts a text or a file's name, for the sender and the letter's ID. By that the recipient
// knows a letter that a restore has brought back. One without a recipient goes to the zero ID, which the inbox refuses. A file is not copied.
func readdress(m inbox.Message) inbox.Outgoing {
	const maxName = 255
	if m.Attachment != nil {
		m.Body = []byte(strings.ToValidUTF8(m.Attachment.Name, "?"))
	}
	letter := inbox.Outgoing{Key: m.ID.String(), Erase: true}
	peer, text, spaced := strings.Cut(string(m.Body), " ")
	peer, _, _ = strings.Cut(peer, "/") // the sender's key
	if !spaced || letter.Stream.UnmarshalText([]byte(peer)) != nil {
		return letter
	}
	if text = fmt.Sprintf("%s/%s %s", m.Stream, m.ID, text); m.Attachment != nil {
		letter.File = &inbox.StoredFile{Name: strings.ToValidUTF8(text[:min(len(text), maxName)], ""), Ref: m.Ref}
	} else {
		letter.Body = []byte(text)
	}
	return letter
}

func refused(err error) bool {
	return slices.ContainsFunc([]error{inbox.ErrNotFound, inbox.ErrExpired, inbox.ErrQuota, inbox.ErrBanned, inbox.ErrTooLarge},
		func(refusal error) bool { return errors.Is(err, refusal) })
}
