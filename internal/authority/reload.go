package authority

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/config"
)

// followReloads takes up each configuration that the hooks deliver.
func (a *authority) followReloads(ctx context.Context, running Config, hooks Hooks) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-hooks.Reload:
			err := a.reload(running, next)
			if err != nil {
				a.logger.Error("reload refused; nothing was changed", "error", err)
			}
			if hooks.Reloaded != nil {
				hooks.Reloaded(err)
			}
		}
	}
}

// reload takes up the charter's destinations, unless anything else has changed too.
func (a *authority) reload(running, next Config) error {
	if next != running {
		return errors.New("the authority's own settings have changed, which needs a restart")
	}
	charter, err := LoadCharter(next.Charter)
	if err != nil {
		return err
	}
	expected := a.charter
	if expected.Destinations = charter.Destinations; !reflect.DeepEqual(charter, expected) {
		return fmt.Errorf("more than `destinations` has changed in %s, which needs a restart", next.Charter)
	}
	if err := config.SyncFound(next.Charter); err != nil {
		return err
	}
	if !slices.Equal(charter.Destinations, a.destinations.value()) {
		a.destinations.set(charter.Destinations)
		state := a.agreed.value().State
		a.noteTerms(state, state)
	}
	a.logger.Info("reloaded", "destinations", len(charter.Destinations))
	return nil
}

// charterTerms returns the terms of the charter as it was last loaded.
func (a *authority) charterTerms() ledger.Terms {
	terms := a.charter.terms()
	terms.Destinations = a.destinations.value()
	return terms
}
