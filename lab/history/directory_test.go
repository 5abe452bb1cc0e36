package history

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const overlap = 5 * time.Second

// document lists middles, each given as its weight and its tier.
func document(epoch uint64, middles ...[2]uint32) *consensus.Document {
	doc := &consensus.Document{Epoch: epoch, Start: time.Unix(int64(epoch)*60, 0)}
	for i, m := range middles {
		doc.Relays = append(doc.Relays, consensus.Relay{ID: keys.ID{byte(i)}, MiddleWeight: m[0], Tier: uint8(m[1])})
	}
	return doc
}

func TestPlantedDirectoryFaultsAreFound(t *testing.T) {
	type middles = [][2]uint32
	first := document(1, middles{{100, 0}, {100, 0}, {200, 1}, {200, 1}, {200, 1}}...)
	fair := middles{{125, 0}, {100, 0}, {200, 1}, {200, 1}, {200, 1}}
	for name, c := range map[string]struct {
		here, elsewhere middles
		buildAfter      time.Duration
		want            []Kind
	}{
		"nothing":                  {fair, fair, overlap, nil},
		"two documents":            {fair, middles{{124, 0}, {100, 0}, {200, 1}, {200, 1}, {200, 1}}, 0, []Kind{Fork}},
		"a late build":             {fair, fair, overlap + time.Millisecond, []Kind{StaleBuild}},
		"a weight grows":           {middles{{126, 0}, {100, 0}, {200, 1}, {200, 1}, {200, 1}}, nil, 0, []Kind{Growth}},
		"a share grows":            {middles{{100, 0}, {100, 0}, {100, 1}, {100, 1}, {100, 1}}, nil, 0, []Kind{Growth}},
		"a tier move lifts a seat": {middles{{100, 0}, {100, 0}, {200, 0}, {200, 1}, {200, 1}}, nil, 0, []Kind{Growth}},
	} {
		here, elsewhere, second := NewDirectory(), NewDirectory(), document(2, c.here...)
		here.Observe(nil, first)
		here.Observe(first, second)
		if c.elsewhere != nil {
			elsewhere.Observe(nil, document(2, c.elsewhere...))
		}
		elsewhere.Add(1, Epoch{LastBuild: second.Start.Add(c.buildAfter)})
		here.Merge(elsewhere)
		var got []Kind
		for _, v := range here.Check(overlap) {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v, want %v", name, got, c.want)
		}
	}
}

func TestAnEpochSignedLateBeginsWhenItIsFirstHeld(t *testing.T) {
	second := document(2)
	signed := second.Start.Add(time.Minute)
	for built, want := range map[time.Time]int{signed.Add(overlap): 0, signed.Add(overlap + time.Millisecond): 1} {
		d := NewDirectory()
		d.Observe(nil, second)
		d.Add(2, Epoch{FirstHeld: signed.Add(time.Hour)}) // a slow observer excuses nothing
		d.Add(2, Epoch{FirstHeld: signed})
		d.Add(1, Epoch{LastBuild: built})
		if found := d.Check(overlap); len(found) != want {
			t.Errorf("built %v after the signing: found %v", built.Sub(signed), found)
		}
	}
}
