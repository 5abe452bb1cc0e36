package page

import (
	"strings"
	"testing"
)

// Each stop, and each try of the file, used to send the first text again, which took a number.
func TestAFileThatIsHeldUpMakesNoNumbersSkip(t *testing.T) {
	t.Parallel()
	n := begun(t, alice)
	n.call(200, "POST /api/letters", textLetter("first"))
	n.call(200, "POST /api/letters", textLetter("second"))
	n.call(202, "POST /api/letters?wait=false", formOf(`{"key":"0123456789abcdefgh","text":"third","files":["large"]}`, strings.Repeat("x", 20<<20)))
	n.await("its text is saved", func(v view) bool { return len(v.Entries) == 3 && v.Entries[2].Message != 0 })
	for range 3 {
		n.call(404, "DELETE /api/letters/000000000000000000000000", "") // which interrupts the sending, as any stop does
	}
	n.awaitStatuses(statusSaved, statusSaved, statusSaved)
	if got := n.call(200, "POST /api/letters", textLetter("fourth")).Message; got != 4 {
		t.Errorf("the fourth text has the number %d", got)
	}
}
