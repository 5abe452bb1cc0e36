package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

// shortID is 64 bits, so that a source cannot readily make a stream that looks like another's.
func shortID(id inbox.StreamID) string { return id.String()[:shortDigits] }

const shortDigits = 16

// caller is a command that can reach an inbox's API.
type caller interface{ connect() (*inbox.Remote, error) }

// findStream connects, and returns the one stream whose ID starts with prefix.
func findStream(ctx context.Context, c caller, prefix string) (_ *inbox.Remote, id inbox.StreamID, _ error) {
	prefix = strings.ToLower(strings.TrimSpace(prefix))
	digits := len(id.String())
	if len(prefix) < 4 || len(prefix) > digits || id.UnmarshalText([]byte(prefix+strings.Repeat("0", digits-len(prefix)))) != nil {
		return nil, id, fmt.Errorf("%q is not a stream: give 4 or more digits of an ID that `list` shows", prefix)
	}
	remote, err := c.connect()
	if err != nil || len(prefix) == digits {
		return remote, id, err
	}
	streams, err := remote.Streams(ctx, id, 2)
	if err != nil {
		return nil, id, err
	}
	streams = slices.DeleteFunc(streams, func(s inbox.Stream) bool { return !strings.HasPrefix(s.ID.String(), prefix) })
	switch len(streams) {
	case 0:
		return nil, id, fmt.Errorf("no stream starts with %s", prefix)
	case 1:
		return remote, streams[0].ID, nil
	default:
		return nil, id, fmt.Errorf("several streams start with %s, such as %s and %s", prefix, streams[0].ID, streams[1].ID)
	}
}

// parseRef reads a ref that the user has copied.
func parseRef(text string) (inbox.Ref, error) {
	ref, err := inbox.ParseRef(text)
	if err != nil {
		err = fmt.Errorf("%q is not a ref, and a number alone names nothing: give the NUMBER-ID that `lanternpost inbox read` shows, or for a reporter `lanternpost reporter read`", text)
	}
	return ref, err
}

func headingOf(m inbox.Message) string {
	return fmt.Sprintf("%s  from %s  ref %s", console.ShowTime(m.Time), shortID(m.Stream), m.Ref.Short())
}

func printMessage(m inbox.Message) error {
	return printUnlessSealed(headingOf(m), m.Attachment, m.Body)
}

func replyHeading(whose string, r inbox.Reply) string {
	return fmt.Sprintf("%s  %s reply %d, %s  ref %s", console.ShowTime(r.Time), whose, r.Number, replyState(r), r.Ref.Short())
}

func printReply(r inbox.Reply) error {
	return printUnlessSealed(replyHeading("your", r), r.Attachment, r.Body)
}

func printUnlessSealed(heading string, file *inbox.Attachment, body []byte) error {
	if seal.IsEnvelope(body) {
		return console.PrintLine("%s\n  Sealed, %s. Only a reporter can read and answer this stream.\n", heading, console.Size(int64(len(body))))
	}
	return printEntry(heading, file, body)
}

func printEntry(heading string, file *inbox.Attachment, body []byte) error {
	if file != nil {
		heading += "\n" + compose.FileLine(file.Name, file.Size)
	}
	return console.PrintLine("%s\n%s", heading, console.Quote(body))
}

func replyState(r inbox.Reply) string {
	switch {
	case r.Fate == inbox.FateUnknown:
		return "perhaps received"
	case r.Taken:
		return "received"
	case r.Declined:
		return "not shown to the source, whose program does not accept its signer"
	case r.Fetched > 0:
		return console.Size(r.Fetched) + " received"
	}
	return "waiting for the source"
}

type inboxListCommand struct {
	All bool `help:"Include streams that hold nothing."`
}

func (c *inboxListCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	streams, err := reporter.Streams(ctx, remote)
	if err != nil {
		return err
	}
	return printStreams(streams, c.All)
}

// printStreams leaves out those that hold nothing, unless all are wanted.
func printStreams(streams []inbox.Stream, all bool) error {
	return printRows("STREAM\tLAST HEARD\tMESSAGES\tSIZE\tREPLIES RECEIVED\n", streams, all)
}

func printRows(heading string, streams []inbox.Stream, all bool) error {
	slices.SortFunc(streams, func(a, b inbox.Stream) int {
		return cmp.Or(a.Active.Compare(b.Active), cmp.Compare(a.Newest, b.Newest))
	})
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, heading)
	for _, s := range streams {
		note := ""
		if s.Banned {
			note = "\tbanned"
		}
		if s.ID == inbox.NotesStream {
			note += "\treporters' notes"
		}
		if s.Lost > 0 {
			note += fmt.Sprintf("\t%d lost in a restore", s.Lost)
		}
		if s.Bytes > 0 || s.Banned || all {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d of %d%s\n",
				shortID(s.ID), console.ShowTime(s.Active), s.Messages, console.Size(s.Bytes), s.RepliesReceived, s.Replies, note)
		}
	}
	return table.Flush()
}

type inboxReadCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
}

func (c *inboxReadCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, id, err := findStream(ctx, parent, c.Stream)
	if err != nil {
		return err
	}
	return printStream(ctx, remote, id, printReply, printMessage)
}

// printStream shows the messages and the replies in the order in which they came.
func printStream(ctx context.Context, remote *inbox.Remote, id inbox.StreamID, printReply func(inbox.Reply) error, printMessage func(inbox.Message) error) error {
	replies, unlisted := reporter.Replies(ctx, remote, id) // damage must hide nothing else
	for m, err := range reporter.Messages(ctx, remote, id) {
		if err != nil {
			unlisted = errors.Join(err, unlisted)
			break
		}
		for ; len(replies) > 0 && replies[0].After < m.Ref.Place(); replies = replies[1:] {
			if err := printReply(replies[0]); err != nil {
				return err
			}
		}
		if err := printMessage(m); err != nil {
			return err
		}
	}
	for _, reply := range replies {
		if err := printReply(reply); err != nil {
			return err
		}
	}
	return unlisted
}

type inboxSaveCommand struct {
	Ref  string `arg:"" help:"The attachment's ref."`
	Into string `default:"." type:"path" help:"The folder to put it in, which is made if need be."`
}

func (c *inboxSaveCommand) Run(ctx context.Context, parent *inboxCommand) error {
	ref, err := parseRef(c.Ref)
	if err != nil {
		return err
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	content, err := remote.OpenAttachment(ctx, ref)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := compose.MakeFolder(c.Into); err != nil {
		return err
	}
	path := filepath.Join(c.Into, inert.FileName(ref.Short().String(), content.Name))
	exists := fmt.Errorf("%s exists already", path)
	if _, err := os.Lstat(path); err == nil {
		return exists
	}
	// Whole and synced before it has its name, because the next command may well delete the original.
	if err := config.CopyNew(path, content, 0o600); errors.Is(err, fs.ErrExist) {
		return exists
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the inbox broke off the file: it has stopped, or the file has just been deleted, or else its log says that the store is damaged")
	} else if err != nil {
		return err
	}
	return console.PrintLine("%s", path)
}
