package directory

import (
	"errors"
	"os"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func stored(name string) *consensus.Document {
	return testkit.Must(consensus.Decode(testkit.Must(os.ReadFile("testdata/" + name))))
}

func offerInTurn(docs ...*consensus.Document) (*Tracker, error) {
	tracker := newTracker(TrackerConfig{Clock: func() time.Time { return docs[len(docs)-1].Start.Add(time.Second) }})
	var err error
	for _, doc := range docs {
		err = errors.Join(err, tracker.Offer(Signed{consensus.SignedHeader{Header: doc.Header()}, doc}))
	}
	return tracker, err
}

// Authorities of each release signed two documents in a row, between which a relay left.
func TestTheLastStepOfAnEarlierReleaseIsTaken(t *testing.T) {
	for _, names := range [][2]string{{"first-release-epoch-3", "first-release-epoch-4"}, {"second-release-before", "second-release-after"}} {
		parent, child := stored(names[0]), stored(names[1])
		if len(child.Relays) >= len(parent.Relays) {
			t.Fatalf("no relay left in %s", names[1])
		}
		child = testkit.Must(consensus.ApplyDiff(parent, consensus.Diff(parent, child)))
		if tracker, err := offerInTurn(parent, child); err != nil || tracker.Current().Hash() != stored(names[1]).Hash() {
			t.Errorf("%s: epoch %d is in force: %v", names[1], tracker.Current().Epoch, err)
		}
	}
}

func TestAnEarlierReleasesRulesAreNoWayAroundTheGrowthLimit(t *testing.T) {
	parent, grown := stored("first-release-epoch-3"), stored("first-release-epoch-4")
	for i := range grown.Relays {
		grown.Relays[i].EndWeight *= 2
	}
	if _, err := offerInTurn(parent, grown); !errors.Is(err, consensus.ErrGrowth) {
		t.Errorf("doubled weights gave %v", err)
	}
	current := &consensus.Document{Epoch: 3, Start: parent.Start, Length: parent.Length, Relays: parent.Relays, TierShares: parent.TierShares}
	older := stored("first-release-epoch-4")
	older.Parent = current.Hash()
	if _, err := offerInTurn(current, older); !errors.Is(err, consensus.ErrBrokenChain) {
		t.Errorf("going back to an old version gave %v", err)
	}
}
