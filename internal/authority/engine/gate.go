package engine

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/keys"
)

const (
	knockPurpose   = "lanternpost peer knock 1"
	challengeBytes = 16
	// A caller has knockLimit to prove itself, and maxStrangers may be trying at once.
	knockLimit   = 5 * time.Second
	maxStrangers = 256
)

// gate is the peer port. CometBFT would let strangers take up all of its connections, so it listens
// on loopback, and the gate passes on only those of members: the newest one of each.
type gate struct {
	owner     keys.ID
	admitted  []Peer
	inner     string // where CometBFT listens
	strangers *accept.Crowd

	mu      sync.Mutex
	members map[keys.ID]net.Conn
}

func serveGate(ctx context.Context, listener net.Listener, owner keys.ID, admitted []Peer, inner string) {
	g := &gate{owner: owner, admitted: admitted, inner: inner, strangers: accept.NewCrowd(maxStrangers), members: map[keys.ID]net.Conn{}}
	_ = accept.Serve(ctx, g.strangers.Listener(listener), g.pass) // it ends with ctx
}

func (g *gate) pass(conn net.Conn) {
	member, proved := g.challenge(conn)
	g.strangers.Leave(conn)
	if !proved {
		return
	}
	g.mu.Lock()
	if earlier := g.members[member]; earlier != nil {
		_ = earlier.Close()
	}
	g.members[member] = conn
	g.mu.Unlock()
	if inner, err := net.DialTimeout("tcp", g.inner, knockLimit); err == nil {
		splice(conn, inner)
	}
}

// challenge has the caller sign a random number, and returns its key if that is a member's.
func (g *gate) challenge(conn net.Conn) (member keys.ID, proved bool) {
	challenge, answer := make([]byte, challengeBytes), make([]byte, len(member)+ed25519.SignatureSize)
	rand.Read(challenge)
	if !exchange(conn, func() error {
		_, _ = conn.Write(challenge) // if it fails, so does the read
		_, err := io.ReadFull(conn, answer)
		return err
	}) {
		return member, false
	}
	member = keys.ID(answer)
	known := slices.ContainsFunc(g.admitted, func(peer Peer) bool { return peer.ID == member })
	return member, known && member.Verify(knockPurpose, knockMessage(g.owner, challenge), answer[len(member):])
}

// knock answers the challenge of another member's gate, and reports whether it could.
func knock(conn net.Conn, own *keys.Identity, to keys.ID) bool {
	return exchange(conn, func() error {
		challenge, id := make([]byte, challengeBytes), own.ID()
		_, err := io.ReadFull(conn, challenge)
		if err == nil {
			_, err = conn.Write(append(id[:], own.Sign(knockPurpose, knockMessage(to, challenge))...))
		}
		return err
	})
}

// knockMessage names the gate's owner, so that a member cannot pass another's answer on to a third.
func knockMessage(owner keys.ID, challenge []byte) []byte { return append(owner[:], challenge...) }

// exchange reports whether talk succeeded within knockLimit.
func exchange(conn net.Conn, talk func() error) bool {
	limit := time.AfterFunc(knockLimit, func() { _ = conn.Close() })
	return talk() == nil && limit.Stop()
}

// splice joins two connections until one ends, and then closes both.
func splice(a, b net.Conn) {
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_, _ = to.Close(), from.Close()
	}
	var back sync.WaitGroup
	back.Go(func() { pipe(b, a) })
	pipe(a, b)
	back.Wait()
}
