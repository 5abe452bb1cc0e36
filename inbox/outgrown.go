package inbox

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
)

// A machine that restores a lost folder from a backup of a lone inbox cannot know whether that has grown since.
// So a grown inbox tells each peer that it misses, at the port for sources, and such a lone inbox then stops.

const (
	// presumedFile is in a folder whose lone settings came from a backup. Its word is outgrownWord once a peer has spoken.
	presumedFile = "settings.restored"
	outgrownWord = "outgrown"

	tellEvery, tellWithin = time.Second, 5 * time.Second
)

var errOutgrown = fmt.Errorf("this inbox has grown since the backup that its settings came from, and a peer is running: copy that one's folder here, "+
	"and restore again; or to run alone, stop every peer for good and delete %s", presumedFile)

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

// watchGrowth starts whichever side applies to this machine.
func (in *Inbox) watchGrowth(c Config) {
	in.entitled, in.growthNotice, in.onGrowth = context.Background(), c.growthNotice(), func() {}
	if in.replicas != nil {
		in.entitled = in.replicas.Linked()
		for place := range c.Peers {
			if len(c.Peers) == 3 && exists(c.Dir, grownCopy) && c.addressOfPeer(place) != c.addressOfPeer(in.replicas.Self()) {
				in.working.Go(func() { in.tellWhileMissed(c, place) })
			}
		}
	} else if exists(c.Dir, presumedFile) {
		entitled, end := context.WithCancelCause(context.Background())
		in.entitled, in.onGrowth = entitled, sync.OnceFunc(func() { end(errors.Join(errOutgrown, c.keepLine(presumedFile, outgrownWord))) })
	}
}

// hearsOfGrowth reports whether a connection's first record is the notice, and acts on it.
func (in *Inbox) hearsOfGrowth(record []byte) bool {
	heard := subtle.ConstantTimeCompare(record, in.growthNotice) == 1
	if heard {
		in.onGrowth()
	}
	return heard
}

func (in *Inbox) tellWhileMissed(c Config, place int) {
	for again := true; again; again = pause.For(in.ctx, tellEvery) {
		for _, replica := range in.replicas.Group(0).Status().Replicas {
			if replica.Machine == place && replica.Phase == core.Unreachable {
				in.tellOfGrowth(c.addressOfPeer(place))
			}
		}
	}
}

// tellOfGrowth ignores failures, since a peer that is missed is usually just down.
func (in *Inbox) tellOfGrowth(address string) {
	ctx, cancel := context.WithTimeout(in.ctx, tellWithin)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer raw.Close()
	if conn, err := message.Handshake(ctx, raw, in.key); err == nil {
		_, _ = conn.Write(in.growthNotice)
	}
}
