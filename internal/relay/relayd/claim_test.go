package relayd

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
)

func TestARelayClaimsLessOnlyWhileItCarriesLess(t *testing.T) {
	const published = 10e6
	looks := func(count int, each ...look) []look { return slices.Repeat(each, count) }
	usual, halved := look{carried: 4e6, cores: 0.2}, look{carried: 5e6, cores: 0.2, full: true}
	for name, c := range map[string]struct {
		looks []look
		want  int64
	}{
		"a halved line":              {looks(4, halved), 4.5e6},
		"that, and a drill":          {append(looks(4, halved), look{carried: 9e6}), 4.5e6},
		"less of a CPU":              {looks(4, look{carried: 5e6, cores: 0.1, full: true, shortOfCPU: true}), 4.5e6},
		"a line that is nearly gone": {looks(30, look{carried: 1e5, full: true}), 4e6},
		"a line that has recovered":  {append(looks(12, halved), looks(9, usual)...), 0},
		"an idle line":               {looks(30, look{}), 0},
		"a setting over its line":    {looks(30, look{carried: 9e6, full: true}), 0},
		"a flood in bursts":          {looks(10, usual, usual, usual, halved), 0},
		"a line that carries more":   {looks(10, halved, halved, look{carried: 9e6}), 0},
		"work that a stranger makes": {looks(30, look{carried: 1e6, cores: 0.9, full: true, shortOfCPU: true}), 0},
	} {
		var claim claim
		for _, l := range append(looks(claimLooks, usual), c.looks...) {
			claim.note(l, published)
		}
		if claim.rate != c.want {
			t.Errorf("after %s it claims %d, and not %d", name, claim.rate, c.want)
		}
	}
}

func TestAClaimStandsOnceItIsPublished(t *testing.T) {
	var c claim
	for i := range 3 * claimLooks {
		published := int64(10e6)
		if c.rate > 0 {
			published = c.rate
		}
		c.note(look{carried: 5e6 + float64(i/claimLooks)*1e5, full: true}, published)
	}
	if c.rate != 4.5e6 {
		t.Errorf("it claims %d", c.rate)
	}
}

func TestALookMeasuresTheBusierDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		l := takeLook(t.Context(), func() relay.Stats {
			ms := uint64(time.Since(began).Milliseconds())
			return relay.Stats{BytesIn: 7 + 10*ms, BytesOut: 1000 * ms, BulkShed: 0.5}
		})
		if l.carried != 8e6 || !l.full || l.shortOfCPU {
			t.Errorf("it found %+v", l)
		}
	})
}

func TestAClaimReachesTheAuthoritiesBesideTheSetting(t *testing.T) {
	p := publisher{identity: keys.Generate()}
	for _, rate := range []int64{0, 4.5e6} {
		signed := p.describe(announcement{bandwidth: 10e6, carries: rate}, netip.MustParseAddrPort("127.0.0.1:9001")).Sign(p.identity)
		if d := testkit.Must(directory.OpenOffer(signed)); d.Carries() != rate || d.Bandwidth != 10e6 {
			t.Errorf("a claim of %d arrived as %d of %d", rate, d.Carries(), d.Bandwidth)
		}
	}
}
