package generate

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"testing"

	"lanternpost/internal/lab/scenario"
)

func preset(t *testing.T, name string) *scenario.Scenario {
	s, err := Scenario(Presets[name])
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSameSeedSurvivesWritingAndReading(t *testing.T) {
	dir := t.TempDir()
	if err := preset(t, "narrow").Write(dir); err != nil {
		t.Fatal(err)
	}
	got, err := scenario.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	want := preset(t, "narrow")
	slices.SortStableFunc(want.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	if !reflect.DeepEqual(got, want) {
		t.Error("the scenario read back differs from a fresh one")
	}
}

func TestPeakHasTheStatedMix(t *testing.T) {
	s := preset(t, "peak")
	var small, smallBytes, bytes float64
	for _, send := range s.Sends {
		bytes += float64(send.Payload())
		if send.Small() {
			small, smallBytes = small+1, smallBytes+float64(send.Payload())
		}
		if send.At < s.Streams[send.Stream].OpensAt {
			t.Fatalf("%+v is due before its stream opens", send)
		}
	}
	if load := bytes * 8 / 1e6 / s.Duration().Seconds() / s.BottleneckMbit(); math.Abs(load-0.5) > 0.01 {
		t.Errorf("load is %.3f", load)
	}
	if small/float64(len(s.Sends)) < 0.95 || smallBytes/bytes > 0.5 {
		t.Errorf("%.0f of %d messages are small, with %.2f of the bytes", small, len(s.Sends), smallBytes/bytes)
	}
}

func TestSharesAddUpToTheUsersAndTheLoad(t *testing.T) {
	p := Presets["peak"]
	p.Users, p.Clients = 1003, 7
	network, err := Network(p)
	if err != nil {
		t.Fatal(err)
	}
	var users, bytes float64
	for _, client := range network.OfKind(scenario.Client) {
		share := Share(network, p, client)
		for _, stream := range share.Streams {
			if stream.Name == stream.User+"-chat" && stream.Client == client {
				users++
			}
		}
		for _, send := range share.Sends {
			bytes += float64(send.Payload())
		}
	}
	if load := bytes * 8 / 1e6 / p.Duration.Seconds() / network.BottleneckMbit(); users != 1003 || math.Abs(load-0.5) > 0.01 {
		t.Errorf("%g users at load %.3f", users, load)
	}
}
