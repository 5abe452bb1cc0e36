package exact

import (
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// This names a patch that no longer fits, without compiling anything. .ci/run compares traces.
func TestThePatchesFitThisGo(t *testing.T) {
	root := strings.TrimSpace(string(testkit.Must(exec.Command("go", "env", "GOROOT").Output())))
	for _, o := range []overlay{exactOverlay, raceOverlay} {
		changed, err := o.apply(filepath.Join(root, "src"))
		if err != nil {
			t.Fatal(err)
		}
		for name, text := range changed {
			if _, err := parser.ParseFile(token.NewFileSet(), name, text, 0); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAPatchThatDoesNotFitIsNamed(t *testing.T) {
	if _, err := exactOverlay.apply(t.TempDir()); err == nil || !strings.Contains(err.Error(), "runtime/proc.go") {
		t.Error(err)
	}
}
