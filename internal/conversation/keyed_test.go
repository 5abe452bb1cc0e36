package conversation

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

// keysOf runs a send, and returns the key of its text, those of its files, and that of its first file's second upload.
func (c commands) keysOf(key string, finish bool, paths ...string) (keys []string) {
	files := at(paths...)
	for i := range files {
		files[i].Content = filepath.Base(filepath.Dir(paths[i]))
	}
	sending := testkit.Must(testkit.Must(Open(c.path, nil)).BeginUnder(c.Context(), key, []byte("tip"), files))
	defer sending.Close()
	testkit.Must(0, sending.SendText(func(a Attempt) error { keys = []string{a.Key}; return nil }))
	for _, upload := range testkit.Must(sending.BeginFiles(paths...)) {
		if keys = append(keys, upload.ResumeKey); upload.Inherited && key != "" {
			c.Error("a send under a key has another's upload")
		}
	}
	if finish {
		keys = append(keys, testkit.Must(sending.RestartFile(paths[0])).ResumeKey)
		c.finish(sending)
	}
	return keys
}

func TestASendUnderAKeyNamesItsPartsAlikeInEveryRun(t *testing.T) {
	withCommands(t, func(c commands) {
		c.keysOf("", false, "/a/x", "/b/x")
		c.keysOf("k", false, "/a/x", "/a/more")
		first := c.keysOf("k", true, "/a/x", "/b/x")
		<-c.reply()
		if moved := c.keysOf("k", true, "/new/a/x", "/new/b/x"); !slices.Equal(moved, first) {
			t.Errorf("%q became %q", first, moved)
		}
		all := slices.Concat(first, c.keysOf("other", true, "/a/x", "/b/x"), c.keysOf("", true, "/c/x"), c.keysOf("", true, "/c/x"))
		if slices.Sort(all); all[0] == "" || len(slices.Compact(slices.Clone(all))) != len(all) {
			t.Errorf("some parts share a key: %q", all)
		}
	})
}

func TestATextKeepsItsRandomKeyUntilItsSendHasFinished(t *testing.T) {
	withCommands(t, func(c commands) {
		var keys []string
		for range 2 {
			sending := testkit.Must(testkit.Must(Open(c.path, nil)).Begin(c.Context(), []byte("tip"), nil))
			_ = sending.SendText(func(a Attempt) error { keys = append(keys, a.Key); return context.Canceled })
			sending.Close()
		}
		if keys[0] == "" || keys[1] != keys[0] {
			t.Errorf("the runs had %q", keys)
		}
	})
}
