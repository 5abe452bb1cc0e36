//go:build unix

package library_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

// A second write to a mapped page changes none of a file's times.
func TestARepeatSendsAFileThatChangedThroughAMapping(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		for i, key := range []string{"one", "another"} {
			talk, tip := p.open(), p.onDisk("", 4)
			tip.Key = key
			file := testkit.Must(os.OpenFile(tip.Files[0].Path, os.O_RDWR, 0))
			mapped := testkit.Must(syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
			copy(mapped, "old")
			if err := talk.Send(testkit.Context(t), tip, func() error { return errCrash }); !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			copy(mapped, "new")
			testkit.Must(0, errors.Join(talk.Send(testkit.Context(t), tip, nil), syscall.Munmap(mapped), file.Close()))
			if held := len(p.held()); held != 2*(i+1) {
				t.Fatalf("under the key %q, the inbox has %d files", key, held)
			}
		}
	})
}
