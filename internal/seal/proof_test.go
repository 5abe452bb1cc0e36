package seal

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"filippo.io/age"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestOnlyAnEnvelopesReaderCanProveIt(t *testing.T) {
	source, stream := newSource(1, alice)
	_, other := newSource(2, alice)
	envelope := tipOf(source, "a tip")
	opened, _, err := alice.OpenTip(bytes.NewReader(envelope), stream, false)
	if err != nil {
		t.Fatal(err)
	}
	earlier, streams := around(inside(envelope, alice.identity), alice.identity), []string{opened.StreamProof()}
	old, _, err := alice.OpenTip(bytes.NewReader(earlier), stream, false)
	if !ProvesEnvelope([]string{opened.Proof}, stream, envelope) || !ProvesEnvelope([]string{testkit.Must(old, err).Proof}, stream, earlier) {
		t.Error("a true proof is refused")
	}
	if ProvesEnvelope(streams, stream, envelope) || ProvesEnvelope(streams, stream, earlier) || ProvesEnvelope(streams, other, earlier) || ProvesEnvelope(streams, stream, []byte("unsealed")) ||
		ProvesEnvelope([]string{opened.Proof}, stream, tipOf(source, "a tip")) {
		t.Error("another's proof is taken")
	}
}

// padding is an age.Recipient that only adds some stanzas.
type padding int

func (p padding) Wrap([]byte) ([]*age.Stanza, error) {
	return slices.Repeat([]*age.Stanza{{Type: "padding", Body: make([]byte, 1000)}}, int(p)), nil
}

func TestWhoeverCanOpenAnOddTipCanProveIt(t *testing.T) {
	source, stream := newSource(1, alice)
	sound := tipOf(source, "a tip")
	for name, odd := range map[string]struct {
		digested string
		padding  padding
	}{"another digest": {"other", 0}, "the digest of nothing": {"", 0}, "a long header": {"other", 100}} {
		recipients := []age.Recipient{testkit.Must(parseRecipient(alice.identity.recipient)), digestOf(odd.digested), odd.padding}
		envelope := testkit.Must(io.ReadAll(testkit.Must(age.EncryptReader(bytes.NewReader(inside(sound, alice.identity)), recipients...))))
		opened, _, err := alice.OpenTip(bytes.NewReader(envelope), stream, false)
		proofs, start := []string{testkit.Must(opened, err).StreamProof(), opened.Proof}, envelope[:min(len(envelope), message.ChunkSize)]
		if !ProvesEnvelope(proofs, stream, start) {
			t.Errorf("with %s, its reader cannot prove it", name)
		} else if ProvesEnvelope(proofs, stream, sound) || ProvesEnvelope(nil, stream, start) {
			t.Errorf("with %s, too much is proved", name)
		}
	}
}

func FuzzProvesEnvelope(f *testing.F) {
	source, stream := newSource(1, alice)
	f.Add(tipOf(source, "a tip"))
	f.Fuzz(func(t *testing.T, start []byte) {
		if isHeaderKey(string(bytes.Repeat([]byte("ab"), 32)), start) || ProvesEnvelope(nil, stream, start) {
			t.Error("a guess is taken")
		}
	})
}
