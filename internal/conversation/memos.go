package conversation

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// A codename's keys end with its program. So a letter with files leaves its key at the inbox, as a memo, until all of it is saved.
// A later letter with the same files and readers takes that key, and so finishes it. The words show nothing of a letter that is whole.

// memos is what a conversation in memory knows of them.
type memos struct {
	keys    map[string]string // by letter, the one under which it leaves, once that is settled
	holders map[string]string // by slot, the letter that is to erase it
}

// memoOf returns a letter's memo if it had a key, and the slot for that.
// An expired memo leaves a trace of its slot, so there are only 16, which confirm no guess at the files.
func (s *Sending) memoOf(key string) (memo message.Memo, slot string) {
	var files []string
	for _, file := range s.Files {
		files = append(files, file.Name+file.Content)
	}
	slices.Sort(files)
	letter := s.file.digest(fmt.Sprintf("\x1c%q%q%v", files, s.For, s.readers))
	_, _ = hex.Decode(memo[:], []byte(key + s.file.digestUnder(key, letter))[:2*len(memo)]) // the key, and a check that it is for these files
	return memo, "memo " + letter[:1]
}

// withMemos does nothing for a conversation on disk.
func (f *File) withMemos(do func(*memos)) {
	if m, inMemory := f.storage.(*memory); inMemory {
		m.locked(func() { do(&m.memos) })
	}
}

// keyOfLetter returns the key that a letter has taken from a memo, or else its own.
func (f *File) keyOfLetter(id, own string) string {
	f.withMemos(func(m *memos) {
		if key := m.keys[id]; key != "" {
			own = key
		}
	})
	return own
}

// settleKeys precedes the first part of each queued letter. It returns with none left unsettled in the outbox that the File shows.
func (c *Courier) settleKeys(ctx context.Context) error {
	for {
		unsettled := -1
		c.File.withMemos(func(m *memos) {
			unsettled = slices.IndexFunc(c.File.outbox, func(q queued) bool { _, settled := m.keys[q.Letter]; return !settled })
		})
		if unsettled < 0 {
			return nil
		}
		id, key := c.File.outbox[unsettled].Letter, ""
		if letter, err := c.File.openSendable(id); err == nil && letter.Files != nil { // sending meets any failure again
			if key, err = c.settleKey(ctx, letter); err != nil {
				return err
			}
		}
		c.File.withMemos(func(m *memos) { m.keys[id] = key })
	}
}

// settleKey returns the key of the unfinished letter that this one repeats, or else stores its own.
func (c *Courier) settleKey(ctx context.Context, letter *Sending) (key string, err error) {
	own, slot := letter.memoOf(letter.key)
	isTaken := false // perhaps by an equal letter, which this one is meant to follow
	c.File.withMemos(func(m *memos) { isTaken = c.File.queuedAs(m.holders[slot]) != nil })
	if isTaken {
		return "", nil
	}
	l, err := c.OpenAtEnd()
	if err != nil {
		return "", err
	}
	prints, err := l.PrintsOf(ctx, []message.Name{message.TextName(letter.textName)})
	if err == nil && prints != nil { // or else the inbox is too old to erase one
		err = l.WhilePermitted(ctx, nil, func(ctx context.Context) error {
			found, err := l.Stream().ReadMemo(ctx, slot)
			if err = unlessDeclined(err); err != nil {
				return err
			}
			earlier := hex.EncodeToString(found[:len(letter.key)/2])
			if wanted, _ := letter.memoOf(earlier); found == wanted {
				key = earlier
				return nil
			}
			return unlessDeclined(l.Stream().WriteMemo(ctx, slot, own))
		})
	}
	if err != nil {
		l.Close()
		return "", err
	}
	l.Keep()
	c.File.withMemos(func(m *memos) { m.holders[slot] = letter.Letter() })
	return key, nil
}

// eraseMemo precedes the telling of a letter's last receipt, after which its source may end the program at once.
func (c *Courier) eraseMemo(ctx context.Context, l SendLine, letter *Sending) (err error) {
	var held string
	c.File.withMemos(func(m *memos) {
		for slot, holder := range m.holders {
			if holder == letter.Letter() {
				held = slot
			}
		}
	})
	if held == "" {
		return nil
	} else if err = unlessDeclined(l.Stream().WriteMemo(ctx, held, message.Memo{})); err == nil {
		c.File.withMemos(func(m *memos) { delete(m.holders, held) })
	}
	return err
}

// unlessDeclined lets a letter do without a memo that the inbox has removed or will not take. Any lasting cause then meets the letter itself.
func unlessDeclined(err error) error {
	if errors.As(err, new(message.Code)) && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}
