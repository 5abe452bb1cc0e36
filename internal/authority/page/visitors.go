package page

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/transport/pace"
)

// Limits in views, and views a second. They keep the page from taking an
// authority's CPU, or the link that it probes with.
const (
	visitorRate, visitorBurst = 2, 30
	totalRate, totalBurst     = 20, 100
)

// visitors limits views in fixed memory, and keeps no address. Visitors whose
// addresses hash alike share an allowance.
type visitors struct {
	seed  maphash.Seed
	since time.Time

	mu    sync.Mutex
	each  [1024]pace.Bucket
	total pace.Bucket
}

func (v *visitors) admit(remote string) bool {
	from, _ := netip.ParseAddrPort(remote) // anything else counts as one visitor
	addr := from.Addr().Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), 48)) // one IPv6 site
	own := &v.each[maphash.Comparable(v.seed, network)%uint64(len(v.each))]

	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Since(v.since) + 1 // to a bucket, zero is never
	return own.Allow(now, visitorRate, visitorBurst, 1) && v.total.Allow(now, totalRate, totalBurst, 1)
}
