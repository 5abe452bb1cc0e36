package lanternpost

import (
	"errors"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/circuit/client"
)

// findFormerFolders needs a consensus. Only its handovers tie a network file to the default
// folder of a client that was away while half of the authorities were replaced.
func (c *core) findFormerFolders() ([]string, error) {
	return statedir.Former(c.cfg.StateDir, c.tracker.DescendsFrom)
}

// inherit has take bring a user's entries over from each former folder.
func (c *core) inherit(take func(former string) error) {
	folders, err := c.formerFolders()
	for _, former := range folders {
		err = errors.Join(err, take(former))
	}
	if err != nil {
		c.cfg.Logger.Error("an earlier state folder could not be taken over", "error", err)
	}
}

// inheritEntries takes those of the first Client, and erases the folder unless a gateway's users still need it.
func (c *core) inheritEntries(former string) error {
	if err := c.copyEntries(filepath.Join(former, entryFile), c.statePath(entryFile)); err != nil {
		return err
	}
	if has, err := hasUsers(former); has || err != nil {
		return err
	}
	if err := statedir.EraseDefault(former, EraseState); !errors.Is(err, statedir.ErrInUse) {
		return err
	}
	return nil // a later start erases it
}

// inheritUser goes by the name, since each folder has a salt of its own.
func (c *core) inheritUser(former, name, file string) error {
	if has, err := hasUsers(former); !has {
		return err
	}
	from, err := (&userFiles{dir: filepath.Join(former, usersFolder)}).path(name)
	if err != nil {
		return err
	}
	return c.copyEntries(from, file)
}

func hasUsers(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, usersFolder))
	return err == nil, unlessMissing(err)
}

// copyEntries leaves alone a user who has entries already.
func (c *core) copyEntries(from, to string) error {
	now := c.tracker.Current().Start
	wait, waited := c.circuits.WaitForState()
	defer waited()
	return config.UpdateSecretUntil(wait, to, func([]byte) ([]byte, error) {
		waited()
		if !client.Expired(to, now) || client.Expired(from, now) {
			return nil, nil
		}
		return config.ReadFile(from)
	})
}
