package store

import (
	"sync"
	"time"

	"lanternpost/internal/base/kv"
)

// A backup takes a page between two commits, and a busy commit writes more than a page holds. So a shard
// that writes over half as fast as its backup reads waits for that between commits, and the backup ends.
const (
	// That takes at most yieldFactor times as long as the commit did, so a slow backup cannot stop the shard.
	yieldFactor = 2
	// One that has not asked for a page for yieldPatience is not waited for.
	yieldPatience = time.Second
	yieldStep     = time.Millisecond
)

// backupShare is what a lane owes to its backup.
type backupShare struct {
	mu     sync.Mutex
	owed   int
	paidAt time.Time
}

func (b *backupShare) owe(written int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owed = min(b.owed+2*written, backupBacklog)
}

func (b *backupShare) pay(page BackupPage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, row := range page.Writes {
		b.owed -= backlogOf(row)
	}
	if b.paidAt = time.Now(); b.owed < 0 || page.Last {
		b.owed = 0
	}
}

func (b *backupShare) isDue() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.owed > kv.ScanBytes/2 && time.Since(b.paidAt) < yieldPatience
}

// yield follows a commit, which has given back the lane's turn.
func (b *backupShare) yield(took time.Duration) {
	for left := yieldFactor * took; left > 0 && b.isDue(); left -= yieldStep {
		time.Sleep(yieldStep)
	}
}
