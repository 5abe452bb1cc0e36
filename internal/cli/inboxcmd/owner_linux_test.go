package inboxcmd

import (
	"os"
	"os/user"
	"strconv"
	"testing"

	"lanternpost/internal/testkit"
)

func TestRootsCommandsTakeTheHomeOfTheInboxsUser(t *testing.T) {
	other, given := testkit.Must(user.Lookup("daemon")), t.TempDir()
	for uid, want := range map[int]string{testkit.Must(strconv.Atoi(other.Uid)): other.HomeDir, os.Geteuid(): given} {
		t.Setenv("HOME", given)
		if err := useHomeOf(uint32(uid)); err != nil || os.Getenv("HOME") != want {
			t.Errorf("user %d has the home %s, not %s: %v", uid, os.Getenv("HOME"), want, err)
		}
	}
}
