package inbox

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// logLines takes what a slog.Handler writes, which is a line at a time.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// expect takes the lines so far. There must be one with all the words, or none if there are no words.
func (l logLines) expect(t *testing.T, words ...string) {
	t.Helper()
	var text string
	for len(l) > 0 {
		text += <-l
	}
	right := strings.Count(text, "\n") == min(1, len(words))
	for _, word := range words {
		right = right && strings.Contains(text, word)
	}
	if !right {
		t.Errorf("the log has %q, want %q", text, words)
	}
}

func pretendedConfig(t *testing.T) (Config, logLines) {
	dir, log := t.TempDir(), make(logLines, 1000)
	must(Init(dir, InitOptions{Peers: pretendedPlaces}))
	c := must(LoadConfig(filepath.Join(dir, ConfigFile)))
	c.Logger = slog.New(slog.NewTextHandler(log, nil))
	return c, log
}

func TestConnectLogsAMachineOnceEachTimeThatItCannotBeReached(t *testing.T) {
	c, log := pretendedConfig(t)
	synctest.Test(t, func(t *testing.T) {
		p := pretendFor(t, must(Connect(c)))
		work := func() {
			for range 3 * longestAsk / askEvery {
				must(p.Status(t.Context()))
				time.Sleep(askEvery)
			}
			synctest.Wait() // so that no question is under way when a fault begins
		}
		p.inflict(defaultAPI, "killed") // the service has a machine to itself, which is no fault
		for _, outage := range []struct{ fault, cause string }{{"killed", "refused"}, {"hung", "deadline exceeded"}} {
			p.inflict("m2:1", "")
			work()
			log.expect(t)
			p.inflict("m2:1", outage.fault)
			work()
			log.expect(t, "level=WARN", "machine=m2:1", outage.cause)
		}
	})
}

func TestConnectLogsThatItHasNoWayToTheOtherMachines(t *testing.T) {
	c, log := pretendedConfig(t)
	check(os.Remove(filepath.Join(c.Dir, peersKeyFile)))
	check(must(Connect(c)).Close())
	log.expect(t, "level=WARN", "m1:1 m2:1 m3:1", peersKeyFile)
}
