package sourcecmd

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func TestADroppedInvitationIsOpenedAndNoCommandIsTakenForOne(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	t.Setenv("LANTERNPOST_CONVERSATION", "")
	for _, name := range []string{"tips.txt", "forget"} {
		testkit.Must(0, os.WriteFile(name, nil, 0o600))
	}
	dropped := filepath.Join(dir, "tips.txt")
	if got := FromDesktop([]string{dropped}); !slices.Equal(got, []string{"open", dropped, "--conversation", filepath.Join(dir, "conversation.toml")}) {
		t.Errorf("it runs %q", got)
	}
	for _, arguments := range [][]string{nil, {"forget"}, {"missing.txt"}, {"send", dropped}} {
		if got := FromDesktop(arguments); got != nil {
			t.Errorf("for %q it runs %q", arguments, got)
		}
	}
}

func TestAStartFromADesktopDoesNotGoAroundTheBridgesInItsFolder(t *testing.T) {
	for _, name := range []string{"bridges.txt", "Bridges.TXT", "bridges.txt.txt", "bridges", "bridge.txt", "bridges (1).txt", "bridges.txt.rtf"} {
		for _, besideProgram := range []bool{false, true} {
			home, mail := t.TempDir(), t.TempDir()
			dropped, list := filepath.Join(mail, "tips.txt"), filepath.Join(mail, name)
			if besideProgram {
				list = filepath.Join(home, name)
			}
			for _, path := range []string{dropped, list} {
				testkit.Must(0, os.WriteFile(path, nil, 0o600))
			}
			for _, named := range []string{"", "others.txt"} {
				t.Setenv("LANTERNPOST_BRIDGE_FILE", named)
				got := fromDesktop(home, []string{dropped})
				if slices.Equal(got[len(got)-2:], []string{"--bridge-file", list}) != (named == "") {
					t.Errorf("with %s and the variable %q it runs %q", list, named, got)
				}
			}
		}
	}
}

func TestAnInvitationBesideTheProgramDoesNotReplaceTheUsersOwn(t *testing.T) {
	home := t.TempDir()
	testkit.Must(0, os.WriteFile(filepath.Join(home, "invitation.txt"), nil, 0o600))
	for _, named := range []string{"", "another.txt"} {
		t.Setenv("LANTERNPOST_INVITATION", named)
		if got := fromDesktop(home, nil); (got != nil) != (named == "") {
			t.Errorf("with the variable %q it runs %q", named, got)
		}
	}
}
