package library_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// storingApp keeps each reply under its ID, and may be killed in its handler.
type storingApp struct {
	*answered
	stored map[string]string // the text or the file's content, or "" while it has neither
}

// receive is killed at the handler's call with that count, before or after that has stored its reply.
func (app *storingApp) receive(options lanternpost.ReceiveOptions, killAt int, stores bool) {
	var atTheKill []byte
	options.Has = func(id string) (bool, error) { _, has := app.stored[id]; return has, nil }
	err := app.open().Receive(testkit.Context(app.t), options, func(r lanternpost.Received) error {
		if _, has := app.stored[r.ID]; has != r.Seen || r.Doubtful || r.Rejected != nil {
			return fmt.Errorf("it is given %+v, and has it: %t", r, has)
		}
		if killAt--; (killAt != 0 || stores) && app.stored[r.ID] == "" {
			app.stored[r.ID] = wordsOf(r)
		}
		if killAt == 0 {
			atTheKill = testkit.Must(os.ReadFile(app.cfg.Path))
			return errCrash
		}
		return nil
	})
	if errors.Is(err, errCrash) {
		err = os.WriteFile(app.cfg.Path, atTheKill, 0o600)
	}
	if err != nil {
		app.t.Fatal(err)
	}
}

func TestAnAppGetsEachReplyOnceThroughKillsWithdrawalsAndRestores(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) { replyHistory(t, p, rand.New(rand.NewPCG(seed, 65)), 0) })
		})
	}
}

var historySeeds = flag.Uint64("histories", 2, "how many seeds the histories with photos play")

func TestAnAppGetsEachReplyOnceWhileTextsPassPhotos(t *testing.T) {
	for seed := range *historySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) { replyHistory(t, p, rand.New(rand.NewPCG(seed, 67)), photoSize) })
		})
	}
}

func replyHistory(t *testing.T, p *post, random *rand.Rand, fileSize int) {
	app := &storingApp{answer(p), map[string]string{}}
	var posted, held, backedUp []string // held has "" for one that is withdrawn
	restore := app.snapshot()
	post := func(name string) {
		if held = append(held, name); strings.HasPrefix(name, "file") {
			app.postPadded(name, fileSize)
		} else {
			app.postAsBob(name)
		}
	}
	withdrawn := map[string]bool{}
	for step := range 30 {
		switch roll := random.IntN(12); {
		case roll < 4:
			posted = append(posted, fmt.Sprint([]string{"text", "file"}[roll%2], step))
			post(posted[len(posted)-1])
		case roll == 4 && len(held) > 0:
			if i := random.IntN(len(held)); held[i] != "" {
				app.withdraw(i + 1)
				withdrawn[held[i]], held[i] = true, ""
			}
		case roll == 5:
			restore, backedUp = app.snapshot(), slices.Clone(held)
		case roll == 6:
			restore()
			restore, held = app.snapshot(), slices.Clone(backedUp)
			for _, name := range slices.Backward(posted) {
				if !slices.Contains(held, name) && !withdrawn[name] && random.IntN(3) > 0 {
					post(name)
				}
			}
		default:
			options := lanternpost.ReceiveOptions{All: random.IntN(4) == 0, Into: []string{"", app.into.Into}[random.IntN(2)]}
			app.receive(options, random.IntN(4), random.IntN(2) == 0)
		}
	}
	app.receive(app.into, 0, false)
	contents, replies := slices.Collect(maps.Values(app.stored)), testkit.Must(app.Replies(t.Context(), app.id(), 0, 0))
	for _, name := range posted {
		had := len(slices.DeleteFunc(slices.Clone(contents), func(content string) bool { return content != name }))
		if i := slices.Index(held, name); had > 1 || i >= 0 && (had == 0 || !replies[i].Taken) {
			t.Errorf("the app has %s %d times, and the inbox holds %q", name, had, held)
		}
	}
}
