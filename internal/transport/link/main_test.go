package link

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/lab/exact"
)

// TestMain runs the tests in an exact build, so that none can fail by chance. Fuzzing needs an ordinary one.
func TestMain(m *testing.M) {
	if slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.fuzz") }) {
		m.Run()
		return
	}
	_ = flag.Set("test.run", "^(Test|Fuzz)") // unless the command line says otherwise
	exact.Suite(m)
}
