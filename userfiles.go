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
		err := config.UpdateSecret(u.dir+saltSuffix, u.open)
		if err == nil {
			err = u.saltOldNames()
		}
		if err != nil {
			u.salt = nil
			return "", err
		}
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
func (u *userFiles) saltOldNames() error {
	files, err := readFolder(u.dir)
	for _, file := range files {
		digest, notHex := hex.DecodeString(file.Name())
		if notHex != nil || len(digest) != digestSize {
			continue
		}
		path := filepath.Join(u.dir, file.Name())
		own, failed := isUserFile(path)
		if own {
			failed = unlessMissing(os.Rename(path, u.salted(digest)))
		}
		err = errors.Join(err, failed)
	}
	return err
}

// readFolder lists nothing if there is no such folder, as when the app keeps a file of that name.
func readFolder(dir string) ([]os.DirEntry, error) {
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, unlessMissing(err)
	}
	return os.ReadDir(dir)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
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
			expired := func() bool {
				own, _ := isUserFile(path) // tomorrow tries again
				return own && client.Expired(path, now)
			}
			if expired() {
				_, _ = config.EraseIf(context.Background(), path, expired)
			}
		}
	}
}

// userFileName also matches the hidden files that serve a user's.
var userFileName = regexp.MustCompile(`^\.?([0-9a-f]{32,40})(\.|$)`)

// isUserFile tells a user's file from one that the app keeps under such a name. What a crash has left of one counts too.
func isUserFile(path string) (bool, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return false, nil
	}
	content, err := config.ReadFile(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && (config.Erased(content) || client.IsState(content)), unlessMissing(err)
}

// eraseUserFiles removes the folder too, unless it holds something else.
func eraseUserFiles(dir string) error {
	files, err := readFolder(dir)
	for _, file := range files {
		if match := userFileName.FindStringSubmatch(file.Name()); match != nil {
			path := filepath.Join(dir, match[1])
			own, failed := isUserFile(path)
			if own {
				failed = config.Erase(path)
			}
			err = errors.Join(err, failed)
		}
	}
	if files != nil {
		_ = os.Remove(dir)
	}
	return err
}
