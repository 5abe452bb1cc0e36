package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"lanternpost/inbox"
)

const fullPause = 200 * time.Millisecond

// overflow is a file of letters that have been taken out of a full inbox. A letter needs room as a
// reply before it can be deleted, so the service would otherwise be stuck for good.
type overflow struct {
	in   *inbox.Remote
	path string
}

// add moves the inbox's next page behind the letters that are held. A file's content stays in the inbox.
func (o overflow) add(ctx context.Context, held []inbox.Message) error {
	page, err := o.in.Next(ctx, consumer, inbox.Step{})
	if err != nil {
		return err
	}
	for _, m := range page {
		if !slices.ContainsFunc(held, func(other inbox.Message) bool { return other.ID == m.ID }) {
			held = append(held, m)
		}
	}
	if err := saveJSON(o.path, held); err != nil {
		return err
	}
	return remove(ctx, o.in, slices.DeleteFunc(page, func(m inbox.Message) bool { return m.Attachment != nil }))
}

// empty forwards the letters that are held, and waits for room if need be.
func (o overflow) empty(ctx context.Context) error {
	for {
		var held []inbox.Message
		if text, err := os.ReadFile(o.path); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		} else if err := json.Unmarshal(text, &held); err != nil {
			return err
		} else if len(held) == 0 {
			return os.Remove(o.path)
		}
		done, err := forward(ctx, o.in, held, true)
		full := errors.Is(err, inbox.ErrFull)
		if err != nil && !full {
			return err
		} else if err := remove(ctx, o.in, held[:done]); err != nil {
			return err
		}
		if full {
			err = o.add(ctx, held[done:])
			time.Sleep(fullPause)
		} else {
			err = saveJSON(o.path, held[done:])
		}
		if err != nil {
			return err
		}
	}
}
