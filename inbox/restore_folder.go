package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

// takeFolder gives the draft the backup's keys and settings, as this machine needs them. The folder later gets those that it lacks.
func (d *storeDraft) takeFolder(ctx context.Context, label backupLabel, files map[string][]byte) error {
	if d.Identity != nil { // the caller keeps the key and the settings
		return d.atHome().checkLabel(label)
	}
	if files[tokenFile] != nil && exists(d.home, ConfigFile) && !exists(d.home, tokenFile) { // to delete it is how it is revoked
		d.Logger.Warn("the folder has no " + tokenFile + ", and the backup's may have been revoked; the inbox makes a new one as it starts, unless you put one there")
		delete(files, tokenFile)
	} else if files[tokenFile] != nil && !d.isReplicated() {
		files[tokenFile] = restoredToken(files[tokenFile])
	}
	for name, content := range files {
		if err := config.WriteNew(filepath.Join(d.Dir, name), content, 0o600); err != nil {
			return err
		}
	}
	if err := d.fitKeys(label); err != nil || exists(d.home, ConfigFile) || files[ConfigFile] == nil {
		return err
	}
	return d.fitSettings(ctx, label)
}

func (c Config) checkLabel(label backupLabel) error {
	own, err := c.backupLabel()
	if err == nil && own.Inbox != label.Inbox {
		return errors.New("the backup is another inbox's, or this folder has lost its " + storeKeyFile)
	}
	return err
}

// fitKeys makes sure that the keys which the folder has kept, with the draft's for the rest, are those of the backup's inbox.
func (d *storeDraft) fitKeys(label backupLabel) error {
	home := d.atHome()
	if !d.hasIdentity() {
		return home.checkLabel(label)
	}
	saved, _, err := d.identity()
	if err != nil {
		return err
	} else if !home.hasIdentity() {
		home.Identity = saved.Ed25519()
	}
	own, _, err := home.identity()
	if err != nil {
		return err
	} else if own.ID() == saved.ID() && !exists(d.home, storeKeyFile) {
		return d.checkLabel(label)
	}
	earlier, _ := home.succession(own.ID()) // without which the folder's own label decides
	if !exists(d.home, storeKeyFile) && message.Succeeds(earlier, saved.ID(), own.ID()) {
		return errors.Join(d.checkLabel(label), d.keepStoreKey(saved))
	} else if err := home.checkLabel(label); err != nil || own.ID() == saved.ID() {
		return err
	}
	switch leadingToOwn, err := d.succession(own.ID()); {
	case err != nil:
		return err
	case len(leadingToOwn) > 0 || home.isFirstIdentity(own):
		return fmt.Errorf("the backup has a later key than %s, and sources do not go back: move that file and %s away", filepath.Join(d.home, keyFile), successionFile)
	case exists(d.home, successionFile):
		return nil
	}
	return d.handOver(own.ID()) // the key has been rotated since the backup, and the proof of that is lost
}

var errWhichMachines = errors.New("the folder has no settings, and a backup cannot know whether the inbox has grown since: " +
	"give either --alone, or --peers with all its machines in their order")

// fitSettings takes the backup's settings, but for the peers and what belongs to the machine on which it was made.
func (d *storeDraft) fitSettings(ctx context.Context, label backupLabel) error {
	saved, err := LoadConfig(filepath.Join(d.Dir, ConfigFile))
	if err != nil {
		return err
	}
	if d.Alone == d.isReplicated() {
		return errWhichMachines
	}
	here := saved
	here.Peers, here.Peer, here.Logger, here.Shards = d.Peers, d.peer, d.Logger, label.Shards
	switch d.Config, err = here.complete(); {
	case err != nil:
		return fmt.Errorf("with the backup's settings, %w", err)
	case !d.isReplicated() && (exists(d.home, peerFile) || exists(d.home, grownFile) || !saved.isReplicated() && d.hadPeers()):
		return errors.New("this machine has had peers: name them with --peers, or restore into a new folder")
	case !d.isReplicated() && saved.isReplicated():
		return errors.Join(d.replaceSettings(fmt.Appendf(nil, "\nshards = %d\n", d.Shards), "peers", "peer", "own_address", "shards"), d.keepLine(presumedFile, "lone"))
	case !d.isReplicated():
		return d.keepLine(presumedFile, "lone")
	case !slices.Equal(d.Peers, saved.Peers):
		if err := d.replaceSettings(fmt.Appendf(nil, peersTemplate, quote(d.Peers), d.Shards), "peers", "shards"); err != nil {
			return err
		}
	}
	if saved.Peer == "" && saved.OwnAddress == "" && d.peer == "" {
		return nil
	}
	place, err := d.atHome().findPlace(ctx)
	if err != nil {
		return err
	}
	address, line := parsePeer(d.Peers[place]).Address, []byte(nil)
	if saved.Peer != "" || d.peer != "" {
		d.Peer, line = address, fmt.Appendf(nil, "\npeer = %s\n", quote(address))
	}
	if saved.OwnAddress == "" || address == cmp.Or(label.Peer, saved.Peer) {
		return d.replaceSettings(line, "peer")
	}
	d.Logger.Warn("the settings come from the backup, without its own_address, which may be another machine's; set this machine's in " + ConfigFile)
	return d.replaceSettings(line, "peer", "own_address")
}

// HasPeers reports whether the settings name just these peers, in this order.
func (c Config) HasPeers(peers []string) bool {
	return slices.EqualFunc(c.Peers, peers, func(own, given string) bool { return parsePeer(own) == parsePeer(given) })
}

// findPlace returns which of the settings' peers a stopped machine is.
func (c Config) findPlace(ctx context.Context) (int, error) {
	first, last := c.firstMap(), c.machines()
	if places, _ := c.possiblePeers(first); len(places) == 1 { // a failure comes again below
		return places[0], nil
	}
	for _, aside := range c.StoresAside() { // several peers may share a host
		var own, peers, shards int
		text, _ := config.ReadText(filepath.Join(aside, filepath.Base(peerFile)))
		if _, err := fmt.Sscanf(text, peerFileText, &own, &peers, &shards); err != nil || own < 1 || own > len(last.Machines) || last.Version == 1 && peers != len(c.Peers) {
			continue
		} else if place, found := first.Find(last.Machines[own-1].Address); !found {
			continue
		} else if listener, err := new(net.ListenConfig).Listen(ctx, "tcp", first.Machines[place].Address); err == nil {
			return place, listener.Close()
		}
	}
	place, listener, err := c.listenAsPeer(ctx, first)
	if err != nil {
		return 0, err
	}
	return place, listener.Close()
}
