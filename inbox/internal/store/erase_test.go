package store

import "testing"

func TestNoBodyIsTooLargeToDeleteInAReplicasCommits(t *testing.T) {
	tx := &txn{snapshot: new(snapshot), written: map[string]int{}}
	if all := tx.erase(content{Size: 70 << 30}); all || len(tx.writes) > 1<<19 {
		t.Errorf("one transaction deletes %d pieces", len(tx.writes))
	}
}
