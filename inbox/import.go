package inbox

import (
	"context"
	"errors"
)

// PostgresConfigFile is where [Import] keeps the settings that it has replaced.
const PostgresConfigFile = ConfigFile + ".postgres"

var errPostgres = errors.New("the inbox no longer runs on PostgreSQL: stop all its processes, bring the store into this folder with `lanternpost inbox import`, " +
	"and then get replicas with `lanternpost inbox grow`; in a folder that only calls the API, delete the settings postgres and more_postgres")

// These refuse until their commands have gone.

// Import is being rebuilt on a reader that changes nothing.
func Import(context.Context, string) error { return errPostgres }

// Seal refuses.
func Seal(context.Context, Config, func(string) error) (bool, error) { return false, errPostgres }

// NameStandbysGone refuses.
func NameStandbysGone(context.Context, Config, ...string) error { return errPostgres }

// AcceptRestore refuses.
func AcceptRestore(context.Context, Config, int) error { return errPostgres }

// CheckPrimaries has nothing to check.
func CheckPrimaries(context.Context, Config) error { return nil }
