package reporter

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestInitNeverReplacesAKey(t *testing.T) {
	dir := t.TempDir()
	first := testkit.Must(LoadCard(testkit.Must(Init(dir, "alice", nil))))
	_, err := Init(dir, "bob", nil)
	if again := testkit.Must(LoadCard(testkit.Must(Init(dir, "Alice", nil)))); err == nil || again != first {
		t.Errorf("another name gave %v, and the card is now %v", err, again)
	}
}

func FuzzToken(f *testing.F) {
	f.Add(TokenText(strings.Repeat("ab", 32)+"@127.0.0.1:7403", "SECRET"))
	_, refusal := parseToken("")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseToken(text); err != nil && err.Error() != refusal.Error() {
			t.Errorf("%q may show a secret", err)
		}
	})
}
