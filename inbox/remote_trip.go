package inbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"lanternpost/internal/message"
)

const (
	// mostRefusals bounds the machines that a call is made at in vain, since each may first wait for a leader.
	mostRefusals = 3
	// maxRoutesBytes leaves room for three long addresses of every machine.
	maxRoutesBytes = 256 << 10
)

// errUnreached marks a failure before which nothing of a call has gone.
var errUnreached = errors.New("unreached")

func unreached(err error) error { return fmt.Errorf("%w%.0w", err, errUnreached) }

// findAmong lets a Remote use several places, and those that their machines offer.
func (r *Remote) findAmong(first []origin, offered func(routes) []origin) {
	r.finder = &finder{ask: r.askRoutes, offered: offered}
	r.finder.add(first)
	r.finder.grown = false
}

func (r *Remote) routesRequest(ctx context.Context, at origin) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.base+"/v1/machines", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	return requestAt(request, at), nil
}

func (r *Remote) askRoutes(ctx context.Context, at origin) (answer routes, _ error) {
	request, err := r.routesRequest(ctx, at)
	if err != nil {
		return answer, err
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxRoutesBytes))
	if err != nil || response.StatusCode == http.StatusServiceUnavailable {
		return answer, cmp.Or(err, errHung)
	}
	return parseRoutes(text), nil
}

// parseRoutes returns none for any other answer, such as a refusal of the token.
func parseRoutes(text []byte) (answer routes) {
	if json.Unmarshal(text, &answer) != nil || answer.Shards <= 0 ||
		slices.ContainsFunc(slices.Concat(answer.Peers, answer.APIs, answer.Reporters), func(place string) bool {
			return message.CheckHostPort(place) != nil || strings.ContainsAny(place, ",@ ")
		}) {
		return routes{}
	}
	return answer
}

// targetKey is the key under which a call's context holds its shard, where its path does not show that.
type targetKey struct{}

func withTarget(ctx context.Context, shard int) context.Context {
	return context.WithValue(ctx, targetKey{}, shard)
}

func (r *Remote) shards() (count int) {
	if r.finder != nil {
		count, _ = r.finder.known()
	}
	return count
}

// subjectOf returns the first two steps of a call's path, such as "streams" and a stream's ID.
func subjectOf(request *http.Request) (kind, name string) {
	steps := strings.Split(strings.TrimPrefix(request.URL.Path, "/v1/")+"/", "/")
	return steps[0], steps[1]
}

func targetOf(request *http.Request, shards int) int {
	var stream StreamID
	kind, name := subjectOf(request)
	if shard, given := request.Context().Value(targetKey{}).(int); given || shards == 0 {
		return shard
	} else if kind == "streams" && stream.UnmarshalText([]byte(name)) == nil {
		return ShardOf(stream, shards)
	} else if ref, err := ParseRef(name); kind == "messages" && err == nil {
		return ref.Place().Shard(shards) + 1
	}
	return anyShard
}

// roundTrip makes a call at the best machine for it, and after a failure at the next if that is safe. If all fail, it returns the first answer.
func (r *Remote) roundTrip(transport *http.Transport, request *http.Request) (refusal *http.Response, failures error) {
	f := r.finder
	if f == nil {
		return r.timedTrip(transport, request, func() bool { return false })
	}
	done := f.use()
	f.awaitSettled(request.Context())
	shards, places := f.known()
	shard, refusals, again, doubted := targetOf(request, shards), 0, true, false
	var tried []*entrance
	for at := f.choose(shard, nil); at != nil && again; {
		response, err := r.timedTrip(transport, requestAt(request, at.origin), func() bool { return f.isDeserted(at) })
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			if doubted && response.StatusCode == http.StatusNotFound && deletesByName(request) {
				response.StatusCode = http.StatusNoContent // the earlier try may have deleted it
			}
			response.Body = placedAnswer{response.Body, request.Context(), f, at, done}
			return response, nil
		} else if request.Context().Err() != nil && err != nil {
			done()
			return nil, err
		}
		f.leave(at)
		tried, failures = append(tried, at), errors.Join(failures, err)
		again, doubted = mayRepeat(request, response, err), doubted || !errors.Is(err, errUnreached)
		if told, asked := request.Context().Value(doubtKey{}).(*bool); asked && doubted {
			*told = true
		}
		next := f.choose(shard, tried)
		if err == nil {
			refusal, refusals = cmp.Or(refusal, inMemory(response)), refusals+1
			again = again && refusals < mostRefusals && next != nil && f.mayDoBetter(next, at, shard)
		}
		at = next
	}
	if done(); refusal != nil {
		return refusal, nil
	} else if !again && carriesFile(request) && !errors.Is(failures, errBadRequest) {
		return nil, message.BrokenOff{Cause: failures, Places: places}
	}
	return nil, failures
}

// placedAnswer leaves the place that it comes from if it breaks off.
type placedAnswer struct {
	io.ReadCloser
	call   context.Context
	finder *finder
	from   *entrance
	done   func()
}

func (a placedAnswer) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	if err == nil || err == io.EOF || a.call.Err() != nil {
		return n, err
	}
	a.finder.leave(a.from)
	_, places := a.finder.known()
	return n, message.BrokenOff{Cause: err, Places: places}
}

func (a placedAnswer) Close() error {
	defer a.done()
	return a.ReadCloser.Close()
}

func carriesFile(request *http.Request) bool {
	return request.Body != nil && request.Body != http.NoBody && request.GetBody == nil
}

func requestAt(request *http.Request, at origin) *http.Request {
	request = request.Clone(request.Context())
	if request.URL.Scheme, request.URL.Host, request.Host = at.scheme, at.host, ""; request.GetBody != nil {
		request.Body, _ = request.GetBody() // it is in memory
	}
	return request
}

// mayRepeat reports whether a call that has failed had not begun, or can do nothing twice.
func mayRepeat(request *http.Request, response *http.Response, err error) bool {
	if carriesFile(request) {
		return errors.Is(err, errUnreached)
	}
	tokenUnchecked := err == nil && response.Header.Get("WWW-Authenticate") != ""
	return errors.Is(err, errUnreached) || tokenUnchecked || isRepeatable(request)
}

// isRepeatable holds for the calls that say what they may touch, by a ref, a key or an as_of.
func isRepeatable(request *http.Request) bool {
	kind, _ := subjectOf(request)
	return request.Method != http.MethodPost || slices.Contains([]string{"streams", "replies", "consumers"}, kind)
}

func deletesByName(request *http.Request) bool {
	kind, _ := subjectOf(request)
	return request.Method == http.MethodDelete && (kind == "messages" || kind == "tokens")
}

// inMemory frees the connection of an answer that has only an error.
func inMemory(refusal *http.Response) *http.Response {
	defer refusal.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(refusal.Body, smallHeader)) // its status says enough
	refusal.Body = io.NopCloser(bytes.NewReader(text))
	return refusal
}
