package conversation

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

// commands has each call stand for a process of its own.
type commands struct {
	*testing.T
	path string
}

func withCommands(t *testing.T, test func(commands)) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		testkit.Must(Create(path, newState(), nil))
		test(commands{t, path})
	})
}

func (c commands) send(paths ...string) *Sending {
	sending, _ := beginFiles(c.T, testkit.Must(Open(c.path, nil)), paths...)
	return sending
}

func (commands) finish(s *Sending) { testkit.Must(0, errors.Join(s.End(), s.Finish())) }

// reply returns a channel that is given the time at which the reply may be shown.
func (c commands) reply() <-chan time.Time {
	shown := make(chan time.Time, 1)
	go func() {
		testkit.Must(0, testkit.Must(Open(c.path, nil)).BeforeReply(c.Context(), ReplyWait))
		shown <- time.Now()
	}()
	synctest.Wait()
	return shown
}

func TestAReplyWaitsForASendThatIsRunAgainAtOnce(t *testing.T) {
	withCommands(t, func(c commands) {
		start, first := time.Now(), c.send("a")
		shown, began := c.reply(), make(chan time.Time, 1)
		go func() {
			c.send("new")
			began <- time.Now()
		}()
		time.Sleep(ReplyWait / 4)
		first.Close()
		time.Sleep(ReplyWait / 4)
		second := c.send("a")
		if !second.Repeats || second.MayDouble || len(shown) > 0 || len(began) > 0 {
			t.Errorf("the second run is %+v, with %d replies shown and %d new sends begun", second, len(shown), len(began))
		}
		c.finish(second)
		if at := <-shown; at.Sub(start) >= ReplyWait || (<-began).Before(at) {
			t.Errorf("the reply came after %v, or after the new send", at.Sub(start))
		}
	})
}

func TestAReplyWaitsOnlyOnceForASendThatGoesOn(t *testing.T) {
	withCommands(t, func(c commands) {
		start, long := time.Now(), c.send("a")
		<-c.reply()
		if waited := (<-c.reply()).Sub(start); waited < ReplyWait || waited > ReplyWait+replyPoll {
			t.Errorf("two replies waited for %v", waited)
		}
		long.Close()
		if again := c.send("a"); again.Repeats || !again.MayDouble {
			t.Errorf("after a reply: %+v", again)
		}
	})
}

func TestASuspendedReplyHoldsNoSendForGood(t *testing.T) {
	withCommands(t, func(c commands) {
		defer testkit.Must(testkit.Must(Open(c.path, nil)).TakeTurn(c.Context(), replyJob))()
		start := time.Now()
		if c.send("a"); time.Since(start) > 2*ReplyWait {
			t.Errorf("it waited for %v", time.Since(start))
		}
	})
}

func TestEveryRunThatMayDoubleIsTold(t *testing.T) {
	for name, meanwhile := range map[string]func(commands){
		"a reply, and other sends": func(c commands) {
			<-c.reply()
			c.finish(c.send("other"))
			time.Sleep(1000 * time.Hour)
			c.finish(c.send("another"))
		},
		"nothing, but the command is another": func(commands) {},
	} {
		t.Run(name, func(t *testing.T) {
			withCommands(t, func(c commands) {
				first := c.send("a", "b")
				testkit.Must(0, first.file.Update(func(c *Conversation) { first.FileSaved(c, "a", 1) }))
				first.Close()
				meanwhile(c)
				for run := range 2 {
					again := c.send("a")
					if again.Close(); !again.MayDouble {
						t.Errorf("run %d is not told", run+1)
					}
				}
			})
		})
	}
}
