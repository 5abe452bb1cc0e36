package lanternpost_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An app must not pay for the directory engine, the stores or the relay, nor need cgo.
func TestImportsStaySmall(t *testing.T) {
	allowed := []string{"lanternpost", "filippo.io/age", "filippo.io/edwards25519", "filippo.io/hpke", "github.com/BurntSushi/toml", "github.com/cloudflare/circl", "github.com/flynn/noise", "github.com/gofrs/flock", "golang.org/x/crypto", "golang.org/x/net", "golang.org/x/sys", "golang.org/x/text"}
	// Bridges need a WebSocket, and a browser's TLS with its two kinds of compressed certificate.
	allowed = append(allowed, "github.com/coder/websocket", "github.com/refraction-networking/utls", "github.com/andybalholm/brotli", "github.com/klauspost/compress")
	serverSide := []string{"lanternpost/inbox", "lanternpost/internal/authority", "lanternpost/internal/relay", "lanternpost/lab"}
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

func TestTheSmallProgramsLinkNoStoreEngineOrLab(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "./cmd/lanternpost-source", "./cmd/lanternpost-relay").Output()
	if err != nil || len(output) == 0 {
		t.Fatal(err)
	}
	banned := []string{"lanternpost/inbox", "lanternpost/lab", "lanternpost/internal/authority", "github.com/cockroachdb", "github.com/cometbft", "go.etcd.io"}
	for _, pkg := range strings.Fields(string(output)) {
		if slices.ContainsFunc(banned, func(prefix string) bool { return strings.HasPrefix(pkg, prefix) }) {
			t.Errorf("a small program imports %s", pkg)
		}
	}
}

// layers lists the folders from the bottom up. A package may import its own layer and those below it.
var layers = [][]string{
	{"internal/base"}, {"internal/transport"}, {"internal/directory"}, {"internal/circuit"}, {"internal/message", "internal/seal", "internal/invitation", "internal/codename", "internal/conversation", "internal/rig"},
	{"internal/relay"}, {"internal/authority"}, {".", "inbox"}, {"internal/socks", "internal/reporter", "internal/localpage", "internal/page", "internal/desk"}, {"internal/cli"}, {"cmd", "examples", "mobile"},
	{"internal/testkit"}, {"lab", "lanterntest", "bench", "e2e"},
}

// doors are the files through which the one program with every command reaches the lab.
var doors = []string{"cmd/lanternpost/main.go"}

func layerOf(folder string) int {
	return slices.IndexFunc(layers, func(roots []string) bool {
		return slices.ContainsFunc(roots, func(root string) bool { return folder == root || strings.HasPrefix(folder, root+"/") })
	})
}

// It reads the files, so that it sees those of every system. Tests may import anything.
func TestImportsPointDownAndKeepTheLabOut(t *testing.T) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		name = filepath.ToSlash(name)
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "testdata" || name != "." && strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		own := layerOf(path.Dir(name))
		if own < 0 {
			t.Errorf("%s is in no layer", name)
		}
		door := slices.ContainsFunc(doors, func(pattern string) bool { matches, _ := path.Match(pattern, name); return matches })
		for _, spec := range file.Imports {
			folder, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`)+"/", "lanternpost/")
			if ours && !door && layerOf(path.Clean(folder)) > own {
				t.Errorf("%s imports %s, which is above it", name, spec.Path.Value)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The code that decides what a circuit sends is handed its time, and knows no link or socket.
func TestDecisionsImportNoSockets(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "./internal/circuit/flow", "./internal/circuit/split").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, banned := range []string{"lanternpost/internal/transport/link", "lanternpost/internal/transport/tunnel", "lanternpost/internal/transport/udp"} {
		if slices.Contains(strings.Fields(string(output)), banned) {
			t.Errorf("flow or split imports %s", banned)
		}
	}
}
