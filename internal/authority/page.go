package authority

import (
	"os"

	"lanternpost/internal/authority/page"
	"lanternpost/internal/directory"
)

// page shows only what anyone can fetch from the authority.
func (a *authority) page() *page.Page {
	return page.New(page.Config{
		Network: a.charter.Name, Authorities: a.charter.Authorities(), Directory: a.tracker, Archive: a.archive.get, Explain: a.standing,
	})
}

func (a archive) get(epoch uint64) (directory.Signed, error) {
	data, err := os.ReadFile(a.path(epoch))
	if err != nil {
		return directory.Signed{}, err
	}
	return directory.DecodeSigned(data)
}

// Archived reads from an authority's disk the consensus that it serves for an epoch.
func (c Config) Archived(epoch uint64) (directory.Signed, error) { return c.archive().get(epoch) }
