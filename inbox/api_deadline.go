package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lanternpost/inbox/internal/store"
)

// A proxy can deliver a call after its caller has given up, and ahead of the close. So a caller that knows when it will give up says so.
// It goes by a clock of the process that it calls, since two machines' clocks need not agree.

const (
	// clockHeader has one reading, and deadlineHeader up to mostClocks with commas, since one address may lead to several processes.
	clockHeader, deadlineHeader = "Lanternpost-Clock", "Lanternpost-Deadline"
	mostClocks                  = 16
	// noClock is a deadline that every process refuses.
	noClock = "none:0"
)

var errLate = errors.New("the call's deadline has passed, or is not by this process's clock, so nothing was done. If you still wait, repeat it by the header " + clockHeader)

// reading is a moment by a named clock. Its text is NAME:MILLISECONDS.
type reading struct {
	clock string
	at    time.Duration
}

func (r reading) String() string { return fmt.Sprint(r.clock, ":", r.at.Milliseconds()) }

func parseReading(text string) (_ reading, sound bool) {
	clock, number, _ := strings.Cut(strings.TrimSpace(text), ":")
	milliseconds, err := strconv.ParseUint(number, 10, 42)
	return reading{clock, time.Duration(milliseconds) * time.Millisecond}, err == nil && len(clock) <= 32
}

// apiClock only counts, and starts anywhere, so that it does not show when its process began.
type apiClock struct {
	name  string
	began time.Time
	start time.Duration
}

func newAPIClock() *apiClock {
	return &apiClock{strconv.FormatUint(rand.Uint64(), 36), time.Now(), rand.N(10 * 365 * 24 * time.Hour)}
}

func (c *apiClock) now() reading { return reading{c.name, c.start + time.Since(c.began)} }

// guard refuses the calls that come too late.
func (c *apiClock) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := c.heed(r.Context(), r)
		if err == nil {
			next.ServeHTTP(w, r.WithContext(ctx))
			return
		}
		call := newRequest(w, r)
		if r.Header.Get("Expect") == "" { // or a reset could take the answer, without which every repeat fails too
			_, _ = io.CopyN(io.Discard, timelyBody{call}, maxBatchBytes)
		}
		call.respond(nil, err)
	})
}

// heed returns a context whose calls change nothing once the request's deadline has passed, if it has one.
func (c *apiClock) heed(ctx context.Context, r *http.Request) (context.Context, error) {
	text := r.Header.Get(deadlineHeader)
	if text == "" {
		return ctx, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		due, sound := parseReading(item)
		if hasPassed := func() bool { return c.now().at >= due.at }; !sound {
			return ctx, fmt.Errorf("%w: a deadline is a list of CLOCK:MILLISECONDS, with commas", errBadRequest)
		} else if due.clock == c.name && !hasPassed() {
			return store.WithCaller(ctx, hasPassed), nil
		}
	}
	return ctx, errLate
}
