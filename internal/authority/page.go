package authority

import (
	"lanternpost/internal/authority/page"
)

// page shows only what anyone can fetch from the authority.
func (a *authority) page() *page.Page {
	return page.New(page.Config{
		Network: a.charter.Name, Authorities: a.charter.Authorities(), Directory: a.tracker, Archive: a.archive.get, Explain: a.standing,
		Silent: a.silent, Unlisted: a.unlisted,
		Agreement: func() page.Agreement { return page.Agreement{Absent: a.log.Absent(), Stalled: a.stall()} },
	})
}
