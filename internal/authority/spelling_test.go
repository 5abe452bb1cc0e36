package authority

import (
	"slices"
	"testing"
)

func TestAChartersListIsSpelledAsAllowSpellsIt(t *testing.T) {
	typed := []string{"Tips.Example.ORG.:7400", "tips.example.org:7400", "[2001:DB8:0::01]:7400", "192.0.2.7/24:22", "*:443", "no port"}
	want := []string{"tips.example.org:7400", "[2001:db8::1]:7400", "192.0.2.0/24:22", "*:443", "no port"}
	if got := hostPorts(typed); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
