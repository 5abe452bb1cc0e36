package inbox

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/tcp"
)

// A machine that restores a lost folder from a backup of a lone inbox cannot know whether that has grown since.
// So it does not resume while another answers at the inbox's address. And the peers tell whoever has that address, or the place
// of a machine to which they have no link, at the port for sources. Such a lone inbox then stops.

const (
	// presumedFile is in a folder whose lone settings came from a backup. Its word is outgrownWord once a peer has spoken,
	// and unopposedWord once the inbox has waited for that in vain.
	presumedFile  = "settings.restored"
	outgrownWord  = "outgrown"
	unopposedWord = "unopposed"

	tellEvery, dialWithin, tellWithin = time.Second, time.Second, 5 * time.Second
	// listenFor is how long such an inbox keeps its first sources waiting, so that a peer which runs is heard before them.
	listenFor = tellEvery + dialWithin + time.Second
)

var errOutgrown = fmt.Errorf("this inbox has grown since the backup that its settings came from, and a peer is running: copy that one's folder here, "+
	"and restore again; or to run alone, stop every peer for good and delete %s", presumedFile)

var errNotAlone = fmt.Errorf("%w: another machine serves this inbox at its address, and this one would be a second inbox: "+
	"stop the other for good, or if the inbox has grown, copy a peer's folder here", errBadRequest)

// growthNotice is what a peer sends in place of a hello. Only the inbox's own machines know it.
func (c Config) growthNotice() []byte {
	notice := crypt.Secret(c.sealKey).Derive("lanternpost growth notice 1")
	return notice[:]
}

// checkPresumption forgets it once the settings name peers.
func (c Config) checkPresumption() error {
	word, err := c.readWord(presumedFile)
	if word != "" && c.isReplicated() {
		return os.Remove(filepath.Join(c.Dir, presumedFile))
	} else if word == outgrownWord {
		return errOutgrown
	}
	return err
}

// peersNote is in the user's settings while the folder's inbox has peers, and so outlasts the folder.
func (c Config) peersNote() (string, error) {
	dir, err := secondFolder()
	return filepath.Join(dir, c.countsName()+".peers"), err
}

// notePeers does without a note that it cannot keep, as openCounts does.
func (c Config) notePeers() {
	if path, err := c.peersNote(); err == nil && c.isReplicated() {
		_ = os.WriteFile(path, nil, 0o600)
	} else if err == nil {
		_ = os.Remove(path)
	}
}

// hadPeers reports whether the inbox of a draft's keys had peers when it last ran in the folder.
func (d *storeDraft) hadPeers() bool {
	identity, _, err := d.identity()
	if err != nil {
		return false
	}
	key, err := d.storeKey(identity)
	home := d.atHome()
	home.sealKey = sealKeyOf(key)
	path, unknown := home.peersNote()
	return err == nil && unknown == nil && exists(path)
}

// watchGrowth starts whichever side applies to this machine.
func (in *Inbox) watchGrowth(c Config) {
	in.entitled, in.growth = context.Background(), growthWatch{notice: c.growthNotice(), heard: func() {}, published: c.Address}
	if in.counts != nil {
		c.notePeers()
		in.working.Go(func() { in.keepServed(c) })
	}
	if in.replicas != nil {
		in.entitled = in.replicas.Linked()
		in.working.Go(func() { in.followMap(c) })
		in.working.Go(func() { in.tellAtAddress(c) })
	} else if word, _ := c.readWord(presumedFile); word != "" { // checkPresumption has read it
		entitled, end := context.WithCancelCause(context.Background())
		in.growth.address = c.Address
		var writing sync.Mutex
		in.entitled, in.growth.heard = entitled, sync.OnceFunc(func() {
			writing.Lock()
			defer writing.Unlock()
			end(errors.Join(errOutgrown, c.keepLine(presumedFile, outgrownWord)))
		})
		if word == unopposedWord {
			return
		}
		in.growth.listening.Add(1)
		in.working.Go(func() {
			defer in.growth.listening.Done()
			waited := pause.For(in.ctx, listenFor)
			writing.Lock()
			defer writing.Unlock()
			if waited && entitled.Err() == nil {
				_ = c.keepLine(presumedFile, unopposedWord) // or else it waits again at its next start
			}
		})
	}
}

type growthWatch struct {
	published   string // the inbox's address
	notice      []byte
	heard       func()
	listening   sync.WaitGroup
	servedAfter atomic.Pointer[[16]byte] // the hold that keepServed has noted
	address     string                   // the inbox's, if its settings came from a backup
	ownCalls    sync.Map                 // by its random first record, whether a call to that address has come back here
}

// hearsOfGrowth takes a connection's first record, and reports whether that or another's was the notice.
func (in *Inbox) hearsOfGrowth(record []byte) bool {
	if subtle.ConstantTimeCompare(record, in.growth.notice) == 1 {
		in.growth.heard()
		return true
	} else if in.growth.address != "" && in.growth.ownCalls.CompareAndSwap(string(record), false, true) {
		return true
	}
	in.growth.listening.Wait()
	return in.entitled.Err() != nil
}

// checkAlone calls the address of an inbox whose settings came from a backup. One that leads nowhere shows nothing, as behind NAT.
func (in *Inbox) checkAlone(ctx context.Context) error {
	if in.growth.address == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	raw, err := tcp.Race(ctx, new(net.Dialer), "tcp", in.growth.address)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn, err := message.Handshake(ctx, raw, in.key)
	if err != nil {
		return nil
	}
	call := rand.Text()
	in.growth.ownCalls.Store(call, false)
	_, _ = io.WriteString(conn, call) // if that fails, the call has not come back
	_, _ = io.Copy(io.Discard, conn)
	if cameBack, _ := in.growth.ownCalls.LoadAndDelete(call); cameBack != true {
		return errNotAlone
	}
	return nil
}

// tellAtAddress is for a lone inbox to which the address has been moved.
func (in *Inbox) tellAtAddress(c Config) {
	for c.Address != "" && pause.For(in.ctx, tellEvery) {
		chart, self := in.replicas.Chart(), in.replicas.Self()
		isPeers := slices.ContainsFunc(chart.Addresses(), func(peer string) bool { return strings.EqualFold(c.placeOf(peer), c.Address) })
		isFirst := !slices.ContainsFunc(chart.Members(), func(other int) bool { return other < self && in.replicas.Reaches(other) })
		if !isPeers && (in.metrics.receipts.Load() > 0 || in.isNoRehearsal(isFirst)) {
			in.tellOfGrowth(c, c.Address)
		}
	}
}

func (in *Inbox) tellWhileMissed(c Config, number int) {
	for again := true; again; again = pause.For(in.ctx, tellEvery) {
		all := in.replicas.Map().Machines
		if number >= len(all) || all[number].State == plan.Removed {
			return
		} else if place := c.placeOf(all[number].Address); !in.replicas.Reaches(number) && place != c.placeOf(all[in.replicas.Self()].Address) {
			in.tellOfGrowth(c, place)
		}
	}
}

// tellOfGrowth tells only a holder of this inbox's key, or of an earlier one. It ignores failures, since a peer that is missed is usually just down.
func (in *Inbox) tellOfGrowth(c Config, address string) {
	ctx, cancel := context.WithTimeout(in.ctx, tellWithin)
	defer cancel()
	raw, err := tcp.Race(ctx, &net.Dialer{Timeout: dialWithin}, "tcp", address)
	if err != nil {
		return
	}
	defer raw.Close()
	conn := tls.Client(raw, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}) // the key is checked below
	if conn.HandshakeContext(ctx) != nil {
		return
	}
	succession, _ := c.succession(in.key) // the start has read it
	if key := message.KeyOf(conn.ConnectionState().PeerCertificates[0]); key == in.key || message.Succeeds(succession, key, in.key) {
		_, _ = conn.Write(in.growth.notice)
	}
}
