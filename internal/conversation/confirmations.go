package conversation

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// maxUnconfirmed covers what four commands handle at a time. Each first confirms what the earlier ones have left.
const maxUnconfirmed = 4 * MaxFiles

// Confirmation is what tells the inbox that the source has a reply's content.
type Confirmation struct {
	Reply message.Position
	Size  int64
}

// noteUnconfirmed records the replies of which the inbox may now be told.
func (c *Conversation) noteUnconfirmed(due []Confirmation) {
	for _, reply := range due {
		if !slices.Contains(c.unconfirmed, reply) {
			c.unconfirmed = append(c.unconfirmed[max(0, len(c.unconfirmed)+1-maxUnconfirmed):], reply)
		}
	}
}

// noteConfirmed records that it has been. The same change must store the marks that it gave for them.
func (c *Conversation) noteConfirmed(done []Confirmation) {
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(reply Confirmation) bool { return slices.Contains(done, reply) })
}

// confirm tells the inbox that the source has the content of some replies, and returns those that it has heard of.
func confirm(ctx context.Context, l Line, due []Confirmation) (done []Confirmation, _ error) {
	jobs := make([]job, len(due))
	for i, reply := range due {
		jobs[i].move = func(ctx context.Context) error {
			return tell(ctx, l, func(ctx context.Context) error {
				return l.Stream().Confirm(ctx, message.File{Reply: reply.Reply, Size: reply.Size})
			})
		}
		jobs[i].finish = func(err error) error {
			if err == nil {
				done = append(done, reply)
			}
			return err
		}
	}
	err := runJobs(ctx, jobs)
	return done, err
}

func confirmAndStore(ctx context.Context, l Line, due []Confirmation) error {
	done, err := confirm(ctx, l, due)
	if done == nil {
		return err
	}
	return errors.Join(err, storeConfirmed(l, done))
}

func storeConfirmed(l Line, done []Confirmation) error {
	return l.Store(func(c *Conversation, began, now message.State) error {
		if c.State.Losses != began.Losses { // the inbox that it has told may be gone
			return message.ErrOvertaken
		}
		c.noteConfirmed(done)
		return c.Advance(began, now)
	})
}

// decline tells the inbox of a text that is withheld. That must come before the state is stored, since any connection then keeps the reply.
func decline(ctx context.Context, l Line, reply *arrival) error {
	if !reply.isText() || !reply.isWithheld() {
		return nil
	}
	return tell(ctx, l, func(ctx context.Context) error { return l.Stream().Decline(ctx, reply.held.Reply) })
}

// tell gives the inbox a word about one reply. If that is refused for good, the replies behind it must not wait.
func tell(ctx context.Context, l Line, word func(context.Context) error) error {
	err := l.Transfer(ctx, word)
	if errors.Is(err, message.ErrProtocol) || errors.Is(err, message.ErrDamaged) {
		return nil
	}
	return err
}

func saveConfirmations(files []Confirmation) string {
	var raw []byte
	for _, file := range files {
		raw = message.Encode(raw, file)
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

func loadConfirmations(saved string) (files []Confirmation, _ error) {
	raw, err := base64.RawURLEncoding.DecodeString(saved)
	for err == nil && len(raw) > 0 {
		var file Confirmation
		file, raw, err = message.Decode[Confirmation](raw)
		files = append(files, file)
	}
	if err != nil {
		return nil, errDamagedNumbers
	}
	return files, nil
}
