package lanternpost

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
)

const (
	pruneEvery = 24 * time.Hour

	// saltSuffix makes the name of the folder's salt from the folder's own.
	saltSuffix = ".salt"
	saltSize   = 32
	// A file's name once was a digest of this size, and now is a longer MAC of that digest.
	digestSize, nameSize = 16, 20
)

// userFiles is the folder in which a gateway's users keep their entries. Names are
// salted, so that no list made elsewhere or beforehand shows whose they are.
type userFiles struct {
	dir string // empty when they are kept in memory

	mu   sync.Mutex
	salt []byte
}

// path names a user's file.
func (u *userFiles) path(name string) (string, error) {
	if u.dir == "" {
		return "", nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.salt == nil {
		if err := config.UpdateSecret(u.dir+saltSuffix, u.open); err != nil {
			u.salt = nil
			return "", err
		}
		u.saltOldNames()
	}
	digest := sha256.Sum256([]byte(name))
	return u.salted(digest[:digestSize]), nil
}

// open takes the saved salt, or returns a new one to save.
func (u *userFiles) open(saved []byte) (unsaved []byte, _ error) {
	if config.Erased(saved) {
		u.salt = make([]byte, saltSize)
		rand.Read(u.salt)
		return u.salt, nil
	}
	if len(saved) != saltSize {
		return nil, fmt.Errorf("%s is damaged: restore it, or remove it and every user draws a new entry", u.dir+saltSuffix)
	}
	u.salt = saved
	return nil, nil
}

func (u *userFiles) salted(digest []byte) string {
	mac := hmac.New(sha256.New, u.salt)
	mac.Write(digest)
	return filepath.Join(u.dir, hex.EncodeToString(mac.Sum(nil)[:nameSize]))
}

// saltOldNames renames the files that are named by a bare digest. Another process
// may get to one first.
func (u *userFiles) saltOldNames() {
	files, _ := os.ReadDir(u.dir)
	for _, file := range files {
		if digest, err := hex.DecodeString(file.Name()); err == nil && len(digest) == digestSize && isUserFile(filepath.Join(u.dir, file.Name())) {
			_ = os.Rename(filepath.Join(u.dir, file.Name()), u.salted(digest))
		}
	}
}

// keepPruned removes expired files once a day, until ctx ends. It goes by the consensus's
// signed time, since a wrong clock must not cost every user their entry.
func (u *userFiles) keepPruned(ctx context.Context, tracker *directory.Tracker) {
	var prunedAt time.Time
	for u.dir != "" {
		changed := tracker.Changed()
		if doc := tracker.Current(); doc != nil && doc.Start.Sub(prunedAt) >= pruneEvery {
			prunedAt = doc.Start
			u.prune(ctx, doc.Start)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// prune leaves whatever it cannot read or remove for the next time.
func (u *userFiles) prune(ctx context.Context, now time.Time) {
	files, _ := os.ReadDir(u.dir)
	for _, file := range files {
		// A hidden file goes only with its user's, and under that one's lock, since it may be a write in progress.
		if match := userFileName.FindStringSubmatch(file.Name()); match != nil && ctx.Err() == nil {
			path := filepath.Join(u.dir, match[1])
			if expired := func() bool { return isUserFile(path) && client.Expired(path, now) }; expired() {
				_, _ = config.EraseIf(path, expired)
			}
		}
	}
}

// userFileName also matches the hidden files that serve a user's.
var userFileName = regexp.MustCompile(`^\.?([0-9a-f]{32,40})(\.|$)`)

// isUserFile tells a user's file from one that the app keeps under such a name. What a crash has left of one counts too.
func isUserFile(path string) bool {
	content, err := config.ReadFile(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && (config.Erased(content) || client.IsState(content))
}

// eraseUserFiles removes the folder too, unless it holds something else.
func eraseUserFiles(dir string) (err error) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if match := userFileName.FindStringSubmatch(file.Name()); match != nil {
			path := filepath.Join(dir, match[1])
			if _, unread := config.ReadFile(path); errors.Is(unread, fs.ErrPermission) {
				err = errors.Join(err, unread)
			} else if isUserFile(path) {
				err = errors.Join(err, config.Erase(path))
			}
		}
	}
	if files != nil {
		_ = os.Remove(dir)
	}
	return err
}
