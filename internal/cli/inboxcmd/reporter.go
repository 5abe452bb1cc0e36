package inboxcmd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/desk"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

type reporterCommand struct {
	Dir            string `default:"." env:"LANTERNPOST_REPORTER" type:"path" help:"Your folder, with reporter.key and inbox.token."`
	PassphraseFile string `env:"LANTERNPOST_REPORTER_PASSPHRASE_FILE" type:"path" placeholder:"FILE" help:"Take the key's passphrase from this file instead of asking."`

	Init     reporterInitCommand     `cmd:"" help:"Make your key, and a card for the inbox's operator."`
	Lock     reporterLockCommand     `cmd:"" help:"Lock your key with a passphrase, or change that."`
	Masthead reporterMastheadCommand `cmd:"" help:"Sign changes of reporters with the newsroom's key."`
	Check    reporterCheckCommand    `cmd:"" help:"Check that an invitation has your own keys, show its fingerprint, and take your colleagues' keys from it."`
	Open     reporterOpenCommand     `cmd:"" help:"Read and answer tips on a page in your browser."`
	List     reporterListCommand     `cmd:"" help:"List the streams that hold a tip for you, most recent last."`
	Read     reporterReadCommand     `cmd:"" help:"Open one stream's tips."`
	Save     reporterSaveCommand     `cmd:"" help:"Open a stream's files into a folder."`
	Reply    reporterReplyCommand    `cmd:"" help:"Answer a source, sealed and signed."`
	Delete   reporterDeleteCommand   `cmd:"" help:"Delete a stream's tips for you or some of them, if your token may."`
	Withdraw reporterWithdrawCommand `cmd:"" help:"Delete one of your replies, if your token may."`
}

func (c *reporterCommand) connect() (*inbox.Remote, error) {
	remote, err := reporter.Connect(c.Dir)
	if err != nil {
		return nil, err
	}
	remote.OnNewKey(func(address string) {
		if err := reporter.Readdress(c.Dir, address); err != nil {
			fmt.Fprintf(os.Stderr, "The inbox has a new key, but %s still trusts the old one: %v. Make this its first line:\n%s\n", reporter.TokenFile, err, address)
		}
	})
	return remote, nil
}

// thread is a stream that a reporter has named.
type thread struct {
	*reporter.Thread
	remote  *inbox.Remote
	id      inbox.StreamID
	desk    *reporter.Desk
	unnoted error // why a hand-over may be missing
}

func (c *reporterCommand) desk(ctx context.Context) (*reporter.Desk, error) {
	key, keyErr := c.key(ctx)
	remote, err := c.connect()
	if err := cmp.Or(keyErr, err); err != nil {
		return nil, err
	}
	return reporter.OpenDesk(c.Dir, remote, key)
}

// connected is a caller that has its Remote already.
type connected struct{ remote *inbox.Remote }

func (c connected) connect() (*inbox.Remote, error) { return c.remote, nil }

func (c *reporterCommand) thread(ctx context.Context, prefix string) (thread, error) {
	d, err := c.desk(ctx)
	if err != nil {
		return thread{}, err
	}
	_, id, err := findStream(ctx, connected{d.Remote}, prefix)
	if err != nil {
		return thread{}, err
	}
	unnoted := d.ReadNotes(ctx)
	if unnoted != nil && ctx.Err() == nil { // another shard's trouble must not hide this stream
		fmt.Fprintf(os.Stderr, "Your colleagues' latest notes and hand-overs could not be read: %v.\n", unnoted)
	}
	return thread{d.Thread(id), d.Remote, id, d, unnoted}, nil
}

// remember keeps what a command has learnt of who may read a source's replies.
func remember(d *reporter.Desk) {
	if err := d.Save(); err != nil {
		fmt.Fprintf(os.Stderr, "The index was not saved: %v.\n", err)
	}
}

type reporterOpenCommand struct {
	NoBrowser bool `help:"Only print the page's link, as for a private window."`
}

func (c *reporterOpenCommand) Run(ctx context.Context, parent *reporterCommand) error {
	d, err := parent.desk(ctx)
	if err != nil {
		return err
	}
	server, err := desk.Listen(d)
	if err != nil {
		return err
	} else if err := server.Show(!c.NoBrowser); err != nil {
		return errors.Join(err, server.Abandon())
	}
	return server.Serve(ctx)
}

type reporterInitCommand struct {
	Name string `arg:"" help:"What sources will call you, in one word."`
	noPassphraseFlag
}

func (c *reporterInitCommand) Run(ctx context.Context, parent *reporterCommand) error {
	card, err := reporter.Init(parent.Dir, c.Name, parent.passphrase(ctx, c.NoPassphrase))
	if err != nil {
		return err
	}
	return console.PrintLine("Give %s to the inbox's operator.\nKeep %s private, and back it up: nothing else opens your tips.", card, reporter.KeyFile)
}

type reporterCheckCommand struct {
	Invitation string `arg:"" type:"path" help:"The invitation's file."`
}

func (c *reporterCheckCommand) Run(ctx context.Context, parent *reporterCommand) error {
	key, keyErr := parent.key(ctx)
	invited, fingerprint, err := invitation.Read(c.Invitation)
	if err := cmp.Or(keyErr, err); err != nil {
		return err
	} else if !slices.Contains(invited.Reporters, key.Card()) {
		return fmt.Errorf("the invitation does not have your keys under the name %s, so do not publish it", key.Card().Name)
	}
	parent.fetchMasthead(ctx)
	if err := reporter.CheckNewsroom(parent.Dir, invited.Masthead()); err != nil {
		return err
	} else if err := reporter.SetColleagues(parent.Dir, invited.Reporters); err != nil {
		return err
	}
	return console.PrintLine("%s\nIt has your keys under the name %s.", compose.ShowInvitation(invited, fingerprint), key.Card().Name)
}

// mastheadPatience keeps a check quick for a reporter who cannot reach the inbox.
const mastheadPatience = 5 * time.Second

// fetchMasthead brings the folder's up to date, if there is a token and the inbox answers.
func (c *reporterCommand) fetchMasthead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mastheadPatience)
	defer cancel()
	if remote, err := c.connect(); err == nil && compose.Exists(filepath.Join(c.Dir, reporter.MastheadFile)) {
		_, _ = reporter.LatestMasthead(ctx, c.Dir, remote) // or else the folder's has to do
	}
}

type reporterListCommand struct{}

// listPatience is how long large streams may hold up the rows that are ready.
const listPatience = 6 * time.Second

// Run reads on only while a stream may yet turn out to be the reporter's. If that takes long, it lists the others first.
func (reporterListCommand) Run(ctx context.Context, parent *reporterCommand) error {
	d, err := parent.desk(ctx)
	if err != nil {
		return err
	}
	listed := map[inbox.StreamID]bool{}
	unlisted := func() (streams []inbox.Stream) {
		sources, _ := d.Sources()
		for _, source := range sources {
			if !listed[source.Stream.ID] {
				streams, listed[source.Stream.ID] = append(streams, source.Stream), true
			}
		}
		return streams
	}
	hasBegun := false
	for start := time.Now(); ; {
		var left reporter.Backlog
		if left, err = d.Look(ctx); err != nil && !errors.Is(err, reporter.ErrSomeUnread) {
			return errors.Join(err, d.Save())
		} else if left.Unlisted == 0 {
			break
		} else if !hasBegun && time.Since(start) > listPatience {
			if err := printStreams(unlisted(), true); err != nil {
				return errors.Join(err, d.Save())
			}
			hasBegun = true
			fmt.Fprintf(os.Stderr, "Still reading %s. Any that is for you follows.\n", console.Count(left.Unlisted, "large stream"))
		}
	}
	if unsaved := d.Save(); errors.Is(unsaved, reporter.ErrKeepsDeleted) {
		err = errors.Join(err, unsaved)
	} else if unsaved != nil {
		fmt.Fprintf(os.Stderr, "The index was not saved, so the next list will be slow too: %v.\n", unsaved)
	}
	streams := unlisted()
	_, others := d.Sources()
	if since, _ := d.Overdue(); !since.IsZero() {
		fmt.Fprintf(os.Stderr, "The newsroom's masthead ran out on %s, so the inbox may be hiding that a key is revoked. Ask the editor for a new one.\n", since.Format(time.DateOnly))
	}
	if others > 0 {
		fmt.Fprintf(os.Stderr, "Not listed: %s with nothing that is sealed for you.\n", console.Count(others, "stream"))
	}
	if unsealed := d.Unsealed(); unsealed != nil {
		fmt.Fprintf(os.Stderr, "Unsealed messages, which no reporter can read, are in %s. Ask the inbox's operator to run `lanternpost inbox list`, or `lanternpost inbox read %s`.\n",
			console.Count(len(unsealed), "stream"), shortID(unsealed[0]))
	}
	if hasBegun {
		return errors.Join(printRows("", streams, true), err)
	} else if len(streams) == 0 && err != nil {
		return err
	}
	return errors.Join(printStreams(streams, true), err)
}

type reporterReadCommand inboxReadCommand

func (c *reporterReadCommand) Run(ctx context.Context, parent *reporterCommand) error {
	t, err := parent.thread(ctx, c.Stream)
	if err != nil {
		return err
	}
	var printed []string
	defer func() { t.rememberPrinted(printed) }()
	var unread error // one damaged file must not hide the rest
	err = printStream(ctx, t.remote, t.id, t.printReply, func(m inbox.Message) error {
		tip, err := t.Open(ctx, m)
		switch {
		case tip.Repeat: // whose ref is needed to delete the tip
			err = console.PrintLine("%s\n  The same again as %s.\n", headingOf(m), tip.First.Short())
		case err == nil:
			err = printEntry(headingOf(m), tip.File, tip.Text)
		case !errors.Is(err, seal.ErrRejected):
			unread = fmt.Errorf("message %s: %w", m.Ref.Short(), err)
			return cmp.Or(ctx.Err(), printHidden(m, err))
		case errors.Is(err, seal.ErrForOthers): // which a hand-over may yet open
			return cmp.Or(ctx.Err(), printHidden(m, err))
		default: // it will never open
			err = cmp.Or(ctx.Err(), printHidden(m, err))
		}
		if err == nil {
			printed = append(printed, m.ID.String())
		}
		return err
	})
	return cmp.Or(err, unread)
}

func printHidden(m inbox.Message, cause error) error {
	return console.PrintLine("%s\n  Not shown: %v.\n", headingOf(m), cause)
}

// rememberPrinted lets `delete` take those tips unasked.
func (t thread) rememberPrinted(names []string) {
	t.desk.SetPrinted(t.id, names)
	remember(t.desk)
}

func (t thread) printReply(r inbox.Reply) error {
	what := "Not yours."
	if sent, author, _ := t.OpenReply(r); author.By != "" {
		whose, key := author.By+"'s", ""
		if author.Former {
			key = "  signed with a key that is now revoked"
		} else if author.By == t.desk.Name() {
			whose = "your"
		}
		return printEntry(replyHeading(whose, r)+key, sent.File, sent.Text)
	} else if r.Attachment != nil {
		what = "A file of " + console.Size(r.Attachment.Size) + ", with any envelope."
	}
	return console.PrintLine("%s  reply %d, %s  ref %s\n  %s\n", console.ShowTime(r.Time), r.Number, replyState(r), r.Ref.Short(), what)
}

type reporterSaveCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
	Ref    string `arg:"" optional:"" help:"One file's ref. Default: every file that is sealed for you."`
	Into   string `default:"." type:"path" help:"The folder to put them in, which is made if need be."`
}

func (c *reporterSaveCommand) Run(ctx context.Context, parent *reporterCommand) (unsaved error) {
	t, err := parent.thread(ctx, c.Stream)
	if err := cmp.Or(err, compose.MakeFolder(c.Into)); err != nil {
		return err
	}
	var saved []string
	defer func() { t.rememberPrinted(saved) }()
	if c.Ref != "" {
		ref, err := parseRef(c.Ref)
		if err != nil {
			return err
		} else if err := t.save(ctx, ref, c.Into); err != nil {
			return err
		}
		for m, err := range reporter.Messages(ctx, t.remote, t.id) { // a failure leaves it unread
			if err == nil && m.Ref.Short() == ref.Short() {
				saved = append(saved, m.ID.String())
				break
			}
		}
		return nil
	}
	for m, err := range reporter.Messages(ctx, t.remote, t.id) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return errors.Join(unsaved, err)
		}
		tip, err := t.Open(ctx, m)
		if tip.File != nil && !tip.Repeat {
			err = t.save(ctx, m.Ref, c.Into)
		}
		if tip.File != nil && err == nil {
			saved = append(saved, m.ID.String())
		} else if m.Attachment != nil && errors.Is(err, seal.ErrForOthers) && t.unnoted == nil {
			fmt.Fprintf(os.Stderr, "File %s was left out: %v.\n", m.Ref.Short(), err)
		} else if err != nil && m.Attachment != nil {
			unsaved = errors.Join(unsaved, fmt.Errorf("file %s was not saved: %w", m.Ref.Short(), err))
		}
	}
	return unsaved
}

func (t thread) save(ctx context.Context, ref inbox.Ref, into string) error {
	path, err := t.Save(ctx, ref, into)
	if err != nil {
		return err
	}
	return console.PrintLine("%s", path)
}

type reporterReplyCommand struct {
	inboxReplyCommand
	AcceptOverdue bool `help:"Send although the newsroom's masthead has run out, so that a colleague's key may have been revoked unnoticed."`
}

func (c *reporterReplyCommand) Run(ctx context.Context, parent *reporterCommand) error {
	files, err := compose.OpenFiles(c.File)
	if err != nil {
		return err
	}
	defer compose.CloseFiles(files)
	t, err := parent.thread(ctx, c.Stream)
	if err != nil {
		return err
	}
	text, checkLate, err := compose.ReadTextBeside(ctx, c.Text, files)
	if err != nil {
		return err
	}
	defer remember(t.desk)
	if c.AcceptOverdue {
		parent.fetchMasthead(ctx)
		since, _ := t.desk.Overdue()
		t.desk.AcceptOverdue(since)
	}
	key := cmp.Or(c.Key, rand.Text()[:10])
	enclosures := make([]*reporter.Enclosure, len(files))
	for i, file := range files {
		enclosures[i] = &reporter.Enclosure{Attachment: inbox.Attachment{Name: file.Name(), Size: file.Size()}, Key: keyOfFile(key, i+1), Content: file}
	}
	t.desk.Announce(ctx, t.id, enclosures)
	var deleted error // which must not keep an interrupted command's later parts from leaving
	printOutcome := func(part string, err error) error {
		if errors.Is(err, reporter.ErrDeleted) {
			deleted = errors.Join(deleted, fmt.Errorf("%s was not sent: %w", part, err))
			return nil
		} else if err != nil {
			return err
		}
		return console.PrintLine("Saved: %s.", part)
	}
	if text != nil {
		err = printOutcome("your reply", t.Reply(ctx, key, text))
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = printOutcome(compose.ShowFile(files[i].Name(), files[i].Size()), t.desk.SendFile(ctx, t.id, enclosures[i]))
	}
	if err == nil {
		t.printReaders(ctx)
	} else if errors.Is(err, reporter.ErrOverdue) {
		return fmt.Errorf("nothing more was sent, since %w, or repeat the command with --key %s --accept-overdue", err, key)
	}
	if err == nil || errors.Is(err, reporter.ErrNoTip) || errors.Is(err, inbox.ErrTooLarge) {
		return cmp.Or(err, deleted, checkLate())
	}
	return adviseReply(err, key)
}

// printReaders names the colleagues who get the stream's replies.
func (t thread) printReaders(ctx context.Context) {
	if readers := t.ReplyReaders(ctx); len(readers) > 0 {
		fmt.Fprintf(os.Stderr, "It is sealed for these colleagues too: %s.\n", strings.Join(readers, ", "))
	}
}

type reporterWithdrawCommand struct {
	Stream string `arg:"" help:"The start of the stream's ID."`
	Ref    string `arg:"" help:"The reply's ref."`
}

func (c *reporterWithdrawCommand) Run(ctx context.Context, parent *reporterCommand) error {
	return explainRights((&inboxWithdrawCommand{Ref: c.Ref}).runOn(ctx, func(reply uint64) (*inbox.Remote, inbox.StreamID, error) {
		t, err := parent.thread(ctx, c.Stream)
		if err != nil {
			return nil, t.id, err
		}
		return t.ForReply(ctx, reply), t.id, nil
	}))
}
