package console

import (
	"strings"
	"testing"
)

func TestALineThatATerminalMayHaveCutIsRefused(t *testing.T) {
	if checkTyped([]byte(strings.Repeat("a short line\n", 1000))) != nil || checkTyped([]byte("one\n"+strings.Repeat("x", 4095)+"\ntwo")) == nil {
		t.Error("only a line that fills the terminal's buffer is to be refused")
	}
}

func TestATextInUTF16IsShownAsText(t *testing.T) {
	for _, text := range []string{"\xff\xfet\x00\xe9\x00", "\xfe\xff\x00t\x00\xe9"} {
		if shown := Quote([]byte(text)); shown != Quote([]byte("té")) {
			t.Errorf("%q is shown as %q", text, shown)
		}
	}
	if shown := Quote([]byte("\xff\xfet")); !strings.Contains(shown, `\xff\xfet`) {
		t.Errorf("other bytes are shown as %q", shown)
	}
}
