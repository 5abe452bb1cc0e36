//go:build unix

package postgres

import (
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// Servers that are set up alike load the table in transactions of the same number.
func TestTwoNewServersHoldDifferentCopies(t *testing.T) {
	t.Parallel()
	var names [2]string
	for i := range names {
		db := openURL(t, pgtest.URL("postgres", pgtest.Start(t))+"&standby=none")
		testkit.Must(0, db.Update(t.Context(), kv.Turn{}, nil, func(tx kv.Tx) (kv.Changes, error) {
			names[i] = tx.Copy
			return kv.Changes{}, nil
		}))
	}
	if names[0] == names[1] {
		t.Errorf("both are called %q", names[0])
	}
}
