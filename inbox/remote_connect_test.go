package inbox

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store"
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

func TestConnectGivesNoTokenToAPortThatNoInboxOfItsFolderCanHave(t *testing.T) {
	c, _ := pretendedConfig(t)
	synctest.Test(t, func(t *testing.T) {
		p := pretendFor(t, must(Connect(c)))
		p.learn(t)
		if p.inflict(defaultAPI, ""); len(p.conns[defaultAPI]) > 0 {
			t.Error("it has called the API's port")
		}
	})
}

func TestConnectLeavesTheMachinesOfAReplacedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := finder{offered: func(routes) []origin { return nil }}
		all := []int{1, 2, 3}
		told := map[string]routes{
			"old:1": {Shards: 3, Leads: all, Reaches: all, Machine: 1, Removed: []int{2}, Syncs: 5000},
			"new:1": {Shards: 3, Reaches: all, Machine: 2, Syncs: 5000 + store.EraSyncs},
		}
		f.ask = func(_ context.Context, at origin) (routes, error) { return told[at.host], nil }
		f.add(originsOf("https", []string{"old:1", "new:1"}))
		for _, place := range f.places {
			f.askOnce(t.Context(), place)
		}
		first := f.choose(1, nil)
		if f.leave(first); first.host != "new:1" || f.choose(1, nil) != first || f.choose(1, []*entrance{first}) != nil {
			t.Errorf("it calls %s first, or falls back on the replaced store", first.host)
		}
	})
}
