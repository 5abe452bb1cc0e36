package library_test

import (
	"bytes"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

var firstEntry = regexp.MustCompile(`"id":"\w+"`)

// lineage makes up networks whose authorities are named by letters. All list the same relays, and none of those runs.
type lineage struct {
	*testing.T
	address    string
	identities map[rune]*keys.Identity
	relays     []consensus.Relay
}

func newLineage(t *testing.T) lineage {
	home := t.TempDir()
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "AppData"} {
		t.Setenv(name, home)
	}
	l := lineage{T: t, address: testkit.UnusedAddress(), identities: map[rune]*keys.Identity{}}
	for range 200 {
		l.relays = append(l.relays, consensus.Relay{ID: keys.Generate().ID(), Addr: netip.MustParseAddrPort(l.address), CapacityKbit: 1000, Side: consensus.Entry, EndWeight: 1000})
	}
	slices.SortFunc(l.relays, func(a, b consensus.Relay) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return l
}

func (l lineage) authorities(letters string) (list []consensus.Authority) {
	for _, letter := range letters {
		if l.identities[letter] == nil {
			l.identities[letter] = keys.Generate()
		}
		list = append(list, consensus.Authority{ID: l.identities[letter].ID(), Address: l.address})
	}
	return list
}

func (l lineage) signatures(letters string, sign func(*keys.Identity) []byte) map[keys.ID][]byte {
	signatures := map[keys.ID][]byte{}
	for _, letter := range letters {
		signatures[l.identities[letter].ID()] = sign(l.identities[letter])
	}
	return signatures
}

// consensus is signed by signers, and recalls handovers through each of editions.
func (l lineage) consensus(signers string, editions []string) directory.Signed {
	doc := &consensus.Document{Epoch: 9, Start: time.Now().Truncate(time.Second).UTC(), Length: time.Hour,
		Destinations: []string{l.address}, Relays: l.relays, TierShares: consensus.TierSharesOf(l.relays)}
	for i := 1; i < len(editions); i++ {
		next := consensus.RosterOf(uint64(i), l.authorities(editions[i]))
		doc.Handovers = append(doc.Handovers, testkit.Must(consensus.HandOver(next, l.authorities(editions[i-1]), l.signatures(editions[i-1], next.Sign))))
	}
	return directory.Signed{Header: testkit.Must(consensus.Assemble(doc.Header(), l.authorities(signers), l.signatures(signers, doc.Header().Sign))), Document: doc}
}

// entries runs a client with the default folder and the network file of signers, and returns the first entry of each of its users.
func (l lineage) entries(gateway bool, signers string, editions ...string) (entries []string) {
	cfg := lanternpost.Config{Proxy: "direct", AuthoritiesEpoch: 9}
	for _, authority := range l.authorities(signers) {
		cfg.Authorities = append(cfg.Authorities, lanternpost.Authority{Key: authority.ID.String(), Address: authority.Address})
	}
	var tracker *directory.Tracker
	rig.Of(&cfg).OnTracker = func(t *directory.Tracker) { tracker = t }
	users := []*lanternpost.Client{testkit.Must(lanternpost.New(cfg))}
	if gateway {
		users = append(users, testkit.Must(users[0].NewUser("ann")))
	}
	testkit.Must(0, tracker.Offer(l.consensus(signers, editions)))
	drawn := func() bool {
		entries = l.savedEntries(cfg.Authorities)
		return len(entries) == len(users) && !slices.Contains(entries, "")
	}
	testkit.Eventually(l, "the draws", func() bool {
		for _, user := range users {
			ctx, cancel := context.WithTimeout(l.Context(), 100*time.Millisecond)
			_, _ = user.DialContext(ctx, "tcp", l.address) // it draws once its folder is ready, and then fails
			cancel()
		}
		return drawn()
	})
	if testkit.Must(0, users[0].Close()); !drawn() {
		l.Fatalf("%d users have the entries %q", len(users), entries)
	}
	return entries
}

// savedEntries reads the folders of a network, which a running client may be moving.
func (l lineage) savedEntries(authorities []lanternpost.Authority) (entries []string) {
	for _, dir := range l.folders() {
		if listed, _ := os.ReadFile(filepath.Join(dir, "authorities")); bytes.Contains(listed, []byte(authorities[len(authorities)-1].Key)) && len(relayKey.FindAll(listed, -1)) == len(authorities) {
			for _, file := range append(testkit.Must(filepath.Glob(filepath.Join(dir, "users", "[^.]*"))), filepath.Join(dir, "entry")) {
				state, _ := os.ReadFile(file)
				entries = append(entries, string(firstEntry.Find(state)))
			}
		}
	}
	return entries
}

func (lineage) folders() []string {
	return testkit.Must(filepath.Glob(filepath.Join(testkit.Must(os.UserConfigDir()), "lanternpost", "*")))
}

func TestAClientThatMissedTheHandoversKeepsItsEntries(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		l := newLineage(t)
		before := l.entries(gateway, "abcd")
		if after := l.entries(gateway, "abef", "abcd", "abce", "abef"); !slices.Equal(before, after) || !gateway && len(l.folders()) > 1 {
			t.Errorf("the entries were %q and are %q, in %d folders", before, after, len(l.folders()))
		}
	}
}

func TestAClientKeepsItsEntriesAsANetworkGrowsFromOneAuthority(t *testing.T) {
	l := newLineage(t)
	before := l.entries(false, "a")
	if after := l.entries(false, "abcd", "a", "abcd"); !slices.Equal(before, after) {
		t.Errorf("the entries were %q and are %q", before, after)
	}
}

// A folder that is taken over is erased.
func TestAFalseNetworkAndTheTrueOneShareNoEntries(t *testing.T) {
	l := newLineage(t)
	l.entries(false, "abcd")
	if l.entries(false, "wxyz", "abcd", "abce", "abef"); len(l.folders()) != 2 {
		t.Error("a false network that recalls the true handovers took the true folder")
	}
	l = newLineage(t)
	l.entries(false, "a")
	if l.entries(false, "abef", "abcd", "abce", "abef"); len(l.folders()) != 2 {
		t.Error("the true network took entries that one of its authorities had chosen")
	}
}
