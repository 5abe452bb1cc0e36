package store

import (
	"cmp"
	"errors"

	"lanternpost/internal/base/kv"
)

// aroundDamage runs work on all items at once. Damage undoes a whole transaction, and so does writing too much. If work
// meets either, it is run on each half instead, in order, so that one item fails no other. done hears how each part ended.
func aroundDamage[Item any](items []Item, work func([]Item) error, done func([]Item, error)) {
	if err := work(items); len(items) > 1 && (errors.Is(err, kv.ErrDamaged) || errors.Is(err, errDamaged) || errors.Is(err, kv.ErrTooLarge)) {
		aroundDamage(items[:len(items)/2], work, done)
		aroundDamage(items[len(items)/2:], work, done)
	} else {
		done(items, err)
	}
}

// outcome is the error of work that goes on past damage, and stops at any other failure.
type outcome struct{ damage, failure error }

// note reports whether the work goes on.
func (o *outcome) note(err error) bool {
	if errors.Is(err, kv.ErrDamaged) {
		o.damage = cmp.Or(o.damage, err)
	} else {
		o.failure = cmp.Or(o.failure, err)
	}
	return o.failure == nil
}

func (o outcome) err() error { return cmp.Or(o.failure, o.damage) }

// unlessDamage is for work that decides nothing for good by what it cannot read. Other work takes kv.UnlessLasting.
func unlessDamage(err error) error {
	if errors.Is(err, kv.ErrDamaged) {
		return nil
	}
	return err
}
