package check

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

// The formats here are those of internal/directory/FORMAT.md.
const (
	headerSize    = 85
	sharedFields  = 53 // the start of both the header and the document
	signatureSize = 1 + ed25519.SignatureSize
)

type position int

const (
	middle position = iota
	entry
	exit
)

type relay struct {
	side     position
	witness  bool
	capacity uint64
	weight   [3]uint64 // by position, in kbit/s
}

type document struct {
	header, signatures []byte
	epoch              uint64
	parent, hash       [32]byte
	relays             map[[32]byte]relay
}

// reader yields zeros once its input has run out.
type reader struct {
	unread []byte
	short  bool
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.unread)) {
		r.short, r.unread = true, nil
		return make([]byte, min(n, headerSize))
	}
	taken := r.unread[:n]
	r.unread = r.unread[n:]
	return taken
}

func (r *reader) fixed(size uint64) (n uint64) {
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.unread)
	if size <= 0 {
		r.short = true
		return 0
	}
	r.unread = r.unread[size:]
	return n
}

func parseItem(item []byte) (document, error) {
	outer := reader{unread: item}
	signed := outer.take(outer.fixed(2))
	whole := outer.fixed(1) == 0
	body := outer.take(outer.fixed(3))
	if outer.short || !whole || len(signed) < headerSize {
		return document{}, errors.New("not a whole item")
	}
	d := document{header: signed[:headerSize], signatures: signed[headerSize:], relays: map[[32]byte]relay{}}
	d.epoch, d.parent, d.hash = binary.BigEndian.Uint64(d.header[1:]), [32]byte(d.header[21:]), sha256.Sum256(d.header)

	r := reader{unread: body}
	version := r.fixed(1)
	if !bytes.Equal(r.take(sharedFields-1), d.header[1:sharedFields]) || sha256.Sum256(body) != [32]byte(d.header[sharedFields:]) {
		return document{}, errors.New("the header is another document's")
	}
	for destinations := r.number(); destinations > 0 && !r.short; destinations-- {
		r.take(r.number())
	}
	for tiers := r.number(); tiers > 0 && !r.short; tiers-- {
		r.number()
	}
	for relays := r.number(); relays > 0 && !r.short; relays-- {
		id := [32]byte(r.take(64))
		d.relays[id] = parseRelay(&r)
	}
	for version == 2 && len(r.unread) > 0 && !r.short { // prekeys
		r.take(r.number())
	}
	if version == 3 {
		skipTail(&r)
	}
	if r.short || len(r.unread) > 0 || version < 1 || version > 3 {
		return document{}, errors.New("the document does not follow its format")
	}
	return d, nil
}

// skipTail passes over the prekeys, handovers, seed of stand-ins, features and additions.
func skipTail(r *reader) {
	for prekeys := r.number(); prekeys > 0 && !r.short; prekeys-- {
		r.take(r.number())
	}
	r.number() // the handovers that a difference keeps
	for handovers := r.number(); handovers > 0 && !r.short; handovers-- {
		r.take(8)
		for members := r.number(); members > 0 && !r.short; members-- {
			r.take(32 + 8)
			r.take(r.number())
		}
		r.take(r.number() * signatureSize)
	}
	r.take(32)
	r.number()
	r.take(r.number())
}

func parseRelay(r *reader) relay {
	const witnessTag = 2
	role, flags := r.fixed(1), r.fixed(1)
	listed := relay{side: position(min(role%128/16, uint64(exit)))}
	r.take(4 + 2 + 12*(flags&1) + 16*(flags>>1&1) + 2*(flags>>2&1))
	for _, optional := range []uint64{8, 32, 64} { // family, subnet, features
		if flags&optional != 0 {
			r.number()
		}
	}
	if flags&128 != 0 { // additions
		for fields := (reader{unread: r.take(r.number())}); len(fields.unread) > 0; fields.take(fields.number()) {
			if fields.fixed(1) == witnessTag {
				listed.witness = true
			}
		}
	}
	if role&128 != 0 { // the weight before the seed
		r.number()
	}
	listed.capacity = r.number()
	listed.weight[listed.side] = r.number()
	listed.weight[middle] = r.number()
	return listed
}

// signers counts the authorities that have signed.
func (d document) signers(authorities []ed25519.PublicKey) (count int) {
	options := &ed25519.Options{Context: "lanternpost consensus 1"}
	for _, key := range authorities {
		for signature := range slices.Chunk(d.signatures, signatureSize) {
			if signature[0] == key[0] && ed25519.VerifyWithOptions(key, d.header, signature[1:], options) == nil {
				count++
				break
			}
		}
	}
	return count
}
