// Package seeded gives the property tests of a package that imports it the same cases in every run.
// To try others, pass -rapid.seed=N, or 0 for a random seed.
package seeded

import (
	"flag"

	_ "pgregory.net/rapid" // which defines the flag
)

func init() {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		_ = seed.Set("1")
	}
}
