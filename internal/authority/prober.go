package authority

import (
	"errors"

	"lanternpost/internal/directory"
	"lanternpost/internal/keys"
)

type networkProber struct{ Prober }

func newNetworkProber(Config, *keys.Identity, *directory.Tracker, Hooks) (*networkProber, error) {
	return nil, errors.New("this build has no network prober")
}

func (*networkProber) close() {}
