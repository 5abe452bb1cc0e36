package seal

import (
	"bytes"
	"testing"
)

func TestOnlyAnEarlierReleasesEnvelopeTakesItsStreamsProof(t *testing.T) {
	source, stream := newSource(1, alice)
	_, other := newSource(2, alice)
	envelope := tipOf(source, "a tip")
	opened, _, err := alice.OpenTip(bytes.NewReader(envelope), stream, false)
	if err != nil {
		t.Fatal(err)
	}
	earlier, streams := around(inside(envelope, alice.identity), alice.identity), []string{opened.StreamProof()}
	if !ProvesEnvelope([]string{opened.Proof}, stream, envelope) || !ProvesEnvelope(streams, stream, earlier) {
		t.Error("a true proof is refused")
	}
	if ProvesEnvelope(streams, stream, envelope) || ProvesEnvelope(streams, other, earlier) || ProvesEnvelope(streams, stream, []byte("unsealed")) ||
		ProvesEnvelope([]string{opened.Proof}, stream, tipOf(source, "a tip")) {
		t.Error("another's proof is taken")
	}
}
