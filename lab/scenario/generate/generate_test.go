package generate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario"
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

// Figures are compared across builds and with Tor's, so a preset must never change.
func TestPresetsKeepTheirFiles(t *testing.T) {
	for name, want := range map[string]string{"smoke": "640e2060755999ce", "stall": "b0f044efbd6531cf", "narrow": "af08327c43b6dc0d", "chat": "2ea6094a7a5a1842"} {
		dir, digest := t.TempDir(), sha256.New()
		if err := preset(t, name).Write(dir); err != nil {
			t.Fatal(err)
		}
		for _, file := range testkit.Must(filepath.Glob(filepath.Join(dir, "*.csv"))) {
			digest.Write(testkit.Must(os.ReadFile(file)))
		}
		if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != want {
			t.Errorf("%s's files have the digest %s, want %s", name, got, want)
		}
	}
}

func TestJoinersHalvingAndSurgeLeaveTheBaseLoadAlone(t *testing.T) {
	p := Presets["calm"]
	p.Joiners, p.Halve, p.Surge = 3, true, 0.4
	s := testkit.Must(Scenario(p))
	var early, late, halved, all float64
	for _, send := range s.Sends {
		if send.At < p.Duration*3/4 {
			early += float64(send.Payload()) / 45
		} else {
			late += float64(send.Payload()) / 15
		}
	}
	for _, f := range s.Faults {
		if f.At == p.Duration/2 {
			halved += s.Hosts[f.Host].Mbit
		}
	}
	for _, h := range s.Hosts[:p.Relays] {
		all += h.Mbit
	}
	perLoad := preset(t, "calm").BottleneckMbit() * 1e6 / 8
	if math.Abs(early/perLoad-0.2) > 0.02 || math.Abs(late/perLoad-0.6) > 0.04 || math.Abs(halved/all-0.1) > 0.005 || !s.Joins(len(s.Hosts)-3) {
		t.Errorf("loads %.2f and %.2f, with %.3f of the capacity halved", early/perLoad, late/perLoad, halved/all)
	}
}

func TestARampClimbsToTheLoadByEighths(t *testing.T) {
	const step = 10 * time.Second
	s, err := Scenario(Params{Seed: 4, Relays: 60, Load: 0.4, Duration: 5 * step, Steady: 3 * step, Ramp: 3 * step})
	if err != nil {
		t.Fatal(err)
	}
	var messages [5]float64
	for _, send := range s.Sends {
		messages[send.At/step]++
	}
	for i, eighths := range []float64{5, 6, 7, 8} {
		if got := 8 * messages[i] / messages[4]; math.Abs(got-eighths) > 0.5 {
			t.Errorf("step %d has %.1f eighths of the messages, want %v", i, got, eighths)
		}
	}
}

func TestASurgeClimbsItsStairs(t *testing.T) {
	p := Presets["chat"]
	p.Load, p.Surge, p.Stairs, p.Steady = 0.02, 0.04, 2, p.Duration/3
	s := testkit.Must(Scenario(p))
	var loads [3]float64
	for _, send := range s.Sends {
		loads[send.At/p.Steady] += float64(send.Payload()) * 8 / 1e6 / p.Steady.Seconds() / s.BottleneckMbit()
	}
	for i, load := range loads {
		if want := 0.02 * float64(i+1); math.Abs(load/want-1) > 0.05 {
			t.Errorf("loads %.3f", loads)
		}
	}
}

func TestASurgeOfChatEndsAndAddsNoAttachments(t *testing.T) {
	calm := Params{Seed: 3, Relays: 12, Load: 0.1, Duration: 30 * time.Second, Steady: 10 * time.Second}
	surging := calm
	surging.Surge, surging.SurgeFor, surging.SurgeChat = 0.2, 5*time.Second, true
	count := func(p Params) (during, outside, attachments int) {
		s, err := Scenario(p)
		if err != nil {
			t.Fatal(err)
		}
		for _, send := range s.Sends {
			switch {
			case max(send.Bytes, send.ReplyBytes) > scenario.SmallLimit:
				attachments++
			case send.At >= 10*time.Second && send.At < 15*time.Second:
				during++
			default:
				outside++
			}
		}
		return during, outside, attachments
	}
	during, outside, attachments := count(calm)
	if d, o, a := count(surging); d < 10*during || o != outside || a != attachments {
		t.Errorf("small messages during and outside the surge, and attachments: %d, %d and %d, from %d, %d and %d", d, o, a, during, outside, attachments)
	}
}
