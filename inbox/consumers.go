package inbox

import (
	"context"
	"errors"
	"time"

	"lanternpost/inbox/internal/store"
)

// TemporaryConsumer starts the name of a consumer that the inbox may drop to make room for another. It has room for 1,024.
const TemporaryConsumer = store.TemporaryConsumer

// Step is what a consumer has done, and what it wants next.
type Step struct {
	// Ack names up to MaxPage messages that have been acted on. A ref that names nothing, as after
	// a restore or a deletion, is ignored. So a step that failed can be repeated.
	Ack []Ref
	// Delete also deletes those messages, for every consumer.
	Delete bool
	// Shard is the database to read, from 1 to Status.Shards. 0 takes turns among those that answer.
	Shard int
	// Limit is the most messages to return. 0 means MaxPage.
	Limit int
	// Wait is how long to wait for a message, if there is none.
	Wait time.Duration
}

// Refs returns the refs of some messages, for [Step.Ack].
func Refs(messages []Message) []Ref {
	refs := make([]Ref, len(messages))
	for i, m := range messages {
		refs[i] = m.Ref
	}
	return refs
}

// Next acknowledges a step's messages, and returns the oldest that the named consumer has yet to
// acknowledge, in order within each stream. A new name has acknowledged nothing. Two workers with one
// name would get the same page, so a busy service runs one for each shard. A name has 1 to 64 ASCII
// letters, digits, dots, hyphens and underscores, and starts with a letter or a digit.
//
// Acknowledge a message only once you have acted on it. It can come again after a crash or a restore.
// To act only once, store its ID in the same transaction as the action, and skip one whose ID is stored.
func (in *Inbox) Next(ctx context.Context, name string, step Step) ([]Message, error) {
	return in.await(ctx, step, func(step Step) ([]Message, error) { return in.nextNow(ctx, name, step, false) })
}

// nextNow is Next, without the wait. small is as in store.Step.
func (in *Inbox) nextNow(ctx context.Context, name string, step Step, small bool) ([]Message, error) {
	return using(ctx, in, func(ctx context.Context) ([]Message, error) {
		entries, err := in.store.Next(ctx, name, store.Step{Ack: step.Ack, Delete: step.Delete, Shard: step.Shard, Limit: page(step.Limit), Small: small})
		full := len(entries) == page(step.Limit) && len(entries) >= len(step.Ack) // a call that is made only for its refs asks for less
		in.beat.update(func(r *rhythm) { r.notePage(len(entries), full, time.Now()) })
		return toMessages(entries, err)
	})
}

// await takes a step, and reads again until there is a message. Once the time is up, it returns what
// one more read finds, so an empty page is always the store's own answer. A shard that is down
// ends no wait for the others' messages.
func (in *Inbox) await(ctx context.Context, step Step, take func(Step) ([]Message, error)) ([]Message, error) {
	for timeUp := time.After(step.Wait); ; step.Ack, step.Delete = nil, false {
		grown := in.store.Grown(step.Shard)
		if messages, err := take(step); len(messages) > 0 || err != nil && !errors.Is(err, store.ErrIncomplete) || step.Wait <= 0 {
			return messages, err
		}
		select {
		case <-grown:
		case <-timeUp:
			step.Wait = 0
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-in.ctx.Done():
			return nil, ErrClosed
		}
	}
}

// Skip makes a consumer acknowledge every message that has been saved.
func (in *Inbox) Skip(ctx context.Context, name string) error { return in.skip(ctx, 0, name, "") }

// ConsumerNow returns the AsOf for a later [Inbox.SkipAsOf].
func (in *Inbox) ConsumerNow(ctx context.Context, name string) (AsOf, error) {
	return using(ctx, in, func(ctx context.Context) (AsOf, error) { return in.store.ConsumerNow(ctx, name) })
}

// SkipAsOf is Skip, but passes only what had been saved when asOf was read. The error for damaged messages has one that ends behind them.
// It returns ErrOutdated if a restore of any kind or a drop of the consumer may have come since, and can do so once 32 later ones have been read.
func (in *Inbox) SkipAsOf(ctx context.Context, name string, asOf AsOf) error {
	if asOf == "" {
		return errEmptyAsOf
	}
	return in.skip(ctx, 0, name, asOf)
}

func (in *Inbox) skip(ctx context.Context, shard int, name string, asOf AsOf) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.SkipAsOf(ctx, shard, name, asOf) })
}

// DropConsumer forgets what a consumer has acknowledged. It deletes no message.
func (in *Inbox) DropConsumer(ctx context.Context, name string) error {
	return in.dropConsumer(ctx, name, "")
}

func (in *Inbox) dropConsumer(ctx context.Context, name string, asOf store.AsOf) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.DropConsumerAsOf(ctx, name, asOf) })
}
