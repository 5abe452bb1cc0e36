package seal

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"pgregory.net/rapid"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestEverySeedGivesOneReplyKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Make[crypt.Secret]().Draw(t, "seed")
		key := NewReplyKey(seed)
		again, err := ParseReplyKey(NewReplyKey(seed).Export())
		if err != nil || again.main.recipient != key.main.recipient || again.classic.recipient != key.classic.recipient || !isHybrid(key.main.recipient) || key.classic.Identity == nil {
			t.Fatalf("the key differs, or %v", err)
		}
	})
}

func TestOldAndNewKeysWorkTogether(t *testing.T) {
	classic := func() string { return testkit.Must(age.GenerateX25519Identity()).String() }
	old := testkit.Must(ParseKey("old " + classic() + " " + strings.Repeat("07", 32)))
	for _, readers := range [][]*Key{{alice, bob}, {old}, {alice, old}} {
		for _, oldSource := range []bool{false, true} {
			source, stream := newSource(1, readers...)
			if oldSource {
				source.ReplyKey = testkit.Must(ParseReplyKey(classic()))
			}
			envelope, allNew := tipOf(source, "hello"), !slices.Contains(readers, old)
			if bytes.Contains(envelope, []byte("-> X25519")) == allNew {
				t.Errorf("a tip for %v has the wrong kind of stanza", source.Reporters.Names())
			}
			for _, reader := range readers {
				opened, address, err := reader.OpenTip(bytes.NewReader(envelope), stream, false)
				testkit.Must(0, err)
				// The sixth release makes these two checks.
				if _, err := age.ParseX25519Recipient(opened.ReplyTo); reader == old && (err != nil || !slices.Contains(opened.To, old.Card().recipient)) {
					t.Error("an earlier program would reject the tip")
				}
				answer := written(func(to io.Writer) error {
					return reader.SealReply(to, address, Label{}, time.Now(), strings.NewReader("thanks"))
				})
				if bytes.Contains(answer, []byte("-> X25519")) == (allNew && !oldSource) {
					t.Errorf("a reply from %v has the wrong kind of stanza", source.Reporters.Names())
				}
				if text := testkit.Must(io.ReadAll(testkit.Must(source.OpenReply(bytes.NewReader(answer), false)))); string(text) != "thanks" {
					t.Errorf("the reply is %q", text)
				}
			}
		}
	}
}

func TestTheFirstChunkOfTheLargestEnvelopeShowsItsProof(t *testing.T) {
	source, stream := newSource(1, slices.Repeat([]*Key{alice}, MaxReporters+2)...)
	envelope := tipOf(source, strings.Repeat("x", message.ChunkSize))
	opened, _, err := alice.OpenTip(bytes.NewReader(envelope), stream, false)
	if start := envelope[:message.ChunkSize]; err != nil || !IsEnvelope(start) || !ProvesEnvelope([]string{opened.Proof}, stream, start) {
		t.Errorf("it does not, or %v", err)
	}
}
