package lanternpost

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// userFileLife outlasts every entry in a file, which is kept for at most 72 days
	// and written when it is drawn. So removing an older file causes no extra draw.
	userFileLife = 90 * 24 * time.Hour
	pruneEvery   = 24 * time.Hour
)

// userFiles is the folder in which a gateway's users keep their entries.
type userFiles struct {
	dir string // empty when they are kept in memory

	mu     sync.Mutex
	pruned time.Time
}

// path names a user's file. Only new users add files, so this is also where old ones go.
func (u *userFiles) path(name string, now time.Time) string {
	if u.dir == "" {
		return ""
	}
	u.prune(now)
	digest := sha256.Sum256([]byte(name))
	return filepath.Join(u.dir, fmt.Sprintf("%x", digest[:16]))
}

// prune leaves whatever it cannot read or remove for the next time.
func (u *userFiles) prune(now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now.Sub(u.pruned) < pruneEvery {
		return
	}
	u.pruned = now
	files, _ := os.ReadDir(u.dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil && now.Sub(info.ModTime()) > userFileLife {
			_ = os.Remove(filepath.Join(u.dir, file.Name()))
		}
	}
}
