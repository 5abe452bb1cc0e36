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
)

// stride fits the commits of a replicated shard to its replicas. The zero value changes nothing.
type stride struct {
	bare    time.Duration // how long a commit without files takes, smoothed
	extra   int           // bytes beyond the usual share
	crowded int           // commits that have left files waiting, since the last without any
}

// shape returns the grouper for the next commit.
func (s *stride) shape(usual grouper) grouper {
	g := usual
	g.bytes, g.bulkBytes, g.lateAfter = min(g.bytes+s.extra, groupBytes), g.bulkBytes+s.extra, g.lateAfter+2*s.bare
	if s.crowded >= probeAfter && len(g.sources)+len(g.service)+len(g.backlogs) > 0 {
		g.bulk = nil
	}
	return g
}

// note takes a commit that has ended.
func (s *stride) note(usual grouper, group []*operation, took time.Duration) {
	hadBulk := slices.ContainsFunc(group, func(op *operation) bool { return usual.queueFor(op) == usual.bulk })
	if !hadBulk {
		s.bare, s.crowded = s.bare+(took-s.bare)/4, 0
	} else if len(usual.bulk) > 0 {
		s.crowded++
	}
	if s.bare < lateAfter/2 || took > s.bare+s.bare/2 {
		s.extra -= (s.extra + 3) / 4
	} else if slices.ContainsFunc(usual.queues(), func(queue chan *operation) bool { return len(queue) > 0 }) {
		s.extra = min(s.extra+(usual.bulkBytes+s.extra)/2, mostBulk-usual.bulkBytes)
	}
}
