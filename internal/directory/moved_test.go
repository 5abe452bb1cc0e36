package directory

import (
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestOnlyAnAuthoritysPlainAddressIsHeeded(t *testing.T) {
	member, stranger := keys.Generate().ID(), keys.Generate().ID()
	tracker := testkit.Must(NewTracker(TrackerConfig{Authorities: []consensus.Authority{{ID: member, Address: "old:1"}}}))
	for _, address := range []string{"new:1", "", "no-port", "host/path?:1", "user@host:1"} {
		tracker.HeardFrom(testkit.Must(member.LinkKey()), address)
	}
	tracker.HeardFrom(testkit.Must(stranger.LinkKey()), "elsewhere:1")
	if got := tracker.heardAddresses(); !slices.Equal(got, []string{"new:1"}) {
		t.Errorf("it would ask %q", got)
	}
}
