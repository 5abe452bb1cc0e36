package lanternpost_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// An app must not pay for the directory engine, the stores or the relay, nor need cgo.
func TestImportsStaySmall(t *testing.T) {
	allowed := []string{"lanternpost", "filippo.io/edwards25519", "github.com/BurntSushi/toml", "github.com/cloudflare/circl", "github.com/flynn/noise", "github.com/gofrs/flock", "golang.org/x/crypto", "golang.org/x/sys"}
	serverSide := []string{"lanternpost/inbox", "lanternpost/internal/authority", "lanternpost/internal/relay", "lanternpost/internal/lab"}
	for _, target := range []string{"linux/amd64", "darwin/arm64", "windows/amd64", "android/arm64", "ios/arm64"} {
		system, arch, _ := strings.Cut(target, "/")
		list := exec.Command("go", "list", "-deps", "-f", "{{if .Module}}{{.Module.Path}} {{.ImportPath}}{{end}}", ".")
		list.Env, list.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+arch), os.Stderr
		output, err := list.Output()
		if err != nil || len(output) == 0 {
			t.Fatalf("%s: %v", target, err)
		}
		for line := range strings.Lines(string(output)) {
			module, pkg, _ := strings.Cut(strings.TrimSpace(line), " ")
			if !slices.Contains(allowed, module) || slices.ContainsFunc(serverSide, func(p string) bool { return strings.HasPrefix(pkg, p) }) {
				t.Errorf("%s: the library imports %s", target, pkg)
			}
		}
	}
}
