package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/directory/consensus"
)

const (
	formatVersion = 1
	// An item's kind is 0 for a document, and this for a difference. A reader passes over later kinds.
	differenceKind = 1
	maxUpdateBytes = 2 * consensus.MaxEncodedSize
	maxHold        = 10 * time.Second
)

var errMalformed = errors.New("malformed directory message")

// update is the answer to "what is newer than my epoch?".
type update struct {
	clock time.Time // the sender's; unsigned, so only a reason to ask the authorities
	items []item    // by ascending epoch
	// askedWith is the document that a leap may start from, or nil. Another entry may have handed over a later one meanwhile.
	askedWith *consensus.Document
}

type item struct {
	header       []byte
	isDifference bool
	body         []byte
}

func (i item) encode() []byte { return slices.Concat(i.head(len(i.body)), i.body) }

// head is what comes before a body of this size.
func (i item) head(size int) []byte {
	var b cryptobyte.Builder
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(i.header) })
	b.AddUint8(bit(i.isDifference, differenceKind))
	b.AddUint24(uint32(size))
	return b.BytesOrPanic()
}

func bit(set bool, value uint8) uint8 {
	if set {
		return value
	}
	return 0
}

func encodeUpdate(clock time.Time, items [][]byte) net.Buffers {
	return append(net.Buffers{binary.BigEndian.AppendUint64([]byte{formatVersion}, uint64(clock.UnixMilli()))}, items...)
}

func decodeUpdate(data []byte) (update, error) {
	var (
		u       update
		version uint8
		clock   uint64
	)
	s := cryptobyte.String(data)
	if !s.ReadUint8(&version) || !s.ReadUint64(&clock) {
		return u, errMalformed
	}
	if version != formatVersion {
		return u, fmt.Errorf("%w (an update of version %d)", consensus.ErrVersion, version)
	}
	u.clock = time.UnixMilli(int64(clock))
	for !s.Empty() {
		var header, body cryptobyte.String
		var kind uint8
		if !s.ReadUint16LengthPrefixed(&header) || !s.ReadUint8(&kind) || !s.ReadUint24LengthPrefixed(&body) {
			return u, errMalformed
		}
		if kind <= differenceKind && len(u.items) < keptDifferences {
			u.items = append(u.items, item{header, kind == differenceKind, body})
		}
	}
	return u, nil
}

// lastHeader returns the header of the last item of an update that this program saved, without holding any body.
// It returns nil if the update is damaged.
func lastHeader(update io.Reader) (header []byte) {
	var start struct {
		Version uint8
		Clock   uint64
	}
	if binary.Read(update, binary.BigEndian, &start) != nil || start.Version != formatVersion {
		return nil
	}
	for {
		var headerSize uint16
		var kindAndSize uint32
		if err := binary.Read(update, binary.BigEndian, &headerSize); errors.Is(err, io.EOF) {
			return header
		}
		header = make([]byte, headerSize)
		_, headerErr := io.ReadFull(update, header)
		sizeErr := binary.Read(update, binary.BigEndian, &kindAndSize)
		_, bodyErr := io.CopyN(io.Discard, update, int64(kindAndSize&(1<<24-1)))
		if errors.Join(headerErr, sizeErr, bodyErr) != nil {
			return nil
		}
	}
}

// since returns the items that take a follower from epoch have to the newest.
func (v *view) since(have uint64) [][]byte {
	newest := v.newestEpoch()
	if have >= newest {
		return nil
	}
	if missing := newest - have; have > 0 && missing <= uint64(len(v.differences)) {
		return v.differences[len(v.differences)-int(missing):]
	}
	var items [][]byte
	if have != v.current.epoch() { // which it is if the next number skips
		items = append(items, v.current.whole())
	}
	if v.next != nil {
		items = append(items, v.differences[len(v.differences)-1])
	}
	return items
}

// awaitNewer waits up to hold for something newer than have.
func (t *Tracker) awaitNewer(ctx context.Context, have uint64, hold time.Duration) *view {
	if v := t.view.Load(); v.newestEpoch() <= have && hold > 0 {
		select {
		case <-v.grown:
		case <-time.After(min(hold, maxHold)):
		case <-ctx.Done():
		}
	}
	return t.view.Load()
}

// answer is the update for a client.
func (t *Tracker) answer(ctx context.Context, have uint64, hold time.Duration, takesLeap bool) net.Buffers {
	v := t.awaitNewer(ctx, have, hold).forClients()
	if takesLeap {
		return encodeUpdate(t.Now(), v.leapSince(have))
	}
	return encodeUpdate(t.Now(), v.since(have))
}

// apply keeps the items up to the first bad one.
func (t *Tracker) apply(items []item, from origin) error {
	return t.applyUpdate(update{items: items}, from)
}

func (t *Tracker) applyUpdate(u update, from origin) error {
	for _, next := range u.items {
		header, err := consensus.DecodeSignedHeader(next.header)
		if err != nil {
			return err
		}
		base := t.view.Load().newest()
		if header.Epoch <= base.epoch() {
			continue
		}
		if t.cfg.Mirror != nil && header.Verify(t.Authorities()) == nil {
			t.forgetPrevious()
		}
		signed, difference := Signed{Header: header}, []byte(nil)
		switch {
		case !next.isDifference:
			signed.Document, err = consensus.Decode(next.body)
		case base == nil:
			err = consensus.ErrWrongBase
		default:
			signed.Document, err = consensus.ApplyDiff(base.Document, next.body)
			if difference = next.body; errors.Is(err, consensus.ErrWrongBase) && u.askedWith != nil {
				signed.Document, err = consensus.ApplyDiff(u.askedWith, next.body)
				difference = nil
			}
		}
		if err == nil {
			err = signed.Document.Verify(header, t.signers(base))
		}
		if err == nil {
			err = t.add(signed, difference, from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Encode returns the form in which authorities serve past epochs.
func (s Signed) Encode() []byte { return item{s.Header.Encode(), false, s.Document.Encode()}.encode() }

// DecodeSigned reads what Encode wrote. The result is genuine if its Header verifies.
func DecodeSigned(data []byte) (Signed, error) {
	var header, body cryptobyte.String
	s := cryptobyte.String(data)
	if !s.ReadUint16LengthPrefixed(&header) || !s.Skip(1) || !s.ReadUint24LengthPrefixed(&body) || !s.Empty() {
		return Signed{}, errMalformed
	}
	signed, headerErr := consensus.DecodeSignedHeader(header)
	doc, docErr := consensus.Decode(body)
	if err := errors.Join(headerErr, docErr); err != nil {
		return Signed{}, err
	}
	if doc.Hash() != signed.Hash() {
		return Signed{}, consensus.ErrUnsigned
	}
	return Signed{signed, doc}, nil
}
