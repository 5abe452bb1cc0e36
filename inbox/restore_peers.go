package inbox

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
)

// restoredFile has the origin of restored replicas, and after that their roll once the restore has reached every shard.
const restoredFile = storeDir + "/restored"

// lastRestore returns nil if no restore made this machine's replicas.
func (c Config) lastRestore() (*replica.Restore, error) {
	text, err := c.readWord(restoredFile)
	if text == "" {
		return nil, err
	}
	var last replica.Restore
	for i, word := range strings.Fields(text) {
		if number, err := strconv.ParseUint(word, 10, 64); err != nil {
			return nil, fmt.Errorf("%s is damaged: delete it if every shard has served since the last restore, or else restore again", filepath.Join(c.Dir, restoredFile))
		} else if i == 0 {
			last.Origin = number
		} else {
			last.Roll = append(last.Roll, number)
		}
	}
	last.Keep = func(roll []uint64) error {
		return c.keepLine(restoredFile, fmt.Sprint(last.Origin, " ", strings.Trim(fmt.Sprint(roll), "[]")))
	}
	return &last, nil
}

// checkPeersArePresent refuses settings that still list the first machines, if those have changed since. A restore is for the machines of the settings.
func (c Config) checkPeersArePresent() error {
	kept, err := c.chart()
	if err != nil || kept.IsFirst() || !c.isReplicated() { // a map that cannot be read shows nothing, and the restore sets it aside
		return nil
	}
	var present []string
	for _, m := range kept.Machines {
		if m.State == plan.Active {
			present = append(present, formatPeer(m))
		}
	}
	sameAddress := func(a, b plan.Machine) bool { return a.Address == b.Address }
	if slices.Equal(c.Peers, present) || !slices.EqualFunc(c.founders(), kept.Machines[:kept.Founders], sameAddress) {
		return nil
	}
	return fmt.Errorf("the inbox's machines have changed since it began: write peers = %s in %s on every machine, or to restore it onto its first machines, move %s away", quote(present), ConfigFile, mapFile)
}

// agreeOnPeersKey makes one for a lone inbox's backup, which has none. Every machine that restores that backup makes the same.
func (d *storeDraft) agreeOnPeersKey(digest []byte) error {
	if exists(d.Dir, peersKeyFile) || !d.hasIdentity() {
		return nil
	}
	identity, _, err := d.identity()
	if err != nil {
		return err
	}
	key, err := d.storeKey(identity)
	if err != nil {
		return err
	}
	return keys.FromSeed(crypt.Secret(key).Derive(fmt.Sprintf("lanternpost peers key 1 %x", digest))).Save(filepath.Join(d.Dir, peersKeyFile))
}
