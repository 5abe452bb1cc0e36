package replay

import (
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

func TestGatewayThatShedsBulkStillGetsItsConsensus(t *testing.T) { checkStarvedGateway(t) }

// checkStarvedGateway's newcomers come after the second epoch's grace, when no circuit can be built from the first consensus.
func checkStarvedGateway(t *testing.T, changes ...string) {
	t.Parallel()
	const epoch, newcomersAt, end = 32 * time.Second, 36 * time.Second, 45 * time.Second
	network := Small{Mbit: 100, Seed: exact.Seed(t)}
	r := PlayMessages(t, Config{
		Scenario: network.With(
			Flow{Users: 100, Bytes: 300, ReplyBytes: 100, Gap: 2 * time.Second, To: end},
			Downloads(100, 4, end),
			Flow{Users: 3, Bytes: 300, From: newcomersAt, Cold: true},
		),
		Changes: append(changes, "0s-99s client0 cpu=2.1ms"), Seed: network.Seed, Epoch: epoch, Difference: 120_000, Drain: time.Second,
	})
	within(t, "the share of downloads that were held up", float64(r.Attachments.Never)/float64(r.Attachments.Count), 0.5, 1)
	within(t, "the longest wait of a newcomer in ms", float64(r.ColdFirst.Max), 1, 4000)
}
