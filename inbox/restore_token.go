package inbox

import (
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

// isEarlierToken reports whether own was made from the given token.
func isEarlierToken(given, own string) bool {
	end := len(given) + len(restoredTokenMark)
	return end <= len(own) && sameToken(given+restoredTokenMark, own[:end])
}
