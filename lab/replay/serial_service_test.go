package replay

import (
	"testing"
	"time"
)

// The service replies to one message after another, a little more often than the inbox beats.
func TestABusyInboxLetsASerialServiceKeepUp(t *testing.T) {
	t.Parallel()
	const end = 10 * time.Second
	s := Small{Mbit: 100}.With(Flow{Users: 60, Bytes: 100, Gap: time.Second / 4, To: end}, Flow{Users: 30, Bytes: 100, ReplyBytes: 100, Gap: time.Second / 4, To: end})
	r := PlayMessages(t, Config{Scenario: s})
	within(t, "the p99", float64(r.Small.P99), 0, 400)
}
