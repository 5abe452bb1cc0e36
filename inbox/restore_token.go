package inbox

import (
	"context"
	"crypto/rand"
	"strings"
)

// A lone inbox that is restored into a new folder may be a spare, which the real inbox's callers must not take for theirs.
// So its token is the backup's with an ending of its own. The real inbox refuses that, and the backup's token alone works
// only while the store is not held, as a spare always is. To replace the file revokes both.

const restoredTokenMark = ".restored-"

func restoredToken(backups []byte) []byte {
	return []byte(strings.TrimSpace(strings.TrimPrefix(string(backups), "\ufeff")) + restoredTokenMark + rand.Text()[:minToken] + "\n")
}

// endToken adds the ending to a token that was there before, in a folder whose lone settings came from a backup.
func (c Config) endToken() error {
	token, unread := c.token() // a start reports that, or makes a new one
	if unread != nil || strings.Contains(token, restoredTokenMark) || c.isReplicated() || !exists(c.Dir, presumedFile) {
		return nil
	}
	c.Logger.Warn("this folder came from a backup and may be a spare, so " + tokenFile + " gets a further ending, which callers need during a hold")
	return c.keepLine(tokenFile, strings.TrimSpace(string(restoredToken([]byte(token)))))
}

// tokenToServe is for a spare that is only upgraded, and not restored again.
func (in *Inbox) tokenToServe(ctx context.Context, c Config) (string, error) {
	if exists(c.Dir, presumedFile) {
		if hold, _ := in.store.Held(ctx); hold != nil { // a store that does not answer takes no reply either
			if err := c.endToken(); err != nil {
				return "", err
			}
		}
	}
	return c.ensureToken()
}

// isEarlierToken reports whether own was made from the given token.
func isEarlierToken(given, own string) bool {
	end := len(given) + len(restoredTokenMark)
	return end <= len(own) && sameToken(given+restoredTokenMark, own[:end])
}
