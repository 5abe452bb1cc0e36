package authority

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"lanternpost/internal/authority/engine"
	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// The charter only proposes the members. Those in force go on voting until they have handed over, so an
// authority remembers where to find the ones that its charter no longer lists.

// memberBook is the members of the last charter, and of earlier ones as far as they were still in force.
// It always has the authority itself, which relays may need for a while after it has handed over.
type memberBook struct {
	Members []Member `toml:"member"`
}

func (c Config) memberBookPath() string { return filepath.Join(c.StateDir, "members.toml") }

func (c Config) readMemberBook() (book memberBook, err error) {
	if err = config.Read(c.memberBookPath(), &book); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return book, fmt.Errorf("%w; remove that file alone, and start again", err)
	}
	return book, nil
}

func findMember(members []Member, id keys.ID) (Member, bool) {
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Key == id }); i >= 0 {
		return members[i], true
	}
	return Member{}, false
}

// rememberMembers brings the book up to date with the charter and the log.
func (a *authority) rememberMembers(cfg Config) error {
	old, err := cfg.readMemberBook()
	if err != nil {
		return err
	}
	state := a.agreed.value()
	kept := slices.Concat(a.log.Validators(), state.Members(), state.Terms.Members, []keys.ID{a.identity.ID()})
	a.book.Members = slices.Clone(a.charter.Members)
	for _, member := range old.Members {
		if slices.Contains(kept, member.Key) && !slices.Contains(a.charter.memberKeys(), member.Key) {
			a.book.Members = append(a.book.Members, member)
		}
	}
	if !slices.Equal(a.book.Members, old.Members) {
		if err := config.Write(cfg.memberBookPath(), a.book); err != nil { // a full disk must not keep it from serving
			a.logger.Warn("cannot save the members' addresses", "error", err)
		}
	}
	return nil
}

// locate returns a member's addresses. Of one that no charter here has listed, only the agreed HTTP address is known.
func (a *authority) locate(id keys.ID) Member {
	if member, found := findMember(a.book.Members, id); found {
		return member
	}
	member := Member{Key: id}
	for _, roster := range a.agreed.value().Rosters() {
		member.Address = cmp.Or(roster.Lookup(id).Address, member.Address)
	}
	return member
}

// unfollowed reports whether relays have yet to learn of the last change of members or addresses. Until
// they have, they need an authority that they know. The first roster only states the founders.
func (a *authority) unfollowed(state *ledger.State) bool {
	rosters, doc := state.Rosters(), a.tracker.Current()
	if len(rosters) < 2 {
		return false
	}
	epoch := rosters[len(rosters)-1].Epoch
	return doc == nil || doc.Epoch < epoch || !a.registry.mostHold(doc, epoch)
}

func (m Member) peer() engine.Peer {
	return engine.Peer{ID: m.Key, Address: m.Address, PeerAddress: m.PeerAddress}
}

// wantedTerms returns the terms to vote for. They are the charter's, but for a change that would
// stop the network, unbind its cheats or undo a revocation. withheld says what is left out, and what to do.
func (a *authority) wantedTerms(state *ledger.State) (terms ledger.Terms, withheld error) {
	terms = a.unrevokedTerms(state)
	if state.Latest() == nil {
		return terms, nil
	}
	if err := a.checkSuccessors(state.Terms.Members); err != nil {
		terms.Members, withheld = state.Terms.Members, err
	}
	if err := a.charter.checkWitnesses(state); err != nil {
		terms.Witnesses, withheld = state.Terms.Witnesses, err
	}
	if !a.unrevokedTerms(state).Equal(a.charterTerms()) {
		withheld = errRevives
	}
	return terms, withheld
}

// wantedAddresses returns the authorities to vote for. Where the charters differ so that a member has been
// left with no address, all name the one that it gives itself.
func (a *authority) wantedAddresses(state *ledger.State) []consensus.Authority {
	list, rosters := a.charter.Authorities(), state.Rosters()
	for i := 0; len(rosters) > 0 && i < len(list); i++ {
		agreed, stated := rosters[len(rosters)-1].Lookup(list[i].ID), a.log.StatedAddress(list[i].ID)
		if agreed.ID == list[i].ID && agreed.Address == "" && checkAddress("address", stated) == nil {
			list[i].Address = stated
		}
	}
	return list
}

// wantedMoves returns those of wantedAddresses that would change a member's agreed address.
func (a *authority) wantedMoves(state *ledger.State) []consensus.Authority {
	rosters := state.Rosters()
	if len(rosters) == 0 {
		return nil
	}
	return slices.DeleteFunc(a.wantedAddresses(state), func(wanted consensus.Authority) bool {
		agreed := rosters[len(rosters)-1].Lookup(wanted.ID)
		return agreed.ID != wanted.ID || agreed.Address == wanted.Address
	})
}

// checkSuccessors returns why the charter's members could not take over from the agreed ones now.
func (a *authority) checkSuccessors(agreed []keys.ID) error {
	size := len(a.charter.Members)
	staying := len(slices.DeleteFunc(a.charter.memberKeys(), func(id keys.ID) bool { return !slices.Contains(agreed, id) }))
	ready, met := a.log.Ready()
	needed := consensus.Quorum(size)
	switch {
	case staying == size && size == len(agreed), met >= needed:
		return nil
	case ready >= needed:
		return errors.New("the new members have yet to connect on the peer addresses; if that outlasts the next vote, check the peer ports, in both directions")
	case staying <= consensus.Faulty(size):
		return fmt.Errorf("new members catch up from %d that stay, and the charter keeps %d; change fewer at a time", consensus.Faulty(size)+1, staying)
	}
	return fmt.Errorf("%d of the charter's members have caught up, and %d must before they take over; start the rest", ready, needed)
}
