package inboxcmd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"

	"lanternpost/inbox"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/seal"
)

type inboxReplyCommand struct {
	Stream string   `arg:"" help:"The start of the stream's ID."`
	Text   *string  `arg:"" optional:"" type:"bytes" mayBeEmpty:"" help:"The reply, or - to read it from standard input (the default without --file)."`
	File   []string `short:"f" sep:"none" type:"existingfile" placeholder:"FILE" help:"A file to send, as a reply of its own. May be repeated."`
	Key    string   `help:"Names the reply, so that repeating the command adds nothing."`
}

func (c *inboxReplyCommand) Run(ctx context.Context, parent *inboxCommand) error {
	ctx = despiteRestore(ctx)
	files, err := compose.OpenFiles(c.File)
	if err != nil {
		return err
	}
	defer compose.CloseFiles(files)
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	text, checkLate, err := compose.ReadTextBeside(ctx, c.Text, files)
	if err != nil {
		return err
	}
	key := cmp.Or(c.Key, rand.Text()[:10])
	if warnIfSealed(ctx, remote, id); c.Key != "" {
		warnOfForgottenKeys(ctx, remote, id)
	}
	if text != nil {
		ref, err := remote.Post(ctx, inbox.Outgoing{Stream: id, Body: text, Key: key})
		if err != nil {
			return adviseReply(err, key)
		}
		if err := printSaved(ctx, remote, id, ref, ""); err != nil {
			return adviseReply(err, key)
		}
	}
	for i, file := range files {
		attachment := inbox.Attachment{Name: file.Name(), Size: file.Size()}
		reply := inbox.Outgoing{Stream: id, Key: keyOfFile(key, i+1)}
		ref, err := remote.PostFile(ctx, reply, attachment, io.NewSectionReader(file, 0, math.MaxInt64))
		if err != nil {
			return adviseReply(err, key)
		}
		if err := printSaved(ctx, remote, id, ref, ": "+compose.ShowFile(attachment.Name, attachment.Size)); err != nil {
			return adviseReply(err, key)
		}
	}
	return checkLate()
}

func keyOfFile(key string, number int) string { return fmt.Sprintf("%s file %d", key, number) }

func warnIfSealed(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) {
	first, _ := remote.ReadStream(ctx, id, inbox.Ref{}, 1) // posting tells of any failure
	if len(first) > 0 && (seal.IsEnvelope(first[0].Body) || first[0].Attachment != nil && first[0].Attachment.Name == seal.FileName) {
		fmt.Fprintln(os.Stderr, "This stream's tips are sealed, so its source will not be shown this reply. Answer with `lanternpost reporter reply`.")
	}
}

// warnOfForgottenKeys tells whoever gives a key that an earlier release of the inbox may have forgotten it.
func warnOfForgottenKeys(ctx context.Context, remote *inbox.Remote, id inbox.StreamID) {
	before := id
	clear(before[len(id)/2:])                                       // the first half is all that `list` shows
	if streams, err := remote.Streams(ctx, before, 1); err != nil { // as when another stream's database is down
		fmt.Fprintln(os.Stderr, "The inbox did not say which keys it has forgotten. If an earlier release took 4,096 for this stream after yours, it is sent again, under its first ID.")
	} else if len(streams) > 0 && streams[0].ID == id && streams[0].KeysForgotten > 0 {
		fmt.Fprintf(os.Stderr, "The inbox may have forgotten %d of this stream's keys, which had serials or are from an earlier release. If yours is one of those, it is sent again, under its first ID.\n", streams[0].KeysForgotten)
	}
}

// printSaved tells of a reply that is saved. If its key was used before, it may be long gone.
func printSaved(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, ref inbox.Ref, detail string) error {
	replies, err := remote.Replies(ctx, id, ref.Number-1, 1)
	if err != nil {
		return fmt.Errorf("reply %d was saved, but the inbox did not say whether it still has it: %w", ref.Number, err)
	}
	return console.PrintLine("%s%s. Its ref is %s.", showSaved(ref.Number, replies), detail, ref.Short())
}

func showSaved(number uint64, replies []inbox.Reply) string {
	switch {
	case len(replies) == 0:
		return fmt.Sprintf("Reply %d is saved", number)
	case replies[0].Withdrawn && replies[0].Fate == inbox.FateUnknown:
		return fmt.Sprintf("Reply %d was saved by an earlier release, and is deleted. It may not have reached the source. To send it again, use another key", number)
	case replies[0].Fate == inbox.FateUnknown:
		return fmt.Sprintf("Reply %d was saved by an earlier release, which may have delivered it", number)
	case replies[0].Fate == inbox.FateWithdrawn:
		return fmt.Sprintf("Reply %d was saved earlier, and was deleted before the source confirmed it. To send it again, use another key", number)
	case replies[0].Withdrawn:
		return fmt.Sprintf("Reply %d has reached the source, and is deleted. To send anything more, use another key", number)
	case replies[0].Taken:
		return fmt.Sprintf("Reply %d is saved, and has reached the source", number)
	}
	return fmt.Sprintf("Reply %d is saved, and waits for the source", number)
}

// adviseReply says how to try again without sending twice, unless no retry can help.
func adviseReply(err error, key string) error {
	for _, final := range []error{inbox.ErrNotFound, inbox.ErrConflict, inbox.ErrKeyExpired, inbox.ErrExpired, inbox.ErrBanned} {
		if errors.Is(err, final) {
			return err
		}
	}
	return fmt.Errorf("%w. To try again, repeat the command with --key %s, and nothing will arrive twice", err, key)
}

type inboxWithdrawCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
	Ref    string `arg:"" optional:"" help:"The reply's ref. Leave it out to go by --key alone."`
	Key    string `help:"The key of a reply command. Its text and files are deleted, and none that is still on its way is saved."`
}

func (c *inboxWithdrawCommand) Run(ctx context.Context, parent *inboxCommand) error {
	if ctx = despiteHold(ctx); c.Ref != "" {
		return c.runOn(ctx, func(uint64) (*inbox.Remote, inbox.StreamID, error) { return findStream(ctx, parent, c.Stream) })
	} else if c.Key == "" {
		return errors.New("give the reply's ref, or --key")
	}
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	return withdrawAllUnder(ctx, remote, id, c.Key)
}

// withdrawAllUnder undoes a reply command. That posts one part after another, so only the first that is missing can still be on its way.
func withdrawAllUnder(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, key string) error {
	found := false
	for file, partKey := 0, key; ; file, partKey = file+1, keyOfFile(key, file+1) {
		err := remote.WithdrawByKey(ctx, id, partKey)
		switch missing := errors.Is(err, inbox.ErrNotFound); {
		case missing && file == 0: // there may be files without a text
			continue
		case missing && found:
			return nil
		case missing:
			return fmt.Errorf("stream %s remembers no reply under that key, and none that is on its way will be saved", shortID(id))
		case err != nil:
			return err
		}
		reply, err := remote.KeyedReply(ctx, id, partKey)
		if errors.Is(err, inbox.ErrNotFound) { // an old key goes with its reply
			err = console.PrintLine("A reply is deleted. The source may have received it already.")
		} else if err == nil {
			err = console.PrintLine("Reply %d is deleted.\n%s", reply.Number, showWithdrawn(reply.Fate))
		}
		if found = true; err != nil {
			return err
		}
	}
}

func showWithdrawn(fate inbox.Fate) string {
	switch fate {
	case inbox.FateTaken:
		return "The source had already received it."
	case inbox.FateWithdrawn:
		return "The source had not confirmed it, but may have read it if it uses a codename or was fetching replies just then."
	}
	return "The source may have received it already."
}

func (c *inboxWithdrawCommand) runOn(ctx context.Context, connectFor func(reply uint64) (*inbox.Remote, inbox.StreamID, error)) error {
	ref, err := parseRef(c.Ref)
	if number, numberErr := strconv.ParseUint(c.Ref, 10, 63); c.Key != "" && numberErr == nil {
		ref = inbox.Ref{Number: number}
	} else if err != nil {
		return err
	}
	remote, id, err := connectFor(ref.Number)
	if err != nil {
		return err
	}
	if ref.HasID() {
		err = remote.Withdraw(ctx, id, ref)
	} else {
		err = remote.WithdrawKeyed(ctx, id, ref.Number, c.Key)
	}
	if errors.Is(err, inbox.ErrNotFound) {
		return fmt.Errorf("stream %s has no such reply: `lanternpost inbox read` shows those that it has, as does `lanternpost reporter read`", shortID(id))
	} else if err != nil {
		return err
	}
	if err := console.PrintLine("Reply %d is deleted.", ref.Number); err != nil {
		return err
	}
	replies, err := remote.Replies(ctx, id, ref.Number-1, 1)
	if len(replies) == 0 {
		return cmp.Or(err, inbox.ErrNotFound)
	}
	return console.PrintLine("%s", showWithdrawn(replies[0].Fate))
}
