package inboxcmd

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"lanternpost/internal/cli/console"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

type noPassphraseFlag struct {
	NoPassphrase bool `help:"Leave the key unlocked. So does LANTERNPOST_NO_PASSPHRASE=1, unless there is a --passphrase-file."`
}

func (c *reporterCommand) key(ctx context.Context) (*seal.Key, error) {
	return reporter.LoadKey(c.Dir, c.passphrase(ctx, false))
}

func (c *reporterCommand) passphrase(ctx context.Context, leaveUnlocked bool) reporter.Passphrase {
	return func(isNew bool) (string, error) {
		if !isNew {
			return console.ReadPassphrase(ctx, c.PassphraseFile, "Passphrase: ")
		} else if leaveUnlocked || c.PassphraseFile == "" && os.Getenv("LANTERNPOST_NO_PASSPHRASE") == "1" {
			return "", nil
		}
		return console.DefaultPassphrase(ctx, c.PassphraseFile)
	}
}

type reporterLockCommand struct {
	NewPassphraseFile string `xor:"new" type:"path" placeholder:"FILE" help:"Change the passphrase to the one in this file."`
	Remove            bool   `xor:"new" help:"Take the passphrase off."`
	Newsroom          bool   `help:"Lock the newsroom's key in place of your own."`
}

func (c *reporterLockCommand) Run(ctx context.Context, parent *reporterCommand) error {
	path := filepath.Join(parent.Dir, reporter.KeyFile)
	if c.Newsroom {
		path = filepath.Join(parent.Dir, reporter.NewsroomKeyFile)
	}
	err := reporter.Relock(path, func(isNew bool) (string, error) {
		if !isNew || c.Remove {
			return parent.passphrase(ctx, true)(isNew)
		}
		return console.NewPassphrase(ctx, cmp.Or(c.NewPassphraseFile, parent.PassphraseFile))
	})
	if err != nil {
		return err
	} else if c.Remove {
		return console.PrintLine("%s needs no passphrase.", path)
	}
	return console.PrintLine("%s is locked. Replace its backups, which are as they were.", path)
}
