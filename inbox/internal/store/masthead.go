package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/seal"
)

// mastheadRecord is a newsroom's signed list of its reporters, with what puts it in order. It is a row of the first shard.
type mastheadRecord struct {
	newsroom keys.ID
	serial   int64
	text     string
}

func (r *mastheadRecord) fields(c *codec) {
	c.array(r.newsroom[:])
	numbers(c, &r.serial)
	characters(&r.text, c)
}

func mastheadKey() key { return in(tableTokens).byte('m') }

// HasMasthead reports whether a page of the first shard has it.
func (p BackupPage) HasMasthead() bool {
	key := mastheadKey()
	return slices.ContainsFunc(p.Writes, func(row kv.Pair) bool { return bytes.Equal(row.Key, key) })
}

// Masthead returns the text and the serial of the one that was set last, or zeros.
func (store *Store) Masthead(ctx context.Context) (text string, serial int64, _ error) {
	var call mastheadCall
	err := store.do(ctx, 0, &call)
	return call.held.text, call.held.serial, err
}

// SetMasthead never goes back under one newsroom key, and takes another key only if anyKey is set.
func (store *Store) SetMasthead(ctx context.Context, m seal.Masthead, anyKey bool) error {
	return store.do(ctx, 0, &mastheadCall{set: mastheadRecord{m.Newsroom, m.Serial, m.Text()}, anyKey: anyKey})
}

// mastheadCall only reads, if set has no text.
type mastheadCall struct {
	smallCall
	set, held mastheadRecord
	anyKey    bool
}

func (k *mastheadCall) request(c *codec) {
	k.set.fields(c)
	c.flags(&k.anyKey)
}

func (k *mastheadCall) answer(c *codec) { k.held.fields(c) }

func (k *mastheadCall) on(ctx context.Context, s *shard) (err error) {
	set, anyKey := k.set, k.anyKey
	k.held, err = transact(ctx, s.lane, operation{looks: set.text == ""}, func(t *txn) (none mastheadRecord, _ error) {
		switch held, _ := load[mastheadRecord](t, mastheadKey()); {
		case set.text == "":
			return held, nil
		case set.text == held.text:
		case set.newsroom == held.newsroom && set.serial <= held.serial:
			return none, fmt.Errorf("%w: the inbox has a later masthead, so name the present reporters' cards when you sign", ErrInvalid)
		case held.text != "" && set.newsroom != held.newsroom && !anyKey:
			return none, fmt.Errorf("%w: the inbox has another newsroom key's masthead, which only its operator can replace", ErrInvalid)
		default:
			t.save(mastheadKey(), &set)
		}
		return none, nil
	})
	return err
}
