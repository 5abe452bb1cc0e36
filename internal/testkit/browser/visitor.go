package browser

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"

	"lanternpost/internal/testkit"
)

// These use a page as a visitor would who has no mouse.

// Sees waits until the page shows some words.
func (b *Tab) Sees(words string) {
	b.t.Helper()
	testkit.Eventually(b.t, "the page says "+words, func() bool {
		text, err := b.Eval(`() => document.body.innerText`) // which fails while it loads
		return err == nil && strings.Contains(text.Value.Str(), words)
	})
}

// TabTo takes an ID, or the start of a button's words.
func (b *Tab) TabTo(target string) {
	b.t.Helper()
	for range 60 {
		if b.MustEval(`s => (e => e.id == s || e.matches("button") && e.innerText.startsWith(s))(document.activeElement)`, target).Bool() {
			return
		}
		b.Keyboard.MustType(input.Tab)
	}
	b.t.Fatalf("the keyboard does not reach %q", target)
}

// Press goes to a button, and presses Enter.
func (b *Tab) Press(target string) {
	b.t.Helper()
	b.TabTo(target)
	b.Keyboard.MustType(input.Enter)
}

// Write goes to a field, and types.
func (b *Tab) Write(target, text string) {
	b.t.Helper()
	b.TabTo(target)
	b.MustInsertText(text)
}

// Look checks the layout, saves pictures of it under `go test -artifacts`, and leaves the screen narrow.
func (b *Tab) Look(name string) {
	b.t.Helper()
	for _, width := range []int{1000, 320} {
		for _, scheme := range []string{"dark", "light"} {
			b.MustSetViewport(width, 640, 1, false)
			testkit.Must(0, proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: scheme}}}.Call(b))
			b.Holds(name+" fits", `document.documentElement.scrollWidth <= innerWidth`)
			b.MustScreenshotFullPage(filepath.Join(b.t.ArtifactDir(), fmt.Sprintf("%s-%d-%s.png", name, width, scheme)))
		}
	}
}
