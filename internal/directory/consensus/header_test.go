package consensus

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
)

// signers returns n authorities, and the signatures of the first signing of them.
func signers(h Header, n, signing int) (authorities []Authority, signatures map[keys.ID][]byte) {
	signatures = map[keys.ID][]byte{}
	for i := range n {
		identity := keys.FromSeed([32]byte{byte(i)})
		authorities = append(authorities, Authority{ID: identity.ID()})
		if i < signing {
			signatures[identity.ID()] = h.Sign(identity)
		}
	}
	return authorities, signatures
}

func TestAQuorumMustSign(t *testing.T) {
	h := document(nil).Header()
	for n := 1; n <= MaxAuthorities; n++ {
		if 2*Quorum(n)-n <= Faulty(n) {
			t.Errorf("two quorums of %d authorities may share only liars", n)
		}
		for signing := Quorum(n) - 1; signing <= n; signing++ {
			authorities, signatures := signers(h, n, signing)
			signed, err := Assemble(h, authorities, signatures)
			if signing < Quorum(n) {
				if !errors.Is(err, ErrUnsigned) {
					t.Errorf("%d of %d gave %v", signing, n, err)
				}
				continue
			}
			slices.Reverse(authorities)
			decoded, err := DecodeSignedHeader(signed.Encode())
			if err != nil || decoded.Header != h || decoded.Verify(authorities) != nil || len(signed.Encode()) > 560 {
				t.Errorf("%d of %d did not verify in 560 bytes: %v", signing, n, err)
			}
		}
	}
}

func TestForgedHeadersFail(t *testing.T) {
	h := document(nil).Header()
	authorities, signatures := signers(h, 4, 3)
	signed, _ := Assemble(h, authorities, signatures)
	for i := range signed.Encode() {
		changed := signed.Encode()
		changed[i] ^= 1
		if s, err := DecodeSignedHeader(changed); err == nil && s.Verify(authorities) == nil {
			t.Fatalf("byte %d is not covered", i)
		}
	}
	repeated := SignedHeader{h, bytes.Repeat(signed.signatures[:signatureSize], 3)}
	if repeated.Verify(authorities) == nil || signed.Verify(nil) == nil {
		t.Error("one signer counted three times, or none were needed")
	}
}

func TestAListWithOneReplacedAuthorityStillVerifies(t *testing.T) {
	h := document(nil).Header()
	authorities, signatures := signers(h, 4, 4)
	signed, _ := Assemble(h, authorities, signatures)
	authorities[0].ID = keys.ID{9}
	if err := signed.Verify(authorities); err != nil {
		t.Error(err)
	}
	authorities[1].ID = keys.ID{8}
	if signed.Verify(authorities) == nil {
		t.Error("two known signers of four were enough")
	}
}

func FuzzDecodeSignedHeader(f *testing.F) {
	h := document(nil).Header()
	authorities, signatures := signers(h, 4, 3)
	signed, _ := Assemble(h, authorities, signatures)
	f.Add(signed.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := DecodeSignedHeader(data); err == nil && s.Verify(authorities) == nil && s.Header != h {
			t.Fatal("a header that nobody signed verifies")
		}
	})
}
