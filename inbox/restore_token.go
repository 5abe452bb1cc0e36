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

// tokenToServe adds the ending in a held folder that an earlier release has made from a backup.
func (in *Inbox) tokenToServe(ctx context.Context, c Config) (string, error) {
	token, err := c.ensureToken()
	if err != nil || strings.Contains(token, restoredTokenMark) || !exists(c.Dir, presumedFile) {
		return token, err
	} else if hold, _ := in.store.Held(ctx); hold == nil { // a store that does not answer takes no reply either
		return token, nil
	}
	c.Logger.Warn("this folder came from a backup and may be a spare, so " + tokenFile + " gets a further ending, which callers need during a hold")
	token = strings.TrimSpace(string(restoredToken([]byte(token))))
	return token, c.keepLine(tokenFile, token)
}

// isEarlierToken reports whether own was made from the given token.
func isEarlierToken(given, own string) bool {
	end := len(given) + len(restoredTokenMark)
	return end <= len(own) && sameToken(given+restoredTokenMark, own[:end])
}
