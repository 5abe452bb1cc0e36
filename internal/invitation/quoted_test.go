package invitation

import (
	"slices"
	"strings"
	"testing"
)

func TestADamagedInvitationDoesNotGiveWayToAQuotedOne(t *testing.T) {
	next := sample
	next.Epoch++
	old, _ := encoded(sample)
	text, _ := encoded(next)
	lines := slices.Collect(strings.Lines(text))
	for i := range lines {
		damaged := strings.Join(slices.Delete(slices.Clone(lines), i, i+1), "")
		for _, mail := range []string{damaged + "On Monday we wrote:\n" + old, old + "Use this one:\n" + damaged + "Yours"} {
			if _, _, err := Parse(mail); err == nil || !strings.Contains(err.Error(), "several") {
				t.Errorf("without line %d: %v", i, err)
			}
		}
	}
	if _, _, err := Parse("Copy from BEGIN LANTERNPOST INVITATION to END LANTERNPOST INVITATION.\n" + text); err != nil {
		t.Error(err)
	}
}
