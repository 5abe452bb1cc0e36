package invitation

import (
	"encoding/base64"
	"regexp"
	"strings"
	"testing"
)

func TestOneWholeInvitationIsEnoughInAnyMail(t *testing.T) {
	text, fingerprint := encoded(sample)
	const advice = "Copy all from BEGIN LANTERNPOST INVITATION on.\n"
	inBase64 := regexp.MustCompile(`.{1,76}`).ReplaceAllString(base64.StdEncoding.EncodeToString([]byte("Grüße\n"+text)), "$0\r\n")
	for name, mailed := range map[string]string{
		"advice before":        advice + text,
		"advice after":         text + advice,
		"a copy cut short":     text + "> " + text[:200],
		"quoted with initials": "AB> " + strings.ReplaceAll(text, "\n", "\n > AB> "),
		"in base64":            "Content-Transfer-Encoding: base64\r\n\r\n" + inBase64 + "--boundary--",
	} {
		if _, got, err := Parse(mailed); got != fingerprint {
			t.Errorf("%s: %v", name, err)
		}
	}
}
