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

var (
	// baseModules are the cryptography and the plumbing that every role needs.
	baseModules = []string{"lanternpost", "filippo.io/edwards25519", "github.com/BurntSushi/toml", "github.com/cloudflare/circl", "github.com/flynn/noise", "github.com/gofrs/flock", "golang.org/x/crypto", "golang.org/x/net", "golang.org/x/sys", "golang.org/x/text"}
	// Bridges need a WebSocket, and a browser's TLS with its two kinds of compressed certificate.
	bridgeModules  = []string{"github.com/coder/websocket", "github.com/refraction-networking/utls", "github.com/andybalholm/brotli", "github.com/klauspost/compress"}
	libraryModules = slices.Concat(baseModules, bridgeModules, []string{"filippo.io/age", "filippo.io/hpke"})
	commandModules = []string{"github.com/alecthomas/kong", "github.com/coreos/go-systemd/v22", "golang.org/x/sync", "golang.org/x/term", "golang.org/x/time"}
	metricsModules = []string{"github.com/prometheus/client_golang", "github.com/prometheus/client_model", "github.com/prometheus/common", "github.com/prometheus/procfs", "github.com/beorn7/perks", "github.com/cespare/xxhash/v2", "github.com/munnerz/goautoneg", "google.golang.org/protobuf"}
)

// An app must not pay for the directory engine, the stores or the relay, nor need cgo.
func TestImportsStaySmall(t *testing.T) {
	checkLinked(t, ".", libraryModules, "internal/relay", "android/arm64", "ios/arm64")
}

func TestTheSourcesProgramLinksNoServer(t *testing.T) {
	checkLinked(t, "./cmd/lanternpost-source", slices.Concat(libraryModules, commandModules, []string{"github.com/go-json-experiment/json", "github.com/pkg/browser"}), "internal/relay")
}

func TestTheVolunteersProgramLinksNoOtherRole(t *testing.T) {
	checkLinked(t, "./cmd/lanternpost-relay", slices.Concat(baseModules, commandModules, metricsModules, []string{"github.com/coder/websocket", "github.com/KimMachineGun/automemlimit", "github.com/pbnjay/memory"}), "internal/conversation")
}

// checkLinked fails if root links a module that is not listed, the inbox, the authority, the lab or the barred folder.
func checkLinked(t *testing.T, root string, modules []string, barred string, moreTargets ...string) {
	folders := []string{barred, "inbox", "internal/authority", "internal/testkit", "lab", "lanterntest", "bench"}
	for _, target := range append(moreTargets, "linux/amd64", "darwin/arm64", "windows/amd64") {
		system, arch, _ := strings.Cut(target, "/")
		list := exec.Command("go", "list", "-deps", "-f", "{{if .Module}}{{.Module.Path}} {{.ImportPath}}{{end}}", root)
		list.Env, list.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+arch), os.Stderr
		output, err := list.Output()
		if err != nil || len(output) == 0 {
			t.Fatalf("%s: %v", target, err)
		}
		for line := range strings.Lines(string(output)) {
			module, pkg, _ := strings.Cut(strings.TrimSpace(line), " ")
			if !slices.Contains(modules, module) || slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg, "lanternpost/"+folder) }) {
				t.Errorf("%s: it links %s", target, pkg)
			}
		}
	}
}

// layers lists the folders from the bottom up. A package may import its own layer and those below it.
var layers = [][]string{
	{"internal/base"}, {"internal/transport"}, {"internal/directory"}, {"internal/circuit"}, {"internal/message", "internal/seal", "internal/invitation", "internal/conversation", "internal/rig"},
	{"internal/relay"}, {"internal/authority"}, {".", "inbox"}, {"internal/socks", "internal/reporter", "internal/page"}, {"internal/cli"}, {"cmd", "examples", "mobile"},
	{"internal/testkit"}, {"lab", "lanterntest", "bench"},
}

// The one program that has every command reaches the lab by this import, and nothing else does.
const doorFile, doorFolder = "cmd/lanternpost/main.go", "lab/cli/"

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
		for _, spec := range file.Imports {
			folder, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`)+"/", "lanternpost/")
			if door := name == doorFile && folder == doorFolder; ours && !door && layerOf(path.Clean(folder)) > own {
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

func TestTheInboxDoesNotImportTheSourcesSide(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "./inbox").Output()
	if err != nil || slices.Contains(strings.Fields(string(output)), "lanternpost/internal/message/sourceside") {
		t.Errorf("it does, or could not be listed: %v", err)
	}
}
