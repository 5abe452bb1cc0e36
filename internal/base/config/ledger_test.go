package config

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// Whatever a crash leaves behind the last head, that head is read, and the next one replaces it.
func FuzzLedger(f *testing.F) {
	f.Add([]byte("#head "), []byte("head"))
	f.Add(headLine([]byte("torn"), 1, 2, 3)[:30], []byte{})
	f.Fuzz(func(t *testing.T, torn, head []byte) {
		path, body := filepath.Join(t.TempDir(), "ledger"), make([]byte, 8*ledgerPage)
		if err := CreateLedger(path, nil); err != nil {
			t.Fatal(err)
		} else if err := (Ledger{path: path}).Replace("title", body, []byte("first")); err != nil {
			t.Fatal(err)
		}
		whole, _ := os.ReadFile(path)
		if err := os.WriteFile(path, append(whole, torn...), 0o600); err != nil {
			t.Fatal(err)
		}
		l, err := ReadLedger(path, 1<<20)
		if err != nil || l.Head != "first" {
			t.Fatalf("%q, %v", l.Head, err)
		}
		done, err := l.Append(head)
		if !done && err == nil {
			err = l.Replace("title", body, head)
		}
		l, readErr := ReadLedger(path, 1<<20)
		if kept, _ := ReadLedgerBody(path); err != nil || readErr != nil || l.Head != string(head) || !bytes.Equal(kept, body) || done && len(torn) > 0 {
			t.Errorf("%q, appended: %v, %v, %v", l.Head, done, err, readErr)
		}
	})
}
