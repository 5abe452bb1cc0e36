package authority

import (
	"testing"

	"lanternpost/internal/base/keys"
)

func TestOperatorsWhoTypeADestinationDifferentlyVoteForTheSame(t *testing.T) {
	key := keys.Generate().ID().String()
	for want, typed := range map[string][]string{
		"tips.example.org:7400": {" Tips.Example.ORG.:7400\r\n", key + "@TIPS.example.org:7400"},
		"[2001:db8::1]:7400":    {"[2001:DB8:0::01]:7400"},
		"192.0.2.1:*":           {"[::ffff:192.0.2.1]:*"},
		"192.0.2.0/24:22":       {"192.0.2.7/24:22"},
	} {
		for _, address := range typed {
			if got, err := parseDestination(address); got != want || err != nil {
				t.Errorf("%q gave %q, %v", address, got, err)
			}
		}
	}
	for _, wrong := range []string{
		"", key, "example.org", ":7400", ".:7400", "a:0", "a:07400", "a:65536", key[1:] + "@a:1", "https://a:1", "*.example.org:1", "*.:1",
		"0.0.0.0:7400", "[::]:7400", "[fe80::1%eth0]:1", "a\", \"*:1", "bücher.example:1",
	} {
		if got, err := parseDestination(wrong); err == nil {
			t.Errorf("%q gave %q", wrong, got)
		}
	}
}
