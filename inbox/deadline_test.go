package inbox

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACallThatIsDeliveredAfterItsDeadlineChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	var deadline time.Time
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error {
		must(far.Status(ctx))
		deadline = time.Now().Add(50 * time.Millisecond)
		_, err := far.Reply(promisedContext{ctx, deadline}, source.State().ID(), []byte("Come at six."), "six")
		return err
	})
	time.Sleep(time.Until(deadline))
	if deliver(); r.summary(source.State().ID()).Replies > 0 {
		t.Error("the call has saved its reply after its deadline")
	}
}

// promisedContext names a deadline, but ends only with its parent, however slow the machine is.
type promisedContext struct {
	context.Context
	deadline time.Time
}

func (c promisedContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestADeadlineCountsUntilTheCallHasItsTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source, clock := r.source(), newAPIClock()
	check(r.send(source, "tip"))
	request := httptest.NewRequest(http.MethodPost, "/", nil)
	due := reading{clock.name, clock.now().at + time.Hour}
	request.Header.Set(deadlineHeader, "other:1, "+due.String())
	ctx := must(clock.heed(r.ctx, request))
	clock.start += time.Hour
	if _, err := r.Reply(ctx, source.State().ID(), []byte("Come at six."), "six"); err == nil || r.summary(source.State().ID()).Replies > 0 {
		t.Errorf("a call that had waited past its deadline gave %v", err)
	}
}

func TestCallsWithDeadlinesOutlastRestartsAndABalancer(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	var processes atomic.Pointer[[]http.Handler]
	var calls atomic.Int32
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		(*processes.Load())[calls.Add(1)%3].ServeHTTP(w, request)
	}))
	defer balancer.Close()
	remote := NewRemote(balancer.URL, testToken)
	defer remote.Close()
	ctx, id := promisedContext{r.ctx, time.Now().Add(time.Hour)}, source.State().ID()
	for restart := range 2 * mostClocks {
		processes.Store(&[]http.Handler{r.Handler(testToken), r.Handler(testToken), r.Handler(testToken)})
		if key := strings.Repeat("k", restart+1); restart%2 == 0 {
			must(remote.Reply(ctx, id, make([]byte, 1<<20), key))
		} else {
			must(remote.ReplyFile(ctx, id, Attachment{"file", 4}, strings.NewReader("file"), key))
		}
	}
	if saved := r.summary(id).Replies; saved != 2*mostClocks {
		t.Errorf("%d replies are saved", saved)
	}
}

func TestADeadlineIsNeverLateAndASlowAnswerDoesNotMakeItEarly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clock, known := newAPIClock(), clocks{places: map[string][]sighting{}}
		ask := func(wayBack time.Duration) {
			sent, answer := time.Now(), &http.Response{Header: http.Header{clockHeader: {clock.now().String()}}}
			time.Sleep(wayBack)
			known.note("place", sent, answer)
			text, _ := known.tell("place", time.Now().Add(time.Second))
			due, _ := parseReading(text)
			if left := due.at - clock.now().at; left > time.Second || left < 900*time.Millisecond {
				t.Errorf("after an answer that took %v, a second has become %v", wayBack, left)
			}
		}
		ask(10 * time.Millisecond)
		ask(30 * time.Second)
		clock.start -= time.Minute // its machine was suspended
		ask(10 * time.Millisecond)
	})
}

func FuzzReading(f *testing.F) {
	f.Add("clock:12")
	f.Fuzz(func(t *testing.T, text string) {
		if read, sound := parseReading(text); sound {
			if again, _ := parseReading(read.String()); again != read || read.at < 0 {
				t.Errorf("%v has become %v", read, again)
			}
		}
	})
}
