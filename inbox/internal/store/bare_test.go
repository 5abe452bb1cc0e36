package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestAShardIsBareOnlyIfItHasBegunAndHoldsNothingToLose(t *testing.T) {
	t.Parallel()
	if IsBare(newMemory()) {
		t.Error("one that has yet to be filled is bare")
	}
	ctx := t.Context()
	for what, add := range map[string]func(process, *source){
		"a message":  func(p process, s *source) { p.send(s, []byte("a tip")) },
		"a reply":    func(p process, s *source) { testkit.Must(p.reply(s, []byte("thanks"), "")) },
		"a ban":      func(p process, s *source) { testkit.Must(0, p.Ban(ctx, s.id, true)) },
		"a token":    func(p process, _ *source) { testkit.Must(0, p.AddToken(ctx, Token{Name: "ann", Digest: [32]byte{1}})) },
		"a consumer": func(p process, _ *source) { testkit.Must(0, p.Skip(ctx, "desk")) },
	} {
		db, s := newMemory(), newSource(1)
		p := start(t, db, roomy)
		p.send(s, []byte("a trial"))
		if testkit.Must(0, p.DeleteStream(ctx, s.id, false)); !IsBare(db) {
			t.Fatal("one whose only stream has been deleted is not bare")
		}
		if add(p, s); IsBare(db) {
			t.Errorf("one with %s is bare", what)
		}
	}
}
