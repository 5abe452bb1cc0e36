package seal

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"filippo.io/age"
	"pgregory.net/rapid"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

var alice, bob = testkit.Must(NewKey("Alice")), testkit.Must(NewKey("bob"))

func newSource(secret byte, reporters ...*Key) (*Source, message.StreamID) {
	s := &Source{Secret: message.Secret{secret}, ReplyKey: NewReplyKey(crypt.Secret{secret})}
	for _, key := range reporters {
		s.Reporters = append(s.Reporters, key.Card())
	}
	return s, message.IDOfKey(s.Secret.SigningKey().ID())
}

func written(write func(io.Writer) error) []byte {
	var envelope bytes.Buffer
	testkit.Must(0, write(&envelope))
	return envelope.Bytes()
}

func tipOf(s *Source, text string) []byte {
	return written(func(to io.Writer) error { return s.Seal(to, Label{Tag: "tag"}, strings.NewReader(text)) })
}

func readTip(key *Key, envelope io.Reader, stream message.StreamID) (string, error) {
	opened, _, err := key.OpenTip(envelope, stream, false)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(opened)
	return string(text), err
}

func inside(envelope []byte, key identity) []byte {
	return testkit.Must(io.ReadAll(testkit.Must(age.Decrypt(bytes.NewReader(envelope), key))))
}

func around(plain []byte, key identity) []byte {
	return testkit.Must(io.ReadAll(testkit.Must(age.EncryptReader(bytes.NewReader(plain), testkit.Must(parseRecipient(key.recipient))))))
}

func TestATipOpensWholeOrNotAtAll(t *testing.T) {
	source, stream := newSource(1, alice, bob)
	rapid.Check(t, func(t *rapid.T) {
		size := max(0, rapid.IntRange(0, 3).Draw(t, "chunks")<<16-rapid.IntRange(-100, 2800).Draw(t, "less"))
		text := strings.Repeat("0123456", size/7+1)[:size]
		envelope := tipOf(source, text)
		if got, err := readTip(alice, iotest.HalfReader(bytes.NewReader(envelope)), stream); got != text || err != nil {
			t.Fatalf("%d of %d bytes, and %v", len(got), size, err)
		}
		spoil := func(whole []byte) []byte {
			at := rapid.IntRange(0, len(whole)-1).Draw(t, "at")
			if rapid.Bool().Draw(t, "cut") {
				return whole[:at]
			}
			return slices.Concat(whole[:at], []byte{whole[at] ^ 1}, whole[at+1:])
		}
		// Bob can open the tip, and seal what he has made of it for Alice.
		for _, spoilt := range [][]byte{spoil(envelope), around(spoil(inside(envelope, bob.identity)), alice.identity)} {
			if _, err := readTip(alice, bytes.NewReader(spoilt), stream); !errors.Is(err, ErrRejected) {
				t.Fatalf("a spoilt tip gave %v", err)
			}
		}
		broken := io.MultiReader(bytes.NewReader(envelope[:rapid.IntRange(0, len(envelope)-1).Draw(t, "read")]), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := readTip(alice, broken, stream); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("a broken connection gave %v", err)
		}
	})
}

func TestAnEnvelopesSizeGivesItsContents(t *testing.T) {
	source, stream := newSource(1, alice, bob)
	check := func(size int) *Opened {
		envelope := tipOf(source, strings.Repeat("x", size))
		opened, _, err := bob.OpenTip(iotest.HalfReader(bytes.NewReader(envelope)), stream, false)
		if got := testkit.Must(opened, err).SizeWithin(int64(len(envelope))); got != int64(size) {
			t.Errorf("%d bytes count as %d", size, got)
		}
		return opened
	}
	full := ageChunk - int(check(0).headSize) - ed25519.SignatureSize
	for _, size := range []int{3, full - 1, full, full + 1, full + 3*ageChunk, full + 3*ageChunk + 1} {
		check(size)
	}
}

func TestNobodyElseCanNameAStreamsReplyKey(t *testing.T) {
	source, stream := newSource(1, bob)
	operator, _ := newSource(2, alice)
	claim := head{Stream: stream, To: []string{alice.Card().recipient}, ReplyTo: operator.ReplyKey.main.recipient}
	for name, envelope := range map[string][]byte{
		"moved from another stream": tipOf(operator, "hello"),
		"claiming the stream": written(func(to io.Writer) error {
			return write(to, tip, operator.Secret.SigningKey(), claim, strings.NewReader("hello"))
		}),
		"passed on by its reader": around(inside(tipOf(source, "hello"), bob.identity), alice.identity),
	} {
		if _, address, err := alice.OpenTip(bytes.NewReader(envelope), stream, false); !errors.Is(err, ErrForged) || address != (ReturnAddress{}) {
			t.Errorf("a tip %s gave %v", name, err)
		}
	}
}

func TestASourceOpensOnlyItsReportersRepliesToIt(t *testing.T) {
	source, stream := newSource(1, alice)
	_, elsewhere := newSource(2, alice)
	replyOf := func(key *Key, stream message.StreamID, label Label) []byte {
		return written(func(to io.Writer) error {
			return key.SealReply(to, ReturnAddress{stream, source.ReplyKey.main.recipient}, label, time.Unix(1e9, 0), strings.NewReader("thanks"))
		})
	}
	if got, err := source.OpenReply(bytes.NewReader(replyOf(alice, stream, Label{})), false); err != nil || got.Reporter != "alice" || got.Time.Unix() != 1e9 {
		t.Fatalf("%+v, %v", got, err)
	}
	for name, envelope := range map[string][]byte{
		"unsealed":           []byte("thanks"),
		"unsigned":           around([]byte("thanks"), source.ReplyKey.main),
		"a stranger's":       replyOf(bob, stream, Label{}),
		"for another stream": replyOf(alice, elsewhere, Label{}),
		"a file":             replyOf(alice, stream, Label{IsFile: true}),
		"its own tip":        around(inside(tipOf(source, "hello"), alice.identity), source.ReplyKey.main),
	} {
		if _, err := source.OpenReply(bytes.NewReader(envelope), false); !errors.Is(err, ErrRejected) {
			t.Errorf("a text that is %s gave %v", name, err)
		}
	}
}

func TestTheLargestTextFitsInAMessage(t *testing.T) {
	source, _ := newSource(1, slices.Repeat([]*Key{alice}, MaxReporters)...)
	if size := len(tipOf(source, strings.Repeat("x", MaxText))); size > message.MaxSize-100 {
		t.Errorf("it has %d bytes", size)
	}
}

func TestKeysOutlastAnEditorAndNeverPrint(t *testing.T) {
	edited := strings.NewReplacer("\n", " \r\n\r\n", ":", ":\r\n")
	key, card := testkit.Must(ParseKey(edited.Replace(strings.ToLower(alice.Export())))), testkit.Must(ParseCard(edited.Replace(strings.ToUpper(alice.Card().String()))))
	if key.Card() != alice.Card() || card != alice.Card() {
		t.Error("they have changed")
	}
	if _, err := ParseCard(alice.Export()); err == nil || strings.Contains(fmt.Sprintf("%+v %v", alice, err), "AGE-SECRET") {
		t.Errorf("a key in a card's place gave %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	source, stream := newSource(1, alice)
	f.Add(inside(tipOf(source, "hello"), alice.identity))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if text, err := readTip(alice, bytes.NewReader(around(plain, alice.identity)), stream); !errors.Is(err, ErrRejected) && (err != nil || text != "hello") {
			t.Errorf("%q, %v", text, err)
		}
	})
}

func FuzzKeys(f *testing.F) {
	f.Add(alice.Export())
	f.Add(alice.Card().String())
	f.Fuzz(func(t *testing.T, text string) {
		if card, err := ParseCard(text); err == nil && testkit.Must(ParseCard(card.String())) != card {
			t.Error("the card has changed")
		}
		if key, err := ParseKey(text); err == nil && testkit.Must(ParseKey(key.Export())).Card() != key.Card() {
			t.Error("the key has changed")
		}
	})
}

func TestAnAlteredTipIsNeverCalledOnlySomeoneElses(t *testing.T) {
	key := testkit.Must(NewKey("ann"))
	source, stream := newSource(1, key)
	tip := tipOf(source, "hello")
	for at := range tip[:200] { // the header, in which age cannot tell the two apart
		altered := bytes.Clone(tip)
		altered[at] ^= 1
		if _, err := readTip(key, bytes.NewReader(altered), stream); err == nil || errors.Is(err, ErrForOthers) && !strings.Contains(err.Error(), "altered") {
			t.Fatalf("byte %d: %v", at, err)
		}
	}
}

func TestACardForWhichNothingCanBeSealedIsRefused(t *testing.T) {
	const zero = "age1qqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqq5cu47z"
	if _, err := ParseCard("bob:" + zero + ":" + testkit.Must(NewKey("bob")).Card().signer.String()); err == nil {
		t.Error("it was accepted")
	}
}
