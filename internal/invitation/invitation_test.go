package invitation

import (
	"crypto/sha256"
	"reflect"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/seal"
)

var (
	key    = keys.Generate().ID().String()
	sample = Invitation{
		Inbox: key + "@tips.example.org:7400", Reporters: seal.Cards{newCard()}, Bridges: []string{"wss://example.org/CaseMatters0123456789abcdef"}, Epoch: 7,
		Authorities: []network.Authority{{Key: key, Address: "192.0.2.1:7000"}}, Entries: []network.Entry{{Key: key, Address: "192.0.2.2:443"}},
	}
)

func newCard() seal.Card { return testkit.Must(seal.NewKey("alice")).Card() }

func encoded(v Invitation) (string, Fingerprint) {
	text, fingerprint, err := v.Encode()
	return testkit.Must(text, err), fingerprint
}

func TestAnInvitationOutlastsMail(t *testing.T) {
	text, fingerprint := encoded(sample)
	for name, mailed := range map[string]string{
		"from Notepad": "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n\r\n"),
		"lower case":   strings.ToLower(text),
		"quoted":       "Dear all,\n> > " + strings.ReplaceAll(text, "\n", "\n> >\u00a0") + "Yours",
		"one line":     strings.NewReplacer("\n", " ", "--", "—").Replace(text),
		"twice":        text + text,
	} {
		if got, its, err := Parse(mailed); err != nil || its != fingerprint || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: %v, %+v", name, err, got)
		}
	}
	other := sample
	other.Epoch++
	otherText, _ := encoded(other)
	for mailed, want := range map[string]string{
		"version = 3": "holds no invitation", text[:200]: "cut short", text[:50] + "A" + text[50:]: "damaged", text + otherText: "several",
		wrapped(`{"version":2}`): "later release", wrapped(`{"version":1}`): "wrongly made", text + strings.Repeat(" ", maxText): "too long",
	} {
		if _, _, err := Parse(mailed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %q", err, want)
		}
	}
}

func TestTheFingerprintCoversEverything(t *testing.T) {
	_, fingerprint := encoded(sample)
	for i, change := range []func(*Invitation){
		func(v *Invitation) { v.Inbox = key + "@tips.example.org:7401" },
		func(v *Invitation) { v.Reporters = seal.Cards{newCard()} },
		func(v *Invitation) { v.Bridges = nil },
		func(v *Invitation) { v.Entries = nil },
		func(v *Invitation) {
			v.Authorities = []network.Authority{{Key: keys.Generate().ID().String(), Address: "192.0.2.1:7000"}}
		},
	} {
		changed := sample
		change(&changed)
		if _, its := encoded(changed); its.Matches(string(fingerprint)) {
			t.Errorf("change %d does not show", i)
		}
	}
	if typed := strings.ToLower(strings.ReplaceAll(string(fingerprint), "-", " ")); !fingerprint.Matches(typed) || fingerprint.Matches(typed[:20]) || fingerprint.Matches("") {
		t.Error("it must be typed in full, in any form")
	}
}

func wrapped(content string) string {
	sum := sha256.Sum256([]byte(content))
	return "BEGIN LANTERNPOST INVITATION" + digits.EncodeToString(append([]byte(content), sum[:checksumSize]...))
}

func FuzzParse(f *testing.F) {
	text, _ := encoded(sample)
	f.Add(text)
	f.Add(string(testkit.Must(unwrap(text))))
	f.Fuzz(func(t *testing.T, input string) {
		for _, text := range []string{input, wrapped(input)} {
			if v, _, err := Parse(text); err == nil {
				again, fingerprint := encoded(v)
				if _, its, err := Parse(again); err != nil || its != fingerprint {
					t.Errorf("written again, it gave %v", err)
				}
			}
		}
	})
}
