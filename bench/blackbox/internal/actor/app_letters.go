package actor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/traffic/messages"
)

func (l *appLife) writeAll(ctx context.Context) error {
	var writers errgroup.Group
	writers.Go(func() error { return l.write(ctx, "", 400*time.Millisecond) })
	writers.Go(func() error { return l.write(ctx, journal.Directly, 2*time.Second) })
	for !l.isOver() && pause(ctx, 300*time.Millisecond) {
		if !l.flush(ctx) && rand.IntN(8) == 0 {
			l.cancelOne(ctx)
		}
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for !l.flush(ctx) && pause(ctx, 100*time.Millisecond) { //nolint:revive // the condition is the work
	}
	l.note(journal.Event{Kind: journal.Emptied})
	return nil
}

// write gives one letter after another, and now and then an earlier one again. It keeps the key of the latest, which its next life repeats.
func (l *appLife) write(ctx context.Context, way string, gap time.Duration) error {
	keyFile := filepath.Join(l.Dir, l.Name+way+".key")
	var keys []string
	if kept, _ := os.ReadFile(keyFile); len(kept) > 0 {
		keys = append(keys, string(kept))
	}
	for repeats := keys != nil; repeats || !l.isOver(); repeats = rand.IntN(12) == 0 {
		key := fmt.Sprintf("%016x", rand.Uint64())
		if repeats {
			key = keys[rand.IntN(len(keys))]
		} else if err := os.WriteFile(keyFile, []byte(key), 0o600); err != nil {
			return err
		}
		if err := l.give(ctx, key, way); err != nil || !pause(ctx, gap) {
			return err
		}
		keys = append(keys, key)
	}
	return nil
}

// compose returns the letter that follows from a key, and records its parts.
func (l *appLife) compose(key, way, drafts string) (letter lanternpost.Letter, errs error) {
	rng := rand.New(noise(key))
	part := func(name string, median float64, replyBytes uint64) []byte {
		content := messages.Frame{Tag: journal.Tag{Stream: history.StreamID(rng.Uint64())}, ReplyBytes: uint32(replyBytes)}.Body(int(logNormal(rng, median)))
		l.note(journal.Event{Kind: journal.Written, Key: key, Name: name, Digest: journal.Digest(content), Text: way})
		return content
	}
	if letter.Key = key; rng.IntN(10) > 0 {
		letter.Text = part("", 200, logNormal(rng, []float64{0, 200, 200, 20_000}[rng.IntN(4)]))
	}
	for (letter.Text == nil && letter.Files == nil) || rng.IntN(5) == 0 {
		name := fmt.Sprint(key, "-", len(letter.Files))
		file := lanternpost.Enclosure{Path: filepath.Join(drafts, name)}
		letter.Files, errs = append(letter.Files, file), errors.Join(errs, os.WriteFile(file.Path, part(name, 40_000, 0), 0o600))
	}
	return letter, errs
}

func (l *appLife) give(ctx context.Context, key, way string) error {
	drafts := filepath.Join(l.Dir, l.Name+way+".drafts")
	if err := errors.Join(os.RemoveAll(drafts), os.Mkdir(drafts, 0o700)); err != nil {
		return err
	}
	letter, err := l.compose(key, way, drafts)
	if err != nil {
		return err
	} else if way == journal.Directly {
		for !l.try(ctx, func(ctx context.Context) error { return l.talk.Send(ctx, letter, nil) }) {
			if !pause(ctx, 100*time.Millisecond) {
				return nil
			}
		}
		l.note(journal.Event{Kind: journal.Delivered, Key: key})
		return nil
	}
	id, err := l.talk.Queue(letter)
	if err == nil {
		l.note(journal.Event{Kind: journal.Queued, Key: key, Name: id})
	}
	return err
}

func (l *appLife) flush(ctx context.Context) bool {
	began := time.Now()
	flushed := l.try(ctx, l.talk.Flush)
	if flushed {
		l.note(journal.Event{Kind: journal.Flushed, Began: began})
	}
	return flushed
}

func (l *appLife) cancelOne(ctx context.Context) {
	l.try(ctx, func(ctx context.Context) error {
		waiting, err := l.talk.Outbox()
		if len(waiting) > 0 {
			id := waiting[rand.IntN(len(waiting))].ID
			l.note(journal.Event{Kind: journal.Cancelling, Name: id})
			_, err = l.talk.Cancel(ctx, id)
		}
		return err
	})
}
