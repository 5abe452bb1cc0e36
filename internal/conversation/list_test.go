package conversation

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

func entryAt(i int) string { return fmt.Sprintf("%016d", i) }

// withItems returns a conversation whose list has that many.
func withItems(t testing.TB, count int, key *Key) *File {
	t.Helper()
	f, err := Create(filepath.Join(t.TempDir(), "conversation.toml"), message.NewState(message.Address{HostPort: "inbox.example:1"}, time.Now()), key)
	if err != nil {
		t.Fatal(err)
	}
	addItems(t, f, count)
	return f
}

func addItems(t testing.TB, f *File, count int) {
	t.Helper()
	if err := f.Update(func(c *Conversation) {
		for range count {
			c.items.Add(entryAt(c.items.Len()))
		}
	}); err != nil {
		t.Error(err)
	}
}

func wantItems(t *testing.T, f *File, count int) {
	t.Helper()
	f = f.Another()
	f.useKey(f.key)
	if err := f.Reload(); err != nil {
		t.Fatal(err)
	}
	all, err := f.items.All()
	if err != nil || len(all) != count || f.items.Len() != count {
		t.Fatalf("%d items of %d: %v", len(all), count, err)
	}
	for _, skipped := range []int{count / 2, max(count-1, 0), count} {
		if rest, err := f.items.From(skipped); err != nil || !slices.Equal(rest, all[skipped:]) {
			t.Fatalf("%d items behind %d: %v", len(rest), skipped, err)
		}
	}
	for i, entry := range all {
		if entry != entryAt(i) {
			t.Fatalf("item %d is %q", i, entry)
		}
	}
}

func TestListsKeepAllThroughAppendsRewritesAndPassphrases(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), NewKey("a passphrase")
	f, count := withItems(t, 0, nil), 0
	var handled []string
	for step := range 60 {
		more := []int{0, 1, 1, 1, 40, 900}[random.IntN(6)]
		addItems(t, f, more)
		count += more
		handled = append(handled, string(bytes.Repeat([]byte{byte(step)}, random.IntN(256))))
		if err := f.Update(func(c *Conversation) { c.handled.Add(handled[step]) }); err != nil {
			t.Fatal(err)
		}
		if step%15 == 14 {
			if err := f.SetKey([]*Key{key, nil}[step/15%2]); err != nil {
				t.Fatal(err)
			}
		}
		wantItems(t, f, count)
		has, err := f.handled.Has(handled[random.IntN(step+1)])
		stranger, _ := f.handled.Has("never added")
		if all, _ := f.handled.All(); !slices.Equal(all, handled) || !has || stranger || err != nil {
			t.Fatalf("step %d: has %v, stranger %v, %d entries, %v", step, has, stranger, len(all), err)
		}
	}
}

func TestAChangeLeavesALongListAloneAndErasesTheHeadBefore(t *testing.T) {
	f := withItems(t, 20_000, nil)
	before, _ := os.ReadFile(f.path)
	addItems(t, f, 1)
	after, _ := os.ReadFile(f.path)
	body := bytes.Index(before, []byte("#head"))
	if !bytes.HasPrefix(after, before[:body]) || len(bytes.TrimSpace(after[body:len(before)])) > 0 || len(after) != len(before)+4096 {
		t.Errorf("the file went from %d to %d bytes, with %d heads", len(before), len(after), bytes.Count(after, []byte("#head")))
	}
	var earlier struct{ Version int }
	if err := config.Decode(string(after), &earlier); err != nil || earlier.Version != version {
		t.Errorf("an earlier release reads version %d: %v", earlier.Version, err)
	}
}

func TestALongConversationOutlastsCrashesAndEditors(t *testing.T) {
	f := withItems(t, 5000, nil)
	before, _ := os.ReadFile(f.path)
	addItems(t, f, 1)
	after, _ := os.ReadFile(f.path)
	added := after[len(before):]
	for name, c := range map[string]struct {
		content []byte
		count   int
	}{
		"a torn head":      {slices.Concat(before, added[:100]), 5000},
		"a head of zeros":  {slices.Concat(before, make([]byte, len(added))), 5000},
		"two heads":        {slices.Concat(before, added), 5001},
		"CRLF and a BOM":   {append([]byte("\uFEFF"), bytes.ReplaceAll(after, []byte("\n"), []byte("\r\n"))...), 5001},
		"no spaces at end": {bytes.TrimSpace(after), 5001},
	} {
		t.Run(name, func(t *testing.T) {
			if err := os.WriteFile(f.path, c.content, 0o600); err != nil {
				t.Fatal(err)
			}
			wantItems(t, f, c.count)
			addItems(t, f, 0)
			if now, _ := os.ReadFile(f.path); bytes.Count(now, []byte("#head")) != 1 {
				t.Error("an earlier head stays")
			}
			addItems(t, f, 1)
			wantItems(t, f, c.count+1)
		})
	}
}

func TestDamageToALongConversationIsNeverReadAsLess(t *testing.T) {
	for _, mark := range []string{"#body", "#head"} {
		f := withItems(t, 5000, nil)
		addItems(t, f, 1)
		content, _ := os.ReadFile(f.path)
		content[bytes.Index(content, []byte(mark))+200] ^= 1
		if err := os.WriteFile(f.path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		opened, err := Open(f.path, nil)
		if err == nil {
			_, err = opened.items.All()
		}
		if !errors.Is(err, config.ErrDamagedLedger) {
			t.Errorf("%s: %v", mark, err)
		}
	}
}

func TestABackupByHardLinkKeepsItsMoment(t *testing.T) {
	f := withItems(t, 5000, nil)
	backup := filepath.Join(t.TempDir(), "backup.toml")
	if err := os.Link(f.path, backup); err != nil {
		t.Skip(err)
	}
	addItems(t, f, 1)
	opened, err := Open(backup, nil)
	if err != nil {
		t.Fatal(err)
	}
	wantItems(t, opened, 5000)
}

func TestALongConversationIsErasedAfterACrashInItsErasing(t *testing.T) {
	for _, zeroed := range []int{1 << 20, 4 << 20} {
		f := withItems(t, 100_000, nil)
		content, _ := os.ReadFile(f.path)
		clear(content[:min(zeroed, len(content))])
		if err := os.WriteFile(f.path, content, 0o600); err != nil {
			t.Fatal(err)
		} else if existed, err := Erase(f.path); !existed || err != nil {
			t.Errorf("after %d zeros: %v", zeroed, err)
		}
	}
}

func TestReadersOfALongConversationAlwaysFindItWhole(t *testing.T) {
	f := withItems(t, 2000, nil)
	var all sync.WaitGroup
	for range 4 {
		own := f.Another()
		all.Go(func() {
			for range 25 {
				addItems(t, own, 1)
				err := own.Reload()
				if items, allErr := own.items.All(); err != nil || allErr != nil || len(items) != own.items.Len() {
					t.Errorf("%d items of %d: %v, %v", len(items), own.items.Len(), err, allErr)
				}
			}
		})
	}
	all.Wait()
	wantItems(t, f, 2100)
}

func BenchmarkAddingAnItem(b *testing.B) {
	for _, count := range []int{0, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			f := withItems(b, count, nil)
			for b.Loop() {
				addItems(b, f, 1)
			}
		})
	}
}
