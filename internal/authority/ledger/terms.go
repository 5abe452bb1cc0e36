package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
)

// Terms are the network's settings. Every vote names the terms that its author
// wants, and those that a quorum names come into force. A new field must be left out of
// the encoding while it is not set, or older programs would never name the same terms.
type Terms struct {
	Members        []keys.ID
	Epoch          time.Duration
	Destinations   []string
	PrivateNetwork bool
	SharedSubnets  bool
	Witnesses      []keys.ID `json:",omitempty"`
}

func compareIDs(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) }

// encode is the same for terms that differ only in order.
func (t Terms) encode() []byte {
	t.Members = slices.SortedFunc(slices.Values(t.Members), compareIDs)
	t.Witnesses = slices.SortedFunc(slices.Values(t.Witnesses), compareIDs)
	t.Destinations = slices.Sorted(slices.Values(t.Destinations))
	data, _ := json.Marshal(t)
	return data
}

func decodeTerms(data []byte) (t Terms, err error) {
	err = json.Unmarshal(data, &t)
	return t, err
}

// Equal reports whether two sets of terms are the same.
func (t Terms) Equal(other Terms) bool { return bytes.Equal(t.encode(), other.encode()) }

// Digest is the same for terms that are Equal.
func (t Terms) Digest() string { return fmt.Sprintf("%x", sha256.Sum256(t.encode())) }

// Admit returns why a relay may not be listed, if it may not.
func (t Terms) Admit(d directory.Descriptor) error {
	private := func(a netip.AddrPort) bool { return a.Addr().IsPrivate() || a.Addr().IsLoopback() }
	if !t.PrivateNetwork && (private(d.Addr) || private(d.Addr6)) {
		return errors.New("this network lists no private or loopback addresses")
	}
	return nil
}
