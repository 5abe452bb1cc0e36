package sourcecmd

import (
	"strings"
	"testing"

	"lanternpost/internal/conversation"
)

func TestALossIsPutInWords(t *testing.T) {
	for want, gone := range map[string]conversation.Gone{
		"":                            {},
		"Send again file 4.":          {Runs: []conversation.Run{{4, 4}}},
		"Send again files 2, 4 to 6.": {Runs: []conversation.Run{{2, 2}, {4, 6}}},
		"Send again the last 3 files saved (files 4 to 6).":                                                      {Runs: []conversation.Run{{4, 6}}, Latest: true},
		"It cannot be checked whether the inbox has files 1 to 3. Ask the newsroom, or send again what matters.": {Unsure: 3},
	} {
		if got := strings.TrimSpace(toSendAgain(gone, "file")); got != want {
			t.Errorf("%q, want %q", got, want)
		}
	}
}
