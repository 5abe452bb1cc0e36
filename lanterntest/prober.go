package lanterntest

import (
	"context"
	"errors"

	"lanternpost/internal/authority"
	"lanternpost/internal/authority/probe"
	"lanternpost/internal/authority/survey"
	"lanternpost/internal/base/keys"
)

// trustingProber checks that a relay answers, and then lets its bandwidth setting
// stand. On loopback, a drill measures only how busy the test machine is.
type trustingProber struct{ *probe.Prober }

// Drill hides the Prober's, so that the authority holds none.
func (trustingProber) Drill() {}

func (trustingProber) TryCircuit(context.Context, survey.ServiceProbe, string) (established, legUp bool, err error) {
	return false, false, errors.ErrUnsupported
}

func (trustingProber) TryPort(context.Context, keys.ID, authority.Port) error {
	return errors.ErrUnsupported
}
