package relayd

import (
	"net/netip"
	"strings"
	"testing"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay/quota"
)

func TestStatusSaysWhenAMeasurementIsAnEarlierOne(t *testing.T) {
	for readings, want := range map[int]string{0: "10 Mbit/s in an earlier epoch; 0 of 4", 3: "10 Mbit/s, by 3 of 4"} {
		var r report
		findings{authorities: 4, standing: directory.Standing{MeasuredKbit: 10_000, Measured: readings}}.describeStanding(&r)
		if !strings.Contains(r.String(), want) {
			t.Errorf("it should say %q:\n%s", want, r.String())
		}
	}
}

func TestStatusNamesTheAddressAndThePositionsThatTheConsensusDoes(t *testing.T) {
	own, other := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	for want, s := range map[string]directory.Standing{
		"yes, in epoch 7, as exit and middle\n":                 {Address: own},
		"yes, in epoch 7, as exit\n":                            {EndOnly: true},
		"only at 192.0.2.2:1, in epoch 7, as exit and middle\n": {Address: other},
	} {
		s.Known, s.Reachable, s.Epoch, s.Listed, s.Side = 1, 1, 7, true, consensus.Exit
		f, r := findings{authorities: 1, standing: s, local: Status{Address: own, Epoch: 7, QuotaPhase: quota.Open.String()}}, report{}
		f.describeStanding(&r)
		if verdict, serving := f.verdict(); !strings.Contains(r.String(), want) || serving == (s.Address == other) {
			t.Errorf("it should say %q:\n%s%s", want, r.String(), verdict)
		}
	}
}
