package inbox

import (
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/internal/message"
)

// clockDrift allows for a clock that loses a thousandth on this machine's.
const clockDrift = 1000

// sighting says that a process's clock had come to a reading by some moment here.
type sighting struct {
	reading
	by time.Time
}

// least returns what that clock will have come to at a later moment, if not further.
func (s sighting) least(at time.Time) reading {
	passed := min(at.Sub(s.by), math.MaxInt64/4)
	return reading{s.clock, max(0, s.at+passed-passed.Abs()/clockDrift)}
}

// clocks has the sightings at each place that has answered, oldest first. An earlier release has none.
type clocks struct {
	mu     sync.Mutex
	places map[string][]sighting
}

// note keeps the earlier sighting of a clock if that is the closer one, unless the clock has stood still since.
func (c *clocks) note(place string, sent time.Time, answer *http.Response) {
	now := time.Now()
	read, sound := parseReading(answer.Header.Get(clockHeader))
	c.mu.Lock()
	defer c.mu.Unlock()
	known, latest := c.places[place], sighting{read, now}
	if !sound && answer.StatusCode >= http.StatusInternalServerError { // a proxy may have answered
		return
	} else if i := slices.IndexFunc(known, func(s sighting) bool { return s.clock == read.clock }); i >= 0 {
		if known[i].least(now).at > read.at && known[i].least(sent).at <= read.at+time.Millisecond {
			latest = known[i]
		}
		known = slices.Delete(known, i, i+1)
	}
	if sound {
		known = append(known[max(0, len(known)+1-mostClocks):], latest)
	}
	c.places[place] = known
}

// tell returns a deadlineHeader for a place, and whether that has ever answered.
func (c *clocks) tell(place string, due time.Time) (_ string, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, answered := c.places[place]
	var items []string
	for _, s := range known {
		items = append(items, s.least(due).String())
	}
	return cmp.Or(strings.Join(items, ","), noClock), answered
}

// dueOf returns when the caller of a request that may change something gives up, if that is known.
func dueOf(transport *http.Transport, request *http.Request) (due time.Time, known bool) {
	if due, known = request.Context().Deadline(); known { // which may go by the wall clock, while sightings do not
		due = time.Now().Add(time.Until(due))
	}
	// That timeout starts only once the body has gone, which takes no time if it is small.
	if patience := transport.ResponseHeaderTimeout; patience > 0 && request.ContentLength <= message.ChunkSize && !carriesFile(request) && (!known || time.Until(due) > patience) {
		due, known = time.Now().Add(patience), true
	}
	return due, known && request.Method != http.MethodGet
}

// timedTrip is watchedTrip that sends the call's deadline along. It repeats a call that was refused for that, since its caller still waits.
func (r *Remote) timedTrip(transport *http.Transport, request *http.Request, isDeserted func() bool) (*http.Response, error) {
	at := origin{request.URL.Scheme, request.URL.Host}
	trip := func(request *http.Request) (*http.Response, error) {
		sent := time.Now()
		response, err := r.watchedTrip(transport, request, isDeserted)
		if err == nil {
			r.clocks.note(at.host, sent, response)
		}
		return response, err
	}
	if due, known := dueOf(transport, request); !known {
		return trip(request)
	} else if _, answered := r.clocks.tell(at.host, due); !answered {
		if err := r.readClock(request.Context(), at, trip); err != nil {
			return nil, unreached(err)
		}
	}
	for tries := 1; ; tries++ {
		try := requestAt(request, at)
		due, _ := dueOf(transport, try)
		text, _ := r.clocks.tell(at.host, due)
		try.Header.Set(deadlineHeader, text)
		response, err := trip(try)
		if err != nil || response.StatusCode != http.StatusPreconditionFailed || carriesFile(request) || tries > mostClocks {
			return response, err
		}
		inMemory(response)
	}
}

// readClock makes a call that asks no store.
func (r *Remote) readClock(ctx context.Context, at origin, trip func(*http.Request) (*http.Response, error)) error {
	request, err := r.routesRequest(ctx, at)
	if err != nil {
		return err
	}
	response, err := trip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxRoutesBytes))
	return err
}
