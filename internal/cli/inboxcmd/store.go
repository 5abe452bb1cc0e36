package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/cli/console"
)

type inboxBackupCommand struct {
	File    string `arg:"" help:"The new file, or - for standard output."`
	Stopped bool   `help:"Take only what this stopped replica's own disk has, to read it in a spare inbox."`
}

func (c *inboxBackupCommand) Run(ctx context.Context, parent *inboxCommand) error {
	backUp, load := inbox.Backup, parent.load
	if c.Stopped {
		backUp, load = inbox.BackupStopped, parent.loadAsOwner
	}
	cfg, err := load()
	if err != nil {
		return err
	} else if c.File == "-" {
		if console.IsTerminal(os.Stdout) {
			return errors.New("a backup is not for a terminal: name a file, or pipe it to a program")
		}
		return backUp(ctx, cfg, os.Stdout)
	} else if _, err := os.Lstat(c.File); err == nil {
		return fmt.Errorf("%s exists, and a backup replaces no file", c.File)
	}
	content, writer := io.Pipe()
	defer content.Close()
	var damage error
	go func() {
		err := backUp(ctx, cfg, writer)
		if errors.Is(err, inbox.ErrDamageLeftOut) {
			damage, err = err, nil
		}
		writer.CloseWithError(err)
	}()
	if err := config.CopyNew(c.File, content, 0o600); err != nil {
		return err
	}
	return errors.Join(console.PrintLine("Wrote %s. It holds the keys and the texts in the clear.", c.File), damage)
}

type inboxRestoreCommand struct {
	File  string   `arg:"" help:"The backup, or - for standard input."`
	Alone bool     `xor:"machines" help:"In a folder without settings: the inbox has no peers."`
	Peers []string `xor:"machines" placeholder:"HOST[:PORT]" help:"In a folder without settings: the inbox's machines, in their order."`
	Peer  string   `placeholder:"HOST[:PORT]" help:"Which of the peers this machine is, if it cannot listen at that address."`
	Yes   bool     `short:"y" hidden:"" help:"Does nothing, since a restore overwrites nothing."`
}

func (c *inboxRestoreCommand) Run(ctx context.Context, logger *slog.Logger, parent *inboxCommand) (err error) {
	cfg, backup := inbox.Config{Dir: parent.Dir, Alone: c.Alone, Peers: c.Peers}, os.Stdin
	if parent.hasInbox() {
		if cfg, err = parent.load(); err != nil {
			return err
		} else if c.Alone && len(cfg.Peers) > 0 || c.Peers != nil && !cfg.HasPeers(c.Peers) {
			return fmt.Errorf("the folder's %s names other machines: mend it, or leave out --alone and --peers", inbox.ConfigFile)
		}
	}
	if c.File != "-" {
		if backup, err = os.Open(c.File); err != nil {
			return err
		}
		defer backup.Close()
	}
	cfg.Peer, cfg.Logger = cmp.Or(c.Peer, cfg.Peer), logger
	if err := parent.becomeOwner(); err != nil {
		return err
	} else if err := inbox.Restore(ctx, cfg, backup); err != nil {
		return err
	}
	return console.PrintLine("%s", strings.TrimSpace("Restored. Start the inbox, which is held until `lanternpost inbox resume --went-back`. "+tellOfStoresAside(cfg)))
}

// tellOfStoresAside names them all, since a command that was interrupted has named none.
func tellOfStoresAside(cfg inbox.Config) string {
	switch folders := cfg.StoresAside(); len(folders) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("The old store is in %s. It still holds texts, so delete it once the inbox has what you expect.", folders[0])
	default:
		return fmt.Sprintf("Old stores are in %s. They still hold texts, so delete them once the inbox has what you expect.", strings.Join(folders, " and "))
	}
}

func (c *inboxCommand) hasInbox() bool {
	_, err := os.Stat(filepath.Join(c.Dir, inbox.ConfigFile))
	return !errors.Is(err, fs.ErrNotExist)
}

type inboxGrowCommand struct {
	Peers []string `required:"" placeholder:"HOST[:PORT]" help:"The three machines, of which this is one (default port: 7402)."`
}

func (c *inboxGrowCommand) Run(ctx context.Context, parent *inboxCommand) error {
	if _, err := parent.loadAsOwner(); err != nil {
		return err
	} else if err := inbox.Grow(ctx, parent.Dir, c.Peers); err != nil {
		return err
	}
	return console.PrintLine("Copy this folder without store/ to the other two machines, and start all three. It holds the only copy until they are current.\n" +
		"Then make a new backup, since an earlier one has the settings of a lone inbox.")
}

// inboxPostgresCommand stands for the commands that went with PostgreSQL.
type inboxPostgresCommand struct {
	Args []string `arg:"" optional:""`
}

func (*inboxPostgresCommand) Run() error {
	return errors.New("the inbox no longer runs on PostgreSQL, so this command has gone: stop all its processes, and run `lanternpost inbox import`")
}

type inboxImportCommand struct {
	Folder   []string `sep:"none" placeholder:"ADDRESS=FOLDER" help:"The folder of one of several processes, or a copy of it. May be repeated."`
	Gone     []string `placeholder:"ADDRESS" help:"A database host or a process that is lost, and so cannot be compared. May be repeated."`
	WentBack bool     `help:"Import the databases even if they lack what the inbox has saved, and lose that."`
}

func (c *inboxImportCommand) Run(ctx context.Context, logger *slog.Logger, parent *inboxCommand) error {
	options := inbox.ImportOptions{Folders: map[string]string{}, Gone: c.Gone, WentBack: c.WentBack, Logger: logger}
	for _, pair := range c.Folder {
		address, folder, _ := strings.Cut(pair, "=")
		if folder == "" || options.Folders[address] != "" {
			return fmt.Errorf("--folder %q: want ADDRESS=FOLDER, once for each address", pair)
		}
		options.Folders[address] = folder
	}
	if err := parent.becomeOwner(); err != nil {
		return err
	} else if err := inbox.Import(ctx, parent.Dir, options); err != nil {
		return err
	}
	word := "--latest"
	if c.WentBack {
		word = "--went-back --replies send"
	}
	return console.PrintLine("Imported and checked. The store is now in this folder, and is not encrypted. The old settings are in %s.\n"+
		"Start no process on PostgreSQL again, since what it saved would not come here.\n"+
		"The inbox is held. Start it, back it up, and then run `lanternpost inbox resume %s`.", inbox.PostgresConfigFile, word)
}
