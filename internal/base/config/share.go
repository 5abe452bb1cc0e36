package config

import (
	"context"
	"fmt"

	"github.com/gofrs/flock"
)

// Share is a lock like that of [Lock], which any number of holders may have at once.
type Share struct{ lock *flock.Flock }

// Join takes a share of the lock of that name for path, and reports whether it is the only one.
func Join(ctx context.Context, path, name string) (_ *Share, alone bool, _ error) {
	unlock, err := TryLock(path, name)
	if alone = unlock != nil; alone {
		unlock()
	} else if err != nil {
		return nil, false, err
	}
	target, err := Target(path)
	if err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	for lock := flock.New(lockPath(target, name)); ; _ = lock.Unlock() { // its last holder has removed it
		if _, err := lock.TryRLockContext(ctx, lockPoll); err != nil {
			return nil, false, fmt.Errorf("locking %s: %w", path, err)
		} else if isInPlace(lock) {
			return &Share{lock}, alone, nil
		}
	}
}

// Leave gives the share up. If it was the only one, it runs last, unless that is nil, and nobody can join meanwhile.
func (s *Share) Leave(last func() error) error {
	_ = s.lock.Unlock() // Windows cannot turn a share into the whole
	defer release(s.lock)
	if whole, _ := s.lock.TryLock(); !whole || !isInPlace(s.lock) { // which also fails if the folder has gone
		return s.lock.Unlock()
	} else if last == nil {
		return nil
	}
	return last()
}
