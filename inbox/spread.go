package inbox

import (
	"fmt"
	"math"
	"strings"

	"lanternpost/internal/message"
)

const (
	// A process gives streams away once it has a tenth more than its share, and then half of
	// the excess in a round, since what it knows of the others is a round old.
	surplusPart = 10
	// firstGift is what a process without streams is sent in a round. The gift grows with what it has
	// taken, so that one which exits cannot reach costs few streams a second dial.
	firstGift = 8
	mostGifts = 1000 // from one process in a round
)

// presence is what a process tells the others each round.
type presence struct {
	name   string // random, for each run
	place  string // the HOST:PORT by which exits reach it, or ""
	load   int    // connections
	room   int    // the most that it may have, and 0 if it takes none
	leads  uint64 // a bit for each shard
	roomy  uint64 // its leads, if it has replicas and CPU to spare
	heldUp uint64 // the shards that keep its sources waiting
	doors
	lateShards
}

// String returns a line to which a later version may add words.
func (p presence) String() string {
	return fmt.Sprintf("%s %d %d @%s %d @%s @%s %d %d %d %d", p.name, p.load, p.room, p.place, p.leads, p.api, p.reporters, p.late, p.seconds, p.roomy, p.heldUp)
}

func parsePresence(text string) (p presence, ok bool) {
	const required = 7 // words, since the seventh release has no more
	if words, _ := fmt.Sscan(text, &p.name, &p.load, &p.room, &p.place, &p.leads, &p.api, &p.reporters, &p.late, &p.seconds, &p.roomy, &p.heldUp); words < required {
		return presence{}, false
	}
	for _, place := range []*string{&p.place, &p.api, &p.reporters} {
		if *place, ok = strings.CutPrefix(*place, "@"); !ok || *place != "" && message.CheckHostPort(*place) != nil {
			return presence{}, false
		}
	}
	return p, p.load >= 0 && p.room >= 0
}

// gifts returns how many streams a process should send to each of the others in this round, so
// that all come to be equally full.
func gifts(own presence, others []presence) []int {
	load, room := float64(own.load), float64(own.room)
	for _, other := range others {
		load, room = load+float64(other.load), room+float64(other.room)
	}
	over := func(p presence) float64 { return float64(p.load) - load*float64(p.room)/room }
	counts, surplus, lack := make([]int, len(others)), over(own), 0.0
	if surplus < max(1, float64(own.load)/surplusPart) {
		return counts
	}
	for _, other := range others {
		lack += max(0, -over(other))
	}
	// Rounding a running total keeps small shares from all rounding to nothing, or all to one.
	total, given := 0.0, 0
	for i, other := range others {
		total += min(surplus/2, mostGifts) * max(0, -over(other)) / lack
		share := int(math.Round(total)) - given
		counts[i], given = min(share, firstGift+2*other.load), given+share
	}
	return counts
}
