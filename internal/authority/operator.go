package authority

import (
	"errors"
	"fmt"
	"time"

	"lanternpost/internal/authority/engine"
)

// Operator takes the word of a running authority's operator on what the authority cannot find out. Each call returns a sentence on what it did.
type Operator struct{ a *authority }

// Resume vouches for the disk until the process ends. It is refused if the disk is known to be old.
func (o Operator) Resume() (string, error) {
	if err := o.a.checkHistory(); o.a.checkReboot(o.a.agreed.value()) == nil && (err == nil || o.a.confirmed.Load() && errors.Is(err, engine.ErrUnconfirmed)) {
		return "This authority was not waiting for anyone to vouch for its disk.", nil
	} else if err := o.a.checkNewest(); err != nil {
		return "", err
	}
	o.a.resumed.Store(true)
	o.a.logger.Warn("its operator vouches for its disk")
	return "This authority votes once a quorum answers, unless a relay shows it a newer consensus.", nil
}

// ForgetSilent says that the relays which are silent now are gone, and not beyond a cut.
func (o Operator) ForgetSilent() (string, error) {
	silent := o.a.registry.forgetSilent(time.Now())
	o.a.logger.Warn("its operator says that the silent relays are gone", "relays", silent)
	return fmt.Sprintf("Silent relays that this authority no longer waits for: %d. They are unlisted once a quorum has given them up, and return if they answer.", silent), nil
}
