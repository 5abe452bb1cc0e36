package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

func TestBusyConversationsGetTheirRepliesAtAGatewayThatShedsBulk(t *testing.T) {
	t.Parallel()
	const end = 50 * time.Second
	network := Small{Mbit: 100, Seed: exact.Seed(t), OneWay: 60 * time.Millisecond}
	r := PlayMessages(t, Config{
		Scenario: network.With(
			Flow{Users: 100, Bytes: 300, ReplyBytes: 100, Gap: 2 * time.Second, To: end},
			Downloads(60, 4, end),
			Flow{Users: 3, Bytes: 800, ReplyBytes: 600, Gap: 100 * time.Millisecond, To: end},
		),
		Changes: []string{"0s-99s client0 cpu=2.1ms"}, Seed: network.Seed, Drain: 5 * time.Second,
	})
	within(t, "the share of downloads that were held up", float64(r.Attachments.Never)/float64(r.Attachments.Count), 0.5, 1)
	within(t, "the p99", float64(r.Small.P99), 1, 4000)
}
