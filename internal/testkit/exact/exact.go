// Package exact builds and runs a program so that what happens in its testing/synctest
// bubble depends only on a seed. It asks nothing of the code in the bubble: it patches
// the Go runtime, for that one build, wherever the runtime makes a choice.
package exact

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"
)

const seedVariable = "EXACT_SEED"

// runnerVariable may hold a command that starts each exact build and run, such as a taskset that keeps it off the cores of tests in real time.
const runnerVariable = "EXACT_RUNNER"

// Build compiles a main package of the current module, and returns the program's path in dir.
func Build(ctx context.Context, dir, pkg string) (string, error) {
	return compile(ctx, dir, pkg, "build", "-ldflags=-X=testing.testBinary=1") // which cryptotest asks for
}

func compile(ctx context.Context, dir, pkg string, verb ...string) (string, error) {
	root, err := linkGoRoot(ctx)
	if err != nil {
		return "", err
	}
	overlay, err := exactOverlay.write(dir, filepath.Join(root, "src"))
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "exact")
	build := byRunner(ctx, filepath.Join(root, "bin", "go"), append(verb, "-overlay", overlay, "-o", program, pkg))
	build.Env = append(os.Environ(), "GOROOT="+root)
	if !slices.Contains(verb, "-race") {
		build.Env = append(build.Env, "CGO_ENABLED=0")
	}
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", pkg, err, output)
	}
	return program, nil
}

// linkGoRoot gives the Go tree a lasting second name, because an overlay may not
// touch the module cache, where a downloaded toolchain lies.
func linkGoRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	cache, cacheErr := os.UserCacheDir()
	if err := errors.Join(err, cacheErr, os.MkdirAll(cache, 0o700)); err != nil {
		return "", err
	}
	root := strings.TrimSpace(string(output))
	link := filepath.Join(cache, fmt.Sprintf("lanternpost-goroot-%.6x", sha256.Sum256([]byte(root))))
	if err := os.Symlink(root, link); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return link, nil
}

// Command runs a program from Build under a seed. Each run needs a process of its own,
// because packages set themselves up on first use.
func Command(ctx context.Context, program string, seed uint64, args ...string) *exec.Cmd {
	command := byRunner(ctx, program, args)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", fmt.Sprint(seedVariable, "=", seed))
	return command
}

func byRunner(ctx context.Context, program string, args []string) *exec.Cmd {
	line := slices.Concat(strings.Fields(os.Getenv(runnerVariable)), []string{program}, args)
	return exec.CommandContext(ctx, line[0], line[1:]...)
}

// Running reports whether this process was started by Command.
func Running() bool { return os.Getenv(seedVariable) != "" }

func seedCrypto(t *testing.T) {
	if seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64); err == nil {
		cryptotest.SetGlobalRandom(t, seed)
	}
}

// Main runs test, from a main function, and exits. Virtual time is only to be had inside a test.
func Main(test func(*testing.T)) {
	os.Args = os.Args[:1]
	testing.Main(func(string, string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "replay", F: func(t *testing.T) {
		seedCrypto(t)
		test(t)
		if !t.Failed() {
			os.Exit(0) // without the word PASS
		}
	}}}, nil, nil)
}
