package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/authority"
	"lanternpost/internal/cli"
	"lanternpost/internal/cli/console"
)

type inboxCommand struct {
	Dir string `default:"." env:"LANTERNPOST_INBOX" type:"path" help:"The inbox's folder."`

	Init     inboxInitCommand     `cmd:"" help:"Make a new inbox in the folder, and print its address."`
	Run      inboxRunCommand      `cmd:"" help:"Receive messages, and serve the HTTP API."`
	Status   inboxStatusCommand   `cmd:"" help:"Show the address, whether exits may reach it, and how full the inbox is."`
	List     inboxListCommand     `cmd:"" help:"List the sources' streams, most recent last."`
	Read     inboxReadCommand     `cmd:"" help:"Show one stream's messages and replies."`
	Follow   inboxFollowCommand   `cmd:"" help:"Show messages as they arrive."`
	Save     inboxSaveCommand     `cmd:"" help:"Copy an attachment to a file."`
	Reply    inboxReplyCommand    `cmd:"" help:"Answer a source."`
	Withdraw inboxWithdrawCommand `cmd:"" help:"Delete one of your replies."`
	Events   inboxEventsCommand   `cmd:"" help:"Show when sources connect and receive replies."`
	Ban      inboxBanCommand      `cmd:"" help:"Refuse all that a stream sends."`
	Delete   inboxDeleteCommand   `cmd:"" help:"Delete a stream's messages, some messages, or a consumer."`

	Masthead inboxMastheadCommand `cmd:"" help:"Tell sources of the reporters that the newsroom's key has signed."`
	Invite   inboxInviteCommand   `cmd:"" help:"Write the one file that a source needs, with the reporters' keys."`
	Token    inboxTokenCommand    `cmd:"" help:"Add, list and revoke the reporters' tokens."`

	Backup  inboxBackupCommand  `cmd:"" help:"Copy the running inbox's keys, settings and store to a file."`
	Restore inboxRestoreCommand `cmd:"" help:"Give a stopped inbox that has no store that of a backup."`
	Resume  inboxResumeCommand  `cmd:"" help:"Let an inbox serve whose store is restored, copied, old or missing."`
	Grow    inboxGrowCommand    `cmd:"" help:"Make a stopped, lone inbox one of three replicas."`
	Peer    inboxPeerCommand    `cmd:"" help:"Add and remove a replicated inbox's machines while it runs, and set their zones."`
	Join    inboxJoinCommand    `cmd:"" help:"Make the folder of a machine that has been added."`
	Import  inboxImportCommand  `cmd:"" help:"Copy an earlier release's PostgreSQL store into the stopped inbox's folder."`

	RotateKey inboxRotateKeyCommand `cmd:"" help:"Give the inbox a new key, which its sources follow, and print its new address."`

	Seal inboxPostgresCommand `cmd:"" hidden:"" passthrough:"" aliases:"standby-gone,accept-restore"`
}

func (c *inboxCommand) load() (inbox.Config, error) {
	cfg, err := inbox.LoadConfig(filepath.Join(c.Dir, inbox.ConfigFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no inbox: name its folder with --dir, or make one with `lanternpost inbox init`", c.Dir)
	}
	return cfg, err
}

// loadAsOwner is load for a command that writes in the folder.
func (c *inboxCommand) loadAsOwner() (inbox.Config, error) {
	if err := c.becomeOwner(); err != nil {
		return inbox.Config{}, err
	}
	return c.load()
}

func (c *inboxCommand) connect() (*inbox.Remote, error) {
	cfg, err := c.load()
	if err != nil {
		return nil, err
	}
	return inbox.Connect(cfg)
}

type inboxInitCommand struct {
	Address   string   `placeholder:"HOST:PORT" help:"Where exits reach the inbox. Required, unless there are peers (default: the first one's host, port 7400)."`
	Listen    string   `placeholder:"HOST:PORT" help:"Where to listen for them (default: the address's port, on every interface)."`
	API       string   `name:"api" placeholder:"HOST:PORT" help:"Where to serve the HTTP API (default: 127.0.0.1:7401)."`
	PlainAPI  bool     `name:"plain-api" help:"Allow an API address outside loopback, although the API has no TLS."`
	Reporters string   `placeholder:"[HOST]:PORT" help:"Where to listen for reporters on their own machines (default: nowhere)."`
	Peers     []string `placeholder:"HOST[:PORT][=ZONE]" help:"Replicate the store on these three or more machines (default port: 7402). Copy the folder to each."`
	Shards    int      `placeholder:"N" help:"Divide the store into this many shards, for good (default: 24 with peers)."`

	HealAfter inbox.Duration `placeholder:"TIME" help:"With peers, replace a copy that makes no progress for this long (default: 10m)."`

	Postgres []string `hidden:"" aliases:"more-postgres"`
}

func (c *inboxInitCommand) Validate() error {
	if c.Postgres != nil {
		return errors.New("the inbox no longer runs on PostgreSQL: leave that option out, and give --peers to outlive a machine")
	} else if c.Address == "" && len(c.Peers) == 0 {
		return errors.New("missing flags: --address=HOST:PORT")
	} else if c.HealAfter != 0 && len(c.Peers) == 0 {
		return errors.New("--heal-after goes only with --peers")
	}
	return nil
}

func (c *inboxInitCommand) Run(ctx context.Context, parent *inboxCommand) (err error) {
	if parent.hasAuthoritysKey() {
		return fmt.Errorf("the key in %s is an authority's; give the inbox a folder of its own with --dir", parent.Dir)
	}
	var retention inbox.Duration
	if console.IsTerminal(os.Stdin) && console.IsTerminal(os.Stdout) && console.IsTerminal(os.Stderr) && !parent.hasInbox() {
		if retention, err = askRetention(ctx); err != nil {
			return err
		}
	}
	address, err := inbox.Init(parent.Dir, inbox.InitOptions{
		Listen: c.Listen, Address: c.Address, API: c.API, PlainAPI: c.PlainAPI, Reporters: c.Reporters, Peers: c.Peers, Shards: c.Shards, HealAfter: c.HealAfter,
		Retention: retention,
	})
	if err == nil {
		err = console.PrintLine("%s", address)
	}
	return err
}

// longestRetention, in days, fits a Duration.
const longestRetention = 36500

// askRetention has no default, since one answer keeps all for whoever seizes the store, and any other deletes unread messages.
func askRetention(ctx context.Context) (inbox.Duration, error) {
	fmt.Fprintln(os.Stderr, "Whoever seizes the store gets all that it still holds.")
	for {
		answer, err := console.AskLine(ctx, "After how many days shall messages and replies be deleted, read or not? [a number, or never]")
		if err != nil || strings.EqualFold(answer, "never") {
			return 0, err
		} else if days, _ := strconv.Atoi(answer); days > 0 && days <= longestRetention {
			return inbox.Duration(time.Duration(days) * 24 * time.Hour), nil
		}
	}
}

// hasAuthoritysKey reports whether an authority in the folder uses the key's file, which has the same name for both.
func (c *inboxCommand) hasAuthoritysKey() bool {
	cfg, err := authority.Load(filepath.Join(c.Dir, authority.ConfigFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	own, ownErr := os.Stat(filepath.Join(c.Dir, authority.Defaults().Key))
	theirs, _ := os.Stat(cfg.Key)
	return ownErr == nil && (err != nil || os.SameFile(own, theirs))
}

type inboxRotateKeyCommand struct{}

func (inboxRotateKeyCommand) Run(parent *inboxCommand) error {
	if _, err := parent.loadAsOwner(); err != nil {
		return err
	}
	if parent.hasAuthoritysKey() {
		return fmt.Errorf("the key in %s is an authority's too, and would be erased; first copy it, and name the copy as `key` in %s", parent.Dir, authority.ConfigFile)
	}
	address, err := inbox.RotateKey(parent.Dir)
	if err == nil {
		err = console.PrintLine("%s", address)
		fmt.Fprintln(os.Stderr, "Back up the whole folder. Copy only store.key, succession.pem and identity.key to the inbox's other machines, in that order.\n"+
			"Then restart the inbox, and publish this address. The old one goes on working.")
	}
	return err
}

type inboxRunCommand struct {
	cli.Daemon
	listingFlags
	OwnAddress string `placeholder:"HOST:PORT" help:"Where exits reach this process, if not at the inbox's address. It listens on that port."`
	Peer       string `placeholder:"HOST[:PORT]" help:"Which of the peers this machine is, if it cannot listen at that address, as behind NAT."`
	Listen     string `placeholder:"HOST:PORT" help:"Where to listen, in place of the setting."`
	API        string `name:"api" placeholder:"HOST:PORT" help:"Where to serve the HTTP API, in place of the setting."`
	PlainAPI   bool   `name:"plain-api" help:"Allow an API address outside loopback, although the API has no TLS."`
}

func (c *inboxRunCommand) Run(ctx context.Context, logger *slog.Logger, parent *inboxCommand) error {
	cfg, err := parent.load()
	if err != nil {
		return err
	}
	if _, port, err := net.SplitHostPort(c.OwnAddress); err == nil {
		host, _, _ := net.SplitHostPort(cfg.Listen) // load has checked it
		cfg.Listen = net.JoinHostPort(host, port)
	}
	cfg.OwnAddress, cfg.Listen, cfg.API = cmp.Or(c.OwnAddress, cfg.OwnAddress), cmp.Or(c.Listen, cfg.Listen), cmp.Or(c.API, cfg.API)
	cfg.Logger = logger
	cfg.PlainAPI = cfg.PlainAPI || c.PlainAPI
	cfg.Peer, cfg.OwnsProcess = cmp.Or(c.Peer, cfg.Peer), true
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var barred atomic.Bool
	barred.Store(len(cfg.Peers) > 0) // until the consensus has been asked
	cfg.Barred = barred.Load
	cfg.Ready = func() {
		cli.ServiceManager{Logger: logger}.Ready()
		go c.watchListing(ctx, cfg, &barred, logger)
	}
	return inbox.Run(ctx, cfg)
}

type inboxStatusCommand struct{ listingFlags }

func (c *inboxStatusCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.load()
	if err != nil {
		return err
	}
	if !cfg.HasKey() { // then its settings may not be the inbox's either
		if err := console.PrintLine("address    not known here, since this folder has no readable key"); err != nil {
			return err
		}
		return printContents(ctx, cfg)
	}
	address, err := cfg.SourceAddress()
	if err != nil {
		return err
	}
	text := "address    " + address
	if len(cfg.Peers) == 0 { // else the machines settle them
		text += "\n" + loneLimitLines(ctx, cfg)
	}
	if err := console.PrintLine("%s", text); err != nil {
		return err
	}
	if err := printContents(ctx, cfg); err != nil {
		return err
	}
	return c.printListing(ctx, cfg)
}

// loneLimitLines shows those of the running process, which reads its settings only as it starts.
func loneLimitLines(ctx context.Context, cfg inbox.Config) string {
	written := limitLines(cfg.Retention, cfg.Quota)
	remote, err := inbox.Connect(cfg)
	if err != nil {
		return written
	}
	defer remote.Close()
	all, _ := remote.Replicas(ctx) // printContents reports a failure
	if running := limitsInForce(all.Limits); all.Limits.Quota > 0 && running != written {
		return running + "\nsettings   " + inbox.ConfigFile + " has other limits, which count only once the inbox is restarted"
	}
	return written
}

func limitsInForce(limits inbox.Limits) string {
	return limitLines(inbox.Duration(limits.RetentionSeconds*float64(time.Second)), inbox.Size(limits.Quota))
}

func limitLines(retention inbox.Duration, quota inbox.Size) string {
	kept := "until deleted"
	if retention > 0 {
		kept = retention.String()
	}
	return fmt.Sprintf("retention  %s\nquota      %s a stream", kept, quota)
}

// printContents shows what the running inbox says of itself.
func printContents(ctx context.Context, cfg inbox.Config) error {
	remote, err := inbox.Connect(cfg)
	if err != nil {
		return err
	} else if err := printShards(ctx, remote); err != nil {
		return err
	}
	status, err := remote.Status(ctx)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("holds      %s\nremembers  %s, to recognise streams and retries", console.Size(status.Bytes-status.Remembered), console.Size(status.Remembered))
	if cfg.HasKey() || cfg.Capacity > 0 {
		text += "\nroom for   " + console.Size(status.Room)
	}
	if status.Held != nil {
		text = describeHold(status.Held) + "\n" + text
	}
	if status.Shards > 1 {
		text += fmt.Sprintf("\nshards     %d", status.Shards)
	}
	if len(status.Consumers) > 0 {
		text += "\nconsumers  " + strings.Join(status.Consumers, ", ")
	}
	if aside := tellOfStoresAside(cfg); aside != "" {
		text += "\nwarning    " + aside
	}
	if status.LossClaims > 0 {
		text += fmt.Sprintf("\nwarning    %d times a source has claimed a receipt for something that is not here.\n"+
			"           If the inbox came back with an old or empty disk, those messages are lost.", status.LossClaims)
	}
	if err := console.PrintLine("%s", text); err != nil || status.Held == nil || len(cfg.Peers) == 0 {
		return err
	}
	return errors.New("no shard can serve while the inbox is held")
}
