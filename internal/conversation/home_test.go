//go:build unix

package conversation

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func freshState() message.State {
	return message.NewState(testkit.Must(message.ParseAddress(strings.Repeat("ab", 32)+"@127.0.0.1:7400")), time.Now())
}

func TestAVolumeThatIsOutGetsNothingInItsPlace(t *testing.T) {
	for _, within := range []string{".", "tips"} {
		dir := t.TempDir()
		volume, out, link := filepath.Join(dir, "volume"), filepath.Join(t.TempDir(), "out"), filepath.Join(dir, "conversation.toml")
		testkit.Must(0, errors.Join(os.MkdirAll(filepath.Join(volume, within), 0o700), os.Symlink(filepath.Join(volume, within, "c.toml"), link)))
		f := testkit.Must(Create(link, freshState(), nil))
		testkit.Must(0, errors.Join(os.Rename(volume, out), os.Mkdir(volume, 0o700))) // the mount point stays

		_, openErr := Open(link, nil)
		_, createErr := Create(link, freshState(), nil)
		updateErr, forgetErr := f.Update(func(c *Conversation) { c.tries++ }), f.EraseOwn(f.path)
		_, eraseErr := Erase(link)
		for i, err := range []error{f.Reload(), openErr, createErr, updateErr, forgetErr, eraseErr} {
			if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "not there") {
				t.Errorf("call %d in %q gave %v", i, within, err)
			}
		}
		if err := errors.Join(os.Remove(volume), os.Rename(out, volume)); err != nil {
			t.Fatal(err)
		} else if existed, err := Erase(link); !existed || err != nil || len(testkit.Must(os.ReadDir(dir))) != 1 {
			t.Errorf("erasing gave %v, and left %v", err, testkit.Must(os.ReadDir(dir)))
		}
	}
}

func TestALinkServesAgainAfterAConversationThatWasNeverUsed(t *testing.T) {
	link := filepath.Join(t.TempDir(), "conversation.toml")
	testkit.Must(0, os.Symlink(filepath.Join(t.TempDir(), "c.toml"), link))
	testkit.Must(testkit.Must(Create(link, freshState(), nil)).Another().EraseIfUnused())
	if _, err := Create(link, freshState(), nil); err != nil {
		t.Error(err)
	}
}
