package directory

import (
	"strings"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
)

// HeardFrom takes an authority's own word for its address, from a link that has proved its key. A relay turns to
// that only when no address that it knows answers, to fetch the handovers that it has missed. It never blocks.
func (t *Tracker) HeardFrom(linkKey [32]byte, address string) {
	if _, _, err := network.SplitAddress(address); err != nil || len(address) > consensus.MaxAddressLength || strings.ContainsAny(address, "/?#@") {
		return
	}
	for _, id := range keys.WithLinkKey(linkKey) {
		t.heard.Store(id, address)
	}
}

// heardAddresses returns where authorities have said that they are, other than where they are known to be.
func (t *Tracker) heardAddresses() (addresses []string) {
	for _, authority := range t.Authorities() {
		if address, ok := t.heard.Load(authority.ID); ok && address != authority.Address {
			addresses = append(addresses, address.(string))
		}
	}
	return addresses
}
