package directory

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

func sampleDescriptor() (Descriptor, *keys.Identity) {
	identity := keys.FromSeed([32]byte{1})
	d := Descriptor{
		ID: identity.ID(), OnionKey: [32]byte{2}, Bandwidth: 20e6, WillExit: true, Revision: 3,
		Addr: netip.MustParseAddrPort("[2001:db8::2]:9001"), Addr6: netip.MustParseAddrPort("[2001:db8::1]:9001"),
	}
	d.JoinFamily(keys.FromSeed([32]byte{4}))
	return d, identity
}

func TestDescriptorIsProvedInEveryByte(t *testing.T) {
	d, identity := sampleDescriptor()
	signed := d.Sign(identity)
	if got, err := OpenDescriptor(signed); err != nil || got != d || len(signed) > MaxDescriptorBytes {
		t.Fatalf("%d bytes gave %+v, %v", len(signed), got, err)
	}
	for i := range signed {
		changed := bytes.Clone(signed)
		changed[i] ^= 1
		if _, err := OpenDescriptor(changed); err == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
	intruder := keys.Generate()
	d.ID = intruder.ID()
	if _, err := OpenDescriptor(d.Sign(intruder)); err == nil {
		t.Error("another relay's family proof was accepted")
	}
}

func TestLiarsCannotMoveTheClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faulty := rapid.IntRange(0, 3).Draw(t, "faulty")
		truth := time.Duration(rapid.Int64Range(-int64(day), int64(day)).Draw(t, "truth"))
		honest := rapid.IntRange(0, 2*faulty+1).Draw(t, "honest")
		var readings []reading
		for range honest {
			readings = append(readings, reading{truth - time.Second/10, truth + time.Second/10})
		}
		for _, lie := range rapid.SliceOfN(rapid.Int64(), 0, faulty).Draw(t, "lies") {
			readings = append(readings, reading{time.Duration(lie), time.Duration(lie)})
		}
		by := correction(readings, faulty, time.Second)
		if by < min(0, truth) || by > max(0, truth) || honest > faulty && (truth-by).Abs() > 2*time.Second {
			t.Fatalf("moved by %v, where the truth is %v", by, truth)
		}
	})
}

func FuzzDescriptor(f *testing.F) {
	d, identity := sampleDescriptor()
	f.Add(d.Sign(identity))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := ParseDescriptor(data); err == nil {
			if again, err := ParseDescriptor(d.Sign(identity)); err != nil || again.Addr != d.Addr || again.Family != d.Family {
				t.Fatalf("%+v came back as %+v, %v", d, again, err)
			}
		}
	})
}

func FuzzUpdate(f *testing.F) {
	w := &world{}
	for i := range 4 {
		w.servers = append(w.servers, &server{identity: keys.FromSeed([32]byte{byte(i)})})
		w.authorities = append(w.authorities, consensus.Authority{ID: w.servers[i].identity.ID()})
	}
	now := time.UnixMilli(1e12)
	genuine := w.sign(document(nil, now), 4)
	f.Add(bytes.Join(encodeUpdate(now, [][]byte{genuine.Encode()}), nil))
	f.Add(genuine.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeSigned(data)
		tracker := newTracker(TrackerConfig{Authorities: w.authorities, Clock: func() time.Time { return now }})
		_ = lastHeader(bytes.NewReader(data))
		if u, err := decodeUpdate(data); err == nil {
			var saved [][]byte
			for _, known := range u.items {
				saved = append(saved, known.encode())
			}
			last := lastHeader(bytes.NewReader(bytes.Join(encodeUpdate(now, saved), nil)))
			if n := len(u.items); n > 0 && !bytes.Equal(last, u.items[n-1].header) {
				t.Fatal("the two readers disagree on the last header")
			}
			_ = tracker.apply(u.items, fetched)
		}
		if doc := tracker.Current(); doc != nil && doc.Hash() != genuine.Document.Hash() {
			t.Fatal("took a document that nobody signed")
		}
	})
}
