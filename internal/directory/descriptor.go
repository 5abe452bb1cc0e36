package directory

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	// MaxDescriptorBytes bounds a signed descriptor.
	MaxDescriptorBytes = 384
	// Version is that of the descriptors that this program writes, and of the network that it can be part of.
	// Authorities may still have stored descriptors of version 1.
	Version = 3

	descriptorPurpose = "lanternpost descriptor 1"
	familyPurpose     = "lanternpost family 1"
)

const (
	flagEnter = 1 << iota
	flagExit
	flagLeaving
	flagFamily
)

// Descriptor is what a relay says of itself.
type Descriptor struct {
	ID       keys.ID
	OnionKey [32]byte
	Addr     netip.AddrPort
	Addr6    netip.AddrPort // optional
	// Bandwidth is the relay's own limit in bits a second. It can only lower its weight.
	Bandwidth           int64
	WillEnter, WillExit bool
	// Leaving asks to be left out of the next consensus.
	Leaving bool

	// Family and FamilyProof are set by JoinFamily.
	Family      keys.ID
	FamilyProof [ed25519.SignatureSize]byte

	// Features are what the relay can do. Publish sets them.
	Features consensus.Features
	// Additions are what later programs have added, in at most consensus.MaxRelayAdditions bytes.
	Additions fields.List

	// Revision orders one relay's descriptors.
	Revision uint64
}

// JoinFamily proves that the holder of the family's key vouches for ID.
func (d *Descriptor) JoinFamily(family *keys.Identity) {
	d.Family, d.FamilyProof = family.ID(), [ed25519.SignatureSize]byte(family.Sign(familyPurpose, d.ID[:]))
}

// Sign returns the descriptor's signed encoding.
func (d Descriptor) Sign(identity *keys.Identity) []byte {
	body := d.encode()
	return append(body, identity.Sign(descriptorPurpose, body)...)
}

func (d Descriptor) encode() []byte {
	var b cryptobyte.Builder
	b.AddUint8(Version)
	b.AddBytes(d.ID[:])
	b.AddUint64(d.Revision)
	b.AddBytes(d.OnionKey[:])
	b.AddUint64(uint64(d.Bandwidth))
	for _, addr := range []netip.AddrPort{d.Addr, d.Addr6} {
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(addr.Addr().Unmap().AsSlice()) })
		b.AddUint16(addr.Port())
	}
	inFamily := d.Family != keys.ID{}
	b.AddUint8(bit(d.WillEnter, flagEnter) | bit(d.WillExit, flagExit) | bit(d.Leaving, flagLeaving) | bit(inFamily, flagFamily))
	if inFamily {
		b.AddBytes(d.Family[:])
		b.AddBytes(d.FamilyProof[:])
	}
	b.AddUint32(uint32(d.Features))
	b.AddBytes([]byte(d.Additions))
	return b.BytesOrPanic()
}

// OpenOffer is OpenDescriptor for one that a relay offers, which must be of this Version.
func OpenOffer(signed []byte) (Descriptor, error) {
	if len(signed) > 0 && signed[0] != Version {
		return Descriptor{}, consensus.ErrVersion
	}
	return OpenDescriptor(signed)
}

// OpenDescriptor parses a signed descriptor and checks its signatures.
func OpenDescriptor(signed []byte) (Descriptor, error) {
	d, err := ParseDescriptor(signed)
	if err != nil {
		return d, err
	}
	body := len(signed) - ed25519.SignatureSize
	if !d.ID.Verify(descriptorPurpose, signed[:body], signed[body:]) {
		return d, errors.New("the descriptor is not signed by its relay")
	}
	if d.Family != (keys.ID{}) && !d.Family.Verify(familyPurpose, d.ID[:], d.FamilyProof[:]) {
		return d, errors.New("the family's key did not sign for this relay")
	}
	return d, nil
}

// ParseDescriptor is OpenDescriptor for bytes whose signatures were checked before.
func ParseDescriptor(signed []byte) (Descriptor, error) {
	var (
		d              Descriptor
		version, flags uint8
		bandwidth      uint64
	)
	s := cryptobyte.String(signed)
	ok := s.ReadUint8(&version) && (version == Version || version == 1) && s.CopyBytes(d.ID[:]) && s.ReadUint64(&d.Revision) &&
		s.CopyBytes(d.OnionKey[:]) && s.ReadUint64(&bandwidth) && readAddr(&s, &d.Addr) && readAddr(&s, &d.Addr6) && s.ReadUint8(&flags) &&
		(flags&flagFamily == 0 || s.CopyBytes(d.Family[:]) && s.CopyBytes(d.FamilyProof[:])) &&
		(version < Version || s.ReadUint32((*uint32)(&d.Features))) && len(s) >= ed25519.SignatureSize
	if ok {
		d.Additions = fields.List(s[:len(s)-ed25519.SignatureSize])
	}
	d.Bandwidth, d.WillEnter, d.WillExit, d.Leaving = int64(bandwidth), flags&flagEnter != 0, flags&flagExit != 0, flags&flagLeaving != 0
	switch {
	case !ok || len(d.Additions) > consensus.MaxRelayAdditions:
		return d, fmt.Errorf("%w: not a descriptor of version %d", errMalformed, Version)
	case d.Bandwidth <= 0:
		return d, errors.New("the descriptor has no bandwidth")
	case !dialable(d.Addr):
		return d, fmt.Errorf("others cannot reach a relay at %v", d.Addr)
	case d.Addr6 != netip.AddrPort{} && (!dialable(d.Addr6) || !d.Addr6.Addr().Is6()):
		return d, fmt.Errorf("%v is not an IPv6 address that others can reach", d.Addr6)
	}
	return d, nil
}

func readAddr(s *cryptobyte.String, into *netip.AddrPort) bool {
	var raw cryptobyte.String
	var port uint16
	if !s.ReadUint8LengthPrefixed(&raw) || !s.ReadUint16(&port) {
		return false
	}
	addr, ok := netip.AddrFromSlice(raw)
	*into = netip.AddrPortFrom(addr, port)
	return ok && !addr.Is4In6() || len(raw) == 0
}

func dialable(addr netip.AddrPort) bool {
	return addr.Port() != 0 && (addr.Addr().IsGlobalUnicast() || addr.Addr().IsLoopback())
}
