package client

import (
	"os"
	"time"

	"lanternpost/internal/directory/consensus"
)

// warmStandby keeps a link to the spare entry and a circuit to the standby exit. It is an experiment.
var warmStandby = os.Getenv("WARM_STANDBY") != ""

func (s *Session) openWarm(conn **Conn, doc *consensus.Document) error {
	c, u := *conn, s.user
	c.client = u.client
	if err := c.choose(doc); err != nil {
		return err
	}
	if warm := s.standby; warm != nil && warm.Pipe.Err() == nil && warm.path.Exit.ID == c.path.Exit.ID {
		warm.session, warm.term, warm.answerable, *conn, s.standby = s, c.term, warm.guard, warm, nil
	} else if err := c.open(); err != nil {
		return err
	}
	if listed := u.listedGuards(doc); len(listed) == 1 {
		if spare := u.drawSpare(doc, listed); spare != nil {
			_ = spare.connect()
			spare.wakeBy(u.client.endpoint.Now() + time.Second)
		}
	}
	time.AfterFunc(2*time.Second, func() {
		u.client.locked(func() {
			next, err := c.term.Standby(doc, c.path)
			if err == nil && !u.closed && (s.standby == nil || s.standby.Pipe.Err() != nil) {
				s.standby = &Conn{user: u, guard: c.guard, path: next, address: c.address, impatient: true}
				_ = s.standby.open()
			}
		})
	})
	return nil
}
