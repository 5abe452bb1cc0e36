package store

import (
	"testing"

	"lanternpost/internal/message"
)

// intactAfter has a source connect to one old store, and returns what another then says of its last saves.
func intactAfter(t *testing.T, s source, met, restored *memory) message.Intact {
	s.marks = ""
	saves := start(t, &memory{rows: met.copy()}, roomy).hello(&s).Saves
	asked := message.SaveSets{Messages: message.SetOf(saves.Message), Files: message.SetOf(saves.File)}
	outcome := start(t, &memory{rows: restored.copy()}, roomy).show(&s, Batch{Recent: &message.Recent{Saves: &asked}})
	if outcome.Refusal != message.ErrLost {
		t.Fatalf("the restore was answered with %v", outcome.Refusal)
	}
	return outcome.Remains.Intact
}

func TestAnOldBackupThatIsUpgradedAgainVouchesOnlyForTheSameMessages(t *testing.T) {
	s := newSource(1)
	with := func(lost uint64, texts ...string) *memory {
		db, own := newMemory(), *s
		p := start(t, db, roomy)
		for i, text := range texts {
			if uint64(i+1) == lost {
				own.saved = chained(own.saved, []byte(text))[0].Position
			} else {
				p.want(text, p.send(&own, []byte(text)).Refusal, 0)
			}
		}
		return asFormat3(db)
	}
	met := with(0, "a", "b", "c")
	for name, restored := range map[string]*memory{"same": met, "older": with(0, "a", "b"), "rival": with(0, "a", "x", "c"), "gap": with(2, "a", "b", "c")} {
		if got := intactAfter(t, *s, met, restored); got != (message.Intact{Messages: name == "same", Files: true}) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAnOldBackupThatIsUpgradedAgainVouchesOnlyForTheSameFiles(t *testing.T) {
	s := newSource(1)
	met, files := oldStoreWithFiles(2, s, 20)
	rival, _ := oldStoreWithFiles(2, s, 20)
	edited := &memory{rows: met.copy()}
	edited.rows[string(in('O').id(s.id).id(files[0]))] = message.Encode(nil, uploadRecordV2{Number: 1, Last: message.Position{Hash: message.Hash{1}}})
	for name, restored := range map[string]*memory{"same": met, "rival": rival, "edited": edited} {
		if got := intactAfter(t, *s, met, restored); got != (message.Intact{Messages: true, Files: name == "same"}) {
			t.Errorf("%s: %+v", name, got)
		}
	}
	if many, _ := oldStoreWithFiles(2, s, remembered); intactAfter(t, *s, many, many).Files {
		t.Error("it has vouched for files that it has forgotten")
	}
}
