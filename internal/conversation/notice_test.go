package conversation

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
)

func TestOnlyASendThatDiesInFinishLeavesANotice(t *testing.T) {
	for _, dies := range []bool{false, true} {
		withCommands(t, func(c commands) {
			first := c.send("a")
			testkit.Must(0, first.End())
			testkit.Must(0, first.note().Blank())
			first.Close()
			if !dies {
				time.AfterFunc(finishTime/2, func() { testkit.Must(0, first.note().Remove()) })
			}
			<-c.reply()
			if next := c.send("b"); next.MayDouble != dies {
				t.Errorf("it died: %v, and the next is %+v", dies, next)
			}
		})
	}
}

func TestAnUploadThatFailedIsToldOnlyToASendOfThatFile(t *testing.T) {
	withCommands(t, func(c commands) {
		c.send("refused").Close()
		<-c.reply()
		if other, same := c.send("other"), c.send("refused"); other.MayDouble || !same.MayDouble {
			t.Errorf("another file: %+v, and the same: %+v", other, same)
		}
	})
}

func TestOnlyASendThatMayRepeatAClosedOneIsTold(t *testing.T) {
	withCommands(t, func(c commands) {
		send := func(text string, paths ...string) *Sending {
			return testkit.Must(testkit.Must(Open(c.path, nil)).Begin(c.Context(), []byte(text), paths))
		}
		first := send("the tip", "minutes")
		testkit.Must(0, first.SendText(func(Attempt) error { return nil }))
		testkit.Must(first.BeginFiles("minutes"))
		testkit.Must(0, first.file.Update(func(c *Conversation) { first.FileSaved(c, "minutes") }))
		first.Close()
		<-c.reply()
		told := func(s *Sending) bool { s.Close(); return s.MayDouble }
		if !told(send("the tip")) || !told(c.send("minutes")) {
			t.Error("a repeat is not told")
		}
		// One in 256 shares a hint by chance, so the odds of failing are below one in 10^12.
		others := 0
		for i := range 40 {
			if told(send(strconv.Itoa(i))) {
				others++
			}
		}
		if others > 8 {
			t.Errorf("%d of 40 other texts are told that they may arrive twice", others)
		}
		if kept := string(testkit.Must(os.ReadFile(c.path))); strings.Contains(kept, first.textName[:12]) {
			t.Errorf("the file confirms a guess at the text:\n%s", kept)
		}
	})
}
