package store

import (
	"slices"
	"time"
)

// A shard makes one commit at a time. Where each waits long for slow or distant replicas, however little it holds, commits of
// the usual size would carry too little, and all chat would count as late. So commits grow for as long as that costs little time.
const (
	// After probeAfter commits that have left files waiting, one takes none, to show what a commit costs without them.
	probeAfter = 6
	// mostBulk bounds the files in a commit that has grown.
	mostBulk = 4 << 20
	// While the machine's chat is late, files rest after a commit for as long as they have added to it, times the shards that have some.
	// So about one shard's are under way at a time, unless they cost none. longestRest keeps one stall from stopping them.
	longestRest = 2 * time.Second
)

// stride fits the commits of a replicated shard to its replicas. The zero value changes nothing.
type stride struct {
	bare    time.Duration // how long a commit without files takes, smoothed
	extra   int           // bytes of files beyond the usual share
	crowded int           // commits that have left files waiting, since the last without any
	rest    time.Duration // the time of commits without files that is due
}

// shape returns the grouper for the next commit.
func (s *stride) shape(usual grouper) grouper {
	g := usual
	g.bulkBytes, g.lateAfter = g.bulkBytes+s.extra, g.lateAfter+2*s.bare
	if s.bare >= lateAfter/2 {
		g.bytes = groupBytes
	}
	if (s.crowded >= probeAfter || s.rest > s.bare) && len(g.sources)+len(g.service)+len(g.backlogs) > 0 {
		g.bulk = nil
	}
	return g
}

// note takes a commit that has ended.
func (s *stride) note(l *lane, group []*operation, took time.Duration) {
	usual := l.groups
	hadBulk := slices.ContainsFunc(group, func(op *operation) bool { return usual.queueFor(op) == usual.bulk })
	if sharers := l.pressure.note(l.ordinal.Index, usual, group, hadBulk || len(usual.bulk) > 0); sharers == 0 {
		s.rest = 0
	} else if hadBulk {
		s.rest = min(max(0, s.rest+time.Duration(sharers)*(took-s.bare)), longestRest)
	} else {
		s.rest = max(0, s.rest-took)
	}
	if !hadBulk {
		s.bare, s.crowded = s.bare+(took-s.bare)/4, 0
	} else if len(usual.bulk) > 0 {
		s.crowded++
	}
	if s.bare < lateAfter/2 || took > s.bare+s.bare/2 {
		s.extra -= (s.extra + 3) / 4
	} else if hadBulk && len(usual.bulk) > 0 {
		s.extra = min(s.extra+(usual.bulkBytes+s.extra)/2, mostBulk-usual.bulkBytes)
	}
}
