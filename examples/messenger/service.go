package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/inbox"
)

// serve forwards messages a page at a time. It keeps no state: what is still in the inbox is
// still to do, and a reply's key makes it harmless to do twice.
func serve(ctx context.Context, dir string) error {
	cfg, err := inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	in, err := inbox.Connect(cfg)
	for err == nil {
		var page []inbox.Message
		if page, err = in.Wait(ctx, 0, 0); err == nil {
			err = handle(ctx, in, page)
		}
	}
	return err
}

// handle forwards a page, tells the senders what could not be delivered, and deletes it.
func handle(ctx context.Context, in *inbox.Remote, page []inbox.Message) error {
	letters := make([]inbox.Outgoing, len(page))
	for i, m := range page {
		letters[i] = readdress(m)
	}
	results, err := in.ReplyAll(ctx, letters)
	if errors.Is(err, inbox.ErrTooLarge) && len(page) > 1 {
		return handle(ctx, in, page[:len(page)/2])
	} else if err != nil {
		return err
	}
	var bounces []inbox.Outgoing
	for i, result := range results {
		if refused(result.Err) {
			bounces = append(bounces, inbox.Outgoing{Stream: page[i].Stream, Body: []byte("service not delivered: " + result.Err.Error()), Key: "bounce " + letters[i].Key})
		} else if result.Err != nil {
			return result.Err
		}
	}
	if len(bounces) > 0 {
		if results, err = in.ReplyAll(ctx, bounces); err != nil {
			return err
		} else if i := slices.IndexFunc(results, func(result inbox.Sent) bool { return result.Err != nil && !refused(result.Err) }); i >= 0 {
			return results[i].Err
		}
	}
	return in.Trim(ctx, page[len(page)-1].Cursor)
}

// readdress swaps the recipient, which starts a text or a file's name, for the sender. A letter
// without one goes to the zero ID, which the inbox refuses. A file is not copied.
func readdress(m inbox.Message) inbox.Outgoing {
	if m.Attachment != nil {
		m.Body = []byte(strings.ToValidUTF8(m.Attachment.Name, "?"))
	}
	letter := inbox.Outgoing{Key: fmt.Sprint(m.Cursor)}
	peer, text, spaced := strings.Cut(string(m.Body), " ")
	if !spaced || letter.Stream.UnmarshalText([]byte(peer)) != nil {
		return letter
	}
	if text = m.Stream.String() + " " + text; m.Attachment != nil {
		letter.File = &inbox.StoredFile{Name: text, Cursor: m.Cursor}
	} else {
		letter.Body = []byte(text)
	}
	return letter
}

func refused(err error) bool {
	return errors.Is(err, inbox.ErrNotFound) || errors.Is(err, inbox.ErrExpired) || errors.Is(err, inbox.ErrQuota) || errors.Is(err, inbox.ErrBanned)
}
