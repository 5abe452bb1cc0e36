package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"lanternpost/inbox"
)

// serve forwards each message. It keeps no state: what is still in the inbox is still
// to do, and a reply's key makes it harmless to do twice.
func serve(ctx context.Context, dir string) error {
	cfg, err := inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile))
	if err != nil {
		return err
	}
	in, err := inbox.Connect(cfg)
	for err == nil {
		var next []inbox.Message
		if next, err = in.Wait(ctx, 0, 1); err == nil {
			err = handle(ctx, in, next[0])
		}
	}
	return err
}

func handle(ctx context.Context, in *inbox.Remote, m inbox.Message) error {
	key := fmt.Sprint(m.Cursor)
	err := forward(ctx, in, m, key)
	if refused(err) {
		_, err = in.Reply(ctx, m.Stream, []byte("service not delivered: "+err.Error()), "bounce "+key)
	}
	if err != nil && !refused(err) {
		return err
	}
	return in.Trim(ctx, m.Cursor)
}

// forward swaps the recipient, which starts a text or a file's name, for the sender.
func forward(ctx context.Context, in *inbox.Remote, m inbox.Message, key string) error {
	if m.Attachment != nil {
		m.Body = []byte(m.Attachment.Name)
	}
	var to inbox.StreamID
	peer, text, spaced := strings.Cut(string(m.Body), " ")
	if !spaced || to.UnmarshalText([]byte(peer)) != nil {
		return inbox.ErrNotFound
	}
	text = m.Stream.String() + " " + text
	if m.Attachment == nil {
		_, err := in.Reply(ctx, to, []byte(text), key)
		return err
	}
	file, err := in.OpenAttachment(ctx, m.Cursor)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = in.ReplyFile(ctx, to, inbox.Attachment{Name: text, Size: file.Size}, file, key)
	return err
}

func refused(err error) bool {
	return errors.Is(err, inbox.ErrNotFound) || errors.Is(err, inbox.ErrExpired) || errors.Is(err, inbox.ErrQuota) || errors.Is(err, inbox.ErrBanned)
}
