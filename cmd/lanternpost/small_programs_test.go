package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lanternpost/internal/testkit"
)

const sourceProgram, relayProgram = "lanternpost-source", "lanternpost-relay"

// smallPrograms is their folder, once a test has needed them.
var smallPrograms string

var buildSmallPrograms = sync.OnceValue(func() error {
	smallPrograms = testkit.Must(os.MkdirTemp("", "small-programs"))
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s", "-o", smallPrograms, "../"+sourceProgram, "../"+relayProgram).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
})

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(smallPrograms)
}

// programFor returns the small program that a command line starts with, or else the stand-in for lanternpost.
func (n newsroom) programFor(line []string) (path string, args []string) {
	if len(line) == 0 || !slices.Contains([]string{sourceProgram, relayProgram}, line[0]) {
		return testkit.Must(os.Executable()), line
	}
	n.check(buildSmallPrograms())
	return filepath.Join(smallPrograms, line[0]), line[1:]
}
