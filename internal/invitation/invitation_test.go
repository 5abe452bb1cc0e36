package invitation

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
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
		"from Notepad":           "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n\r\n"),
		"lower case":             strings.ToLower(text),
		"quoted":                 "Dear all,\n> > " + strings.ReplaceAll(text, "\n", "\n> >\u00a0") + "Yours",
		"one line":               strings.NewReplacer("\n", " ", "--", "—").Replace(text),
		"in Latin-1":             "Gr\xfc\xdfe\n\xa0" + text,
		"in UTF-16":              "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
		"as a web page":          "<p>" + strings.NewReplacer("\n", "<br class=\"x\">\n", " ", "&nbsp;").Replace(text) + "</p>",
		"as rich text":           `{\rtf1\ansi\fs24 ` + strings.ReplaceAll(text, "\n", "\\'a0\\par\n") + "}",
		"as a saved mail":        "From: Desk <desk@example.org>\n\n" + strings.ReplaceAll(text, "\n", "=20=\r\n=0A"),
		"as a mail in two parts": text + strings.ReplaceAll(text, "\n", "<=\r\nbr>&nb=\nsp;"),
		"as a UTF-16 page":       strings.Join(strings.Split(strings.ReplaceAll(text, "\n", "<br>"), ""), "\x00"),
		"with long styles":       strings.ReplaceAll(text, "\n", `<p style="`+strings.Repeat("color: red; ", 100)+`">`),
		"between angles":         "Write to <desk\n" + text + "> Yes",
		"twice":                  text + text,
	} {
		path := filepath.Join(t.TempDir(), "invitation")
		testkit.Must(0, os.WriteFile(path, []byte(mailed), 0o600))
		if got, its, err := Read(path); err != nil || its != fingerprint || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: %v, %+v", name, err, got)
		}
	}
	other := sample
	other.Epoch++
	otherText, _ := encoded(other)
	for mailed, want := range map[string]string{
		"version = 3": "holds no invitation", text[:200]: "cut short", text[:50] + "A" + text[50:]: "damaged", text + otherText: "several",
		wrapped(`{"version":3}`): "later release", wrapped(`{"version":1}`): "wrongly made", text + strings.Repeat(" ", maxText): "too long",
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

func TestASlipInTypingAFingerprintIsNotCalledAForgery(t *testing.T) {
	const printed = Fingerprint("BOISE-ABCDE")
	for typed, want := range map[string]string{"801se a8cde": "<nil>", "BOISE": "that one has 5", "BOISE-ABCDF": "forged"} {
		if err := printed.Check(typed); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gave %v, want %q", typed, err, want)
		}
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

func TestOnlyWhatAnEarlierProgramCanUseHasItsVersion(t *testing.T) {
	unsealed, signed := sample, sample
	unsealed.Reporters = nil
	signed.Stamp = testkit.Must(seal.NewNewsroomKey().Sign(sample.Reporters, seal.Stamp{}, time.Now(), time.Hour)).Stamp
	content := func(v Invitation) string { text, _ := encoded(v); return string(testkit.Must(unwrap(text))) }
	if !strings.HasPrefix(content(unsealed), `{"version":1`) || !strings.HasPrefix(content(sample), `{"version":2`) {
		t.Error("an earlier program would not be told to upgrade just when it must")
	}
	if _, _, err := Parse(wrapped(strings.Replace(content(signed), `"version":2`, `"version":1`, 1))); err == nil {
		t.Error("a newsroom key is taken that an earlier program's check would pass over")
	}
}
