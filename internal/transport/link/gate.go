package link

import (
	"crypto/subtle"
	"hash/maphash"
	"net/netip"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/pace"
)

// Handshakes a second, and at once. All of them together take about a third of a core.
const (
	unprovenRate, unprovenBurst = 500, 500
	provenRate, provenBurst     = 1000, 500
	sourceRate, sourceBurst     = 20, 40

	cookieSize = 16
	cookieLife = time.Minute
	sources    = 1024
)

// A flood alone must not overload a node that is short of CPU. So a Hello that has lain unread for lateForHandshake
// needs a cookie, and after lateForCookie it is sent one only if its source has asked for few.
const (
	lateForHandshake, lateForCookie = lateForChat / 4, lateForChat / 2
	lateCookieRate, lateCookieBurst = 1, 4
)

// gate decides which Hellos are worth a handshake. Anyone can forge their source, so
// those that have not proved it share a budget of their own. When that is spent, a
// sender must return a cookie, and then has a small budget for its address.
type gate struct {
	secret           crypt.Secret
	seed             maphash.Seed
	unproven, proven pace.Bucket
	bySource         [sources]pace.Bucket
	lateCookies      [sources]pace.Bucket
	answers          [sources]pace.Bucket // see mayAnswer
}

func newGate() *gate { return &gate{secret: crypt.NewSecret(), seed: maphash.MakeSeed()} }

func (g *gate) cookie(now clock.Time, from netip.AddrPort) []byte {
	cookie := g.secret.Derive(string(from.AppendTo(be.AppendUint64(nil, uint64(now/cookieLife)))))
	return cookie[:cookieSize]
}

// admit reports whether to answer a Hello, which has lain unread for a time. If not, it may give a cookie to ask for.
func (g *gate) admit(now clock.Time, unread time.Duration, from netip.AddrPort, shown []byte) (ok bool, cookie []byte) {
	if unread < lateForHandshake && g.unproven.Allow(now, unprovenRate, unprovenBurst, 1) {
		return true, nil
	}
	cookie = g.cookie(now, from)
	switch {
	case subtle.ConstantTimeCompare(shown, cookie) == 1:
		return g.allowSource(&g.bySource, now, from, sourceRate, sourceBurst) && g.proven.Allow(now, provenRate, provenBurst, 1), nil
	case unread < lateForCookie || g.allowSource(&g.lateCookies, now, from, lateCookieRate, lateCookieBurst):
		return false, cookie
	}
	return false, nil
}

// allowSource gives a source two buckets, so an honest one is shut out only if it shares both with floods.
func (g *gate) allowSource(buckets *[sources]pace.Bucket, now clock.Time, from netip.AddrPort, rate, burst float64) bool {
	hash := g.hashSource(from)
	return buckets[hash%sources].Allow(now, rate/2, burst/2, 1) || buckets[hash>>32%sources].Allow(now, rate/2, burst/2, 1)
}

// hashSource goes by the source's bytes. An address also holds a pointer, whose hash would differ between replays of one seed.
func (g *gate) hashSource(from netip.AddrPort) uint64 {
	from = source(from)
	return maphash.Comparable(g.seed, struct {
		addr [16]byte
		port uint16
	}{from.Addr().As16(), from.Port()})
}

// source is what one sender cannot cheaply have many of. Tunnelled clients all come
// from the host itself, each from a port.
func source(from netip.AddrPort) netip.AddrPort {
	switch addr := from.Addr(); {
	case addr.IsLoopback():
		return from
	case addr.Is6():
		return netip.AddrPortFrom(netip.PrefixFrom(addr, 48).Masked().Addr(), 0)
	default:
		return netip.AddrPortFrom(addr, 0)
	}
}
