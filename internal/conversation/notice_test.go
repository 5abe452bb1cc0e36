package conversation

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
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

func TestASendFromAFolderThatHasMovedIsToldOfADouble(t *testing.T) {
	withCommands(t, func(c commands) {
		c.send("/old/a", "/old/b").Close()
		if other, moved := c.send("/new/c"), c.send("/new/a", "/new/b"); other.MayDouble || !moved.MayDouble || moved.Repeats {
			t.Errorf("another file: %+v, and those that may have moved: %+v", other, moved)
		}
	})
	withCommands(t, func(c commands) {
		c.send("/old/a").Close()
		<-c.reply()
		c.send("/new/c").Close() // which closes the record
		if moved := c.send("/new/a"); !moved.MayDouble {
			t.Errorf("after a reply: %+v", moved)
		}
	})
}
