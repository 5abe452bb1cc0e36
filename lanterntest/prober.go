package lanterntest

import (
	"context"
	"errors"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

// trustingProber checks that a relay answers, and then lets its bandwidth setting
// stand. On loopback, a real probe measures only how busy the test machine is.
type trustingProber struct{ *probe.Prober }

func (p trustingProber) Measure(ctx context.Context, relay weights.Candidate, _ uint32, _ time.Time, _ time.Duration) (int64, error) {
	if _, err := p.Reach(ctx, relay.ID, relay.Addr); err != nil {
		return 0, err
	}
	return endBandwidth, nil
}

func (trustingProber) TryCircuit(context.Context, survey.ServiceProbe, string) (established, legUp bool, err error) {
	return false, false, errors.ErrUnsupported
}

func (trustingProber) TryPort(context.Context, keys.ID, authority.Port) error {
	return errors.ErrUnsupported
}
