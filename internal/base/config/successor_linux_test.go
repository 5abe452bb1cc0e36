package config

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

var ledgerBodies = [][]byte{nil, bytes.Repeat([]byte("body"), ledgerPage)}

func replaceLedger(t *testing.T, path string, body []byte, head string) {
	unlock, err := LockUpdates(t.Context(), path)
	check(t, err)
	defer unlock()
	l, err := ReadLedger(path, 100)
	check(t, err, WipeLeftovers(path), l.Replace("title", body, []byte(head)))
}

func TestReplacesTheLedgerThatItIsGiven(t *testing.T) {
	path := os.Getenv("LEDGER_TO_REPLACE")
	if path == "" {
		path = filepath.Join(t.TempDir(), "ledger")
		check(t, CreateLedger(path, []byte("secret")))
	}
	runtime.LockOSThread() // strace counts each thread's calls
	rounds, _ := strconv.Atoi(os.Getenv("LEDGER_ROUNDS"))
	for round := range max(rounds, 1) {
		replaceLedger(t, path, ledgerBodies[round%2], "next")
	}
}

// replacerWithoutLinks returns a process that replaces a ledger on a disk that can neither link nor swap.
func replacerWithoutLinks(t *testing.T, path string, faults ...string) *exec.Cmd {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("needs strace")
	}
	replacer := exec.Command("strace", append(faults, "-f", "-o", os.DevNull, "-e", "inject=linkat:error=EPERM", "-e", "inject=renameat2:error=EINVAL", os.Args[0], "-test.run=^TestReplacesTheLedgerThatItIsGiven$")...)
	replacer.Env = append(os.Environ(), "LEDGER_TO_REPLACE="+path)
	return replacer
}

func TestNoFaultWithoutLinksLosesALedgerOrLeavesItsEarlierVersion(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"fsync:signal=KILL", "fsync:error=EIO", "pwrite64:signal=KILL", "renameat:signal=KILL"} {
		for call, ended := 1, false; !ended; call++ {
			for _, erases := range []bool{false, true} {
				path := filepath.Join(t.TempDir(), "ledger")
				check(t, CreateLedger(path, []byte("first")))
				replaceLedger(t, path, ledgerBodies[call%2], "secret")
				held, err := os.Open(path)
				check(t, err)
				ended = replacerWithoutLinks(t, path, "-e", fmt.Sprintf("inject=%s:when=%d", fault, call)).Run() == nil
				if l, err := ReadLedger(path, 100); err != nil || l.Head != "next" && (ended || l.Head != "secret") || IsBlank(path) {
					t.Fatalf("after %s at call %d it has %q: %v", fault, call, l.Head, err)
				}
				left := 1
				if erases {
					left = 0
					check(t, Erase(path))
				} else {
					replaceLedger(t, path, nil, "last")
				}
				blocks, err := io.ReadAll(held)
				names, _ := namesIn(filepath.Dir(path))
				if check(t, err, held.Close()); !Erased(blocks) || len(names) != left {
					t.Errorf("after %s at call %d the folder has %q, and the earlier version's blocks hold %.20q", fault, call, names, blocks)
				}
			}
		}
	}
}

func TestAReaderNeverSeesALedgerBeingOverwritten(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "ledger")
	check(t, CreateLedger(path, []byte("next")))
	replacer, ended := replacerWithoutLinks(t, path), make(chan error, 1)
	replacer.Env = append(replacer.Env, "LEDGER_ROUNDS=100")
	go func() { ended <- replacer.Run() }()
	for len(ended) == 0 {
		if l, err := ReadLedger(path, 100); err != nil || strings.TrimSpace(l.Head) != "next" || IsBlank(path) {
			t.Errorf("it has %.20q: %v", l.Head, err)
			break
		}
	}
	check(t, <-ended)
}
