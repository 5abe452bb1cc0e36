package conversation

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"lanternpost/internal/base/config"
)

// drawnKey is one that a command has drawn for its user. It is stored until the letter is saved, and the command holds a lock meanwhile.
type drawnKey struct {
	Key string `toml:"key"`
	// Letter is a digest by which a repeat finds its own key among several.
	Letter string `toml:"letter,omitempty"`
}

// KeyRequest asks for the key of a letter whose user has given none.
type KeyRequest struct {
	Text  []byte
	Names []string // of its files
	// IsRepeat is asked if a command has died with its key stored, and says whether this is that send again.
	IsRepeat func() (bool, error)
	// OnDropped is then given each such key that is about to be erased.
	OnDropped func(key string) error
}

// HeldKey is a stored key, which no other command takes until Release.
type HeldKey struct {
	Key     string
	IsNew   bool
	Release func()

	file *File
}

// Erase follows a letter that is saved, or has surely not arrived.
func (k HeldKey) Erase() error {
	file := k.file.Another()
	file.until = nil // the call that drew it is over
	return file.Update(func(c *Conversation) {
		c.dropKey(k.Key)
		c.earlierSends = slices.DeleteFunc(c.earlierSends, func(r earlierSend) bool { return r.ID == k.Key })
	})
}

func (c *Conversation) dropKey(key string) {
	c.keys = slices.DeleteFunc(c.keys, func(k drawnKey) bool { return k.Key == key })
}

func (c *Conversation) keyJob(key string) string { return "key_" + c.digest("\x17"+key) }

// DrawKey returns the key of a command that has died, if the user says that this one repeats it. Otherwise it stores a new one.
func (c *Courier) DrawKey(ctx context.Context, request KeyRequest) (held HeldKey, _ error) {
	f := c.File
	letterUnder := func(key string) string {
		return f.digest(fmt.Sprintf("\x18%q%q%q", key, request.Text, slices.Sorted(slices.Values(request.Names))))
	}
	if err := f.recoverNotes(); err != nil {
		return held, err
	} else if err := c.offerFirstReleasesText(ctx, request.Text); err != nil {
		return held, err
	} else if err := c.checkNothingReturned(ctx); err != nil {
		return held, err
	}
	dead, err := f.holdDeadKeys()
	defer func() {
		for _, other := range dead {
			if other.Key != held.Key {
				other.Release()
			}
		}
	}()
	if err != nil {
		return held, err
	} else if len(dead) > 0 {
		if repeats, err := request.IsRepeat(); err != nil {
			return held, err
		} else if repeats {
			own := slices.IndexFunc(dead, func(k HeldKey) bool {
				return slices.Contains(f.keys, drawnKey{k.Key, letterUnder(k.Key)}) || f.earlierSendHas(k.Key, request.Text)
			})
			return dead[max(own, 0)], nil
		}
	}
	for _, other := range dead {
		if err := request.OnDropped(other.Key); err != nil {
			return held, err
		}
	}
	drawn := HeldKey{Key: rand.Text(), IsNew: true, file: f}
	if drawn.Release, err = f.TakeTurn(ctx, f.keyJob(drawn.Key)); err != nil {
		return held, err
	}
	err = f.Update(func(c *Conversation) {
		for _, other := range dead {
			c.dropKey(other.Key)
		}
		for i, r := range c.earlierSends { // the user has said that it is none of those
			if c.earlierSends[i].Heard = 0; slices.ContainsFunc(dead, func(k HeldKey) bool { return k.Key == r.ID }) {
				c.earlierSends[i].Stopped = cmp.Or(r.Stopped, userSaidNo)
			}
		}
		c.keys = append(c.keys, drawnKey{drawn.Key, letterUnder(drawn.Key)})
	})
	if err != nil {
		drawn.Release()
		return held, err
	}
	return drawn, nil
}

// checkNothingReturned asks the inbox before the letter leaves, since a new key keeps it from knowing a copy of what was lost.
func (c *Courier) checkNothingReturned(ctx context.Context) error {
	if c.File.State.Losses == 0 {
		return nil
	}
	err := c.ThroughLosses(ctx, func() error { return c.checkInbox(ctx) })
	if err == nil && c.File.toldReturned {
		return ErrReturned
	}
	return err
}

// holdDeadKeys returns the stored keys that no command holds, newest first.
func (f *File) holdDeadKeys() (dead []HeldKey, _ error) {
	if err := f.Reload(); err != nil {
		return nil, err
	}
	for _, k := range slices.Backward(f.keys) {
		if release, err := config.TryLock(f.path, f.keyJob(k.Key)); err != nil {
			return dead, err
		} else if release != nil {
			dead = append(dead, HeldKey{Key: k.Key, Release: release, file: f})
		}
	}
	err := f.Reload() // a command erases its key before it lets go
	return slices.DeleteFunc(dead, func(held HeldKey) bool {
		erased := !slices.ContainsFunc(f.keys, func(k drawnKey) bool { return k.Key == held.Key })
		if erased {
			held.Release()
		}
		return erased
	}), err
}
