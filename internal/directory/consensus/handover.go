package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lanternpost/internal/base/keys"
)

const (
	// MaxHandovers is how many changes of authorities a document recalls.
	MaxHandovers = 1024
	// MaxAddressLength bounds an authority's host:port.
	MaxAddressLength = maxDestinationLength

	handoverPurpose = "lanternpost handover 1"
)

// Roster is a network's authorities as of an epoch.
type Roster struct {
	Epoch   uint64
	Members []Member
}

// Member is an authority in a roster. Its address is empty if the authorities agree on none.
type Member struct {
	Authority
	// Moved is the epoch from which the address replaced another, or 0.
	Moved uint64
}

// RosterOf returns the roster that a network file states.
func RosterOf(epoch uint64, authorities []Authority) Roster {
	roster := Roster{Epoch: epoch}
	for _, authority := range authorities {
		roster.Members = append(roster.Members, Member{Authority: authority})
	}
	return roster
}

// Authorities returns the members' keys and addresses.
func (r Roster) Authorities() (authorities []Authority) {
	for _, member := range r.Members {
		authorities = append(authorities, member.Authority)
	}
	return authorities
}

// Lookup returns the member with this key, or the zero Member.
func (r Roster) Lookup(id keys.ID) Member {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id }); i >= 0 {
		return r.Members[i]
	}
	return Member{}
}

// Handover is a roster, signed by a quorum of the one before it. Its members sign from its epoch on.
type Handover struct {
	Roster
	signatures []byte
}

func (r Roster) statement() statement { return statement{handoverPurpose, r.Encode()} }

// Sign returns an authority's consent to hand over to this roster.
func (r Roster) Sign(authority *keys.Identity) []byte { return r.statement().sign(authority) }

// SignedBy reports whether signature is that authority's consent.
func (r Roster) SignedBy(authority keys.ID, signature []byte) bool {
	return r.statement().signedBy(authority, signature)
}

// HandOver gathers the consent of a quorum of the outgoing authorities, or returns ErrUnsigned.
func HandOver(to Roster, outgoing []Authority, signatures map[keys.ID][]byte) (Handover, error) {
	joined, err := to.statement().gather(outgoing, signatures)
	return Handover{to, joined}, err
}

// Verify checks that header is this document's, and that a quorum signed it: of the trusted
// roster, or of one that the document's handovers lead to from there. A handover that is no later
// than trusted counts for nothing, so that nobody is led back to keys which have been retired.
func (d *Document) Verify(header SignedHeader, trusted Roster) error {
	if d.Hash() != header.Hash() {
		return ErrUnsigned
	}
	if header.Verify(trusted.Authorities()) == nil {
		return nil
	}
	for _, next := range d.Handovers {
		if next.Epoch > trusted.Epoch && next.statement().verify(trusted.Authorities(), next.signatures) == nil {
			trusted = next.Roster
		}
	}
	return header.Verify(trusted.Authorities())
}

// Signers counts the handover's signatures, and how many of them these authorities made.
func (h Handover) Signers(among []Authority) (all, found int) {
	all = len(h.signatures) / signatureSize
	return all, h.statement().signers(distinctIDs(among), h.signatures, all)
}

// Roster returns the later of known and the document's last handover.
func (d *Document) Roster(known Roster) Roster {
	if last := len(d.Handovers) - 1; last >= 0 && d.Handovers[last].Epoch > known.Epoch {
		return d.Handovers[last].Roster
	}
	return known
}

// Encode returns the bytes that the outgoing authorities sign.
func (r Roster) Encode() []byte {
	b := appendNumber(binary.BigEndian.AppendUint64(nil, r.Epoch), len(r.Members))
	for _, member := range r.Members {
		b = appendBytes(binary.BigEndian.AppendUint64(append(b, member.ID[:]...), member.Moved), member.Address)
	}
	return b
}

// Encode returns the handover as a document holds it.
func (h Handover) Encode() []byte {
	return append(appendNumber(h.Roster.Encode(), len(h.signatures)/signatureSize), h.signatures...)
}

// DecodeRoster reads what Roster.Encode wrote.
func DecodeRoster(data []byte) (Roster, error) {
	r := reader{rest: data}
	roster := r.roster()
	return roster, r.end()
}

// DecodeHandover reads what Handover.Encode wrote. It does not check signatures.
func DecodeHandover(data []byte) (Handover, error) {
	r := reader{rest: data}
	h := r.handover()
	return h, r.end()
}

func (r *reader) roster() (roster Roster) {
	roster.Epoch = binary.BigEndian.Uint64(r.take(8))
	for range r.number(MaxAuthorities) {
		id, moved := keys.ID(r.take(len(keys.ID{}))), binary.BigEndian.Uint64(r.take(8))
		roster.Members = append(roster.Members, Member{Authority{id, string(r.bytes(MaxAddressLength))}, moved})
	}
	if len(roster.Members) == 0 {
		r.fail("a roster of nobody")
	}
	return roster
}

func (r *reader) handover() Handover {
	return Handover{r.roster(), bytes.Clone(r.take(signatureSize * int(r.number(maxSignatures))))}
}
