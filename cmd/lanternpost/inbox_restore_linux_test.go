package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lanternpost/internal/cli/compose"
	"lanternpost/internal/testkit"
)

// typedAtTerminal returns a new terminal, at which a line has been typed.
func typedAtTerminal(t *testing.T, line string) *os.File {
	keyboard := testkit.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { keyboard.Close() })
	testkit.Must(0, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number := testkit.Must(unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN))
	terminal := testkit.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { terminal.Close() })
	testkit.Must(fmt.Fprintln(keyboard, line))
	return terminal
}

func TestARestoreByHandAsksBeforeItTakesTheBackupsSettings(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.makeInbox()
	o.shell("lanternpost inbox backup backup.tar")
	o.stopInbox()
	o.shell("rm -r tips")
	for _, answer := range []string{"", "yes"} {
		restore := o.command("inbox", "restore", "backup.tar")
		restore.Stdin = typedAtTerminal(t, answer)
		said, err := restore.CombinedOutput()
		if agreed := answer == "yes"; !strings.Contains(string(said), "has grown") || (err == nil) != agreed || compose.Exists(filepath.Join(o.dir, "tips")) != agreed {
			t.Fatalf("after %q: %v, %s", answer, err, said)
		}
	}
}
