package directory

import (
	"context"
	"encoding/hex"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// MaxSightings bounds the answer to a search for unlisted relays.
const MaxSightings = 50

// Sighting is a relay whose descriptor an authority holds.
type Sighting struct {
	ID          keys.ID
	Addr, Addr6 netip.AddrPort
}

// Matches reports whether its key or an address starts with text, which is in lower case and has no opening bracket.
func (s Sighting) Matches(text string) bool {
	var buffer [2 * len(keys.ID{})]byte
	starts := func(with []byte) bool { return strings.HasPrefix(strings.TrimPrefix(string(with), "["), text) }
	return starts(hex.AppendEncode(buffer[:0], s.ID[:])) || starts(s.Addr.AppendTo(buffer[:0])) || starts(s.Addr6.AppendTo(buffer[:0]))
}

// FindUnlisted asks every authority for the unlisted relays that match text. Like Explain, it is for people only.
func FindUnlisted(ctx context.Context, authorities []consensus.Authority, text string) (found []Sighting) {
	answers, _ := askAll[[]Sighting](ctx, authorities, "/v1/unlisted?q="+url.QueryEscape(text), maxAnswerBytes)
	for _, answer := range answers {
		if answer != nil {
			found = append(found, *answer...)
		}
	}
	return FirstSightings(found)
}

// FirstSightings returns the first MaxSightings relays by key, once each. It reorders its argument.
func FirstSightings(all []Sighting) []Sighting {
	slices.SortStableFunc(all, func(a, b Sighting) int { return slices.Compare(a.ID[:], b.ID[:]) })
	all = slices.CompactFunc(all, func(a, b Sighting) bool { return a.ID == b.ID })
	return all[:min(len(all), MaxSightings)]
}

// Silent returns the listed relays that no longer answer any of the authorities that answer. It is for people only.
func Silent(ctx context.Context, authorities []consensus.Authority) (silent []keys.ID) {
	const keyBytes = 2*len(keys.ID{}) + len(`"",`)
	answers, _ := askAll[[]keys.ID](ctx, authorities, "/v1/silent", int64(keyBytes*(consensus.MaxRelays+1)))
	answers = slices.DeleteFunc(answers, func(answer *[]keys.ID) bool { return answer == nil })
	named := map[keys.ID]int{}
	for _, answer := range answers {
		for _, id := range *answer {
			if named[id]++; named[id] == len(answers) {
				silent = append(silent, id)
			}
		}
	}
	return silent
}
