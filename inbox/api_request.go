package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"lanternpost/internal/message"
)

// request reads parameters from the path or the query, and remembers a bad one.
type request struct {
	*http.Request
	control *http.ResponseController
	unread  url.Values
	bad     error
	answer  http.ResponseWriter
	pages   *pageLoan
}

func newRequest(w http.ResponseWriter, r *http.Request) *request {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		err = fmt.Errorf("%w: %w", errBadRequest, err)
	} else if r.Method == http.MethodDelete && r.ContentLength != 0 {
		err = fmt.Errorf("%w: DELETE takes no body; put its parameters in the query", errBadRequest)
	}
	return &request{r, http.NewResponseController(w), query, err, w, new(pageLoan)}
}

// value returns a parameter, which can be read once.
func (r *request) value(name string) string {
	if value := r.PathValue(name); value != "" {
		return value
	}
	value := r.unread.Get(name)
	if len(r.unread[name]) == 1 {
		r.unread.Del(name)
	}
	return value
}

func (r *request) required(name string) uint64 {
	number, err := strconv.ParseUint(r.value(name), 10, 63)
	if err != nil {
		r.bad = fmt.Errorf("%w: %s must be a whole number", errBadRequest, name)
	}
	return number
}

func (r *request) number(name string, otherwise uint64) uint64 {
	if !r.unread.Has(name) {
		return otherwise
	}
	return r.required(name)
}

func (r *request) limit() int { return int(min(r.number("limit", 0), MaxPage)) }

// cursor reads a place in the log. A reader may send back the `restored` of an error with it, which the cursor itself shows.
func (r *request) cursor(name string, otherwise Cursor) Cursor {
	r.number("restored", 0)
	return Cursor(r.number(name, uint64(otherwise)))
}

func (r *request) stream(name string) (id StreamID) {
	if text := r.value(name); text != "" {
		if err := id.UnmarshalText([]byte(text)); err != nil {
			r.bad = fmt.Errorf("%w: %w", errBadRequest, err)
		}
	}
	return id
}

// unlessBad makes the call if every parameter was understood. To ignore one could
// widen a deletion, or repeat a reply.
func (r *request) unlessBad(call func(context.Context) (any, error)) (any, error) {
	for name := range r.unread {
		r.bad = fmt.Errorf("%w: the parameter %q is unknown here, or repeated", errBadRequest, name)
	}
	if r.bad != nil {
		return nil, r.bad
	}
	return call(r.Context())
}

// timelyBody is a request's body, which fails if its caller stalls.
type timelyBody struct{ *request }

func (b timelyBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(chunkTimeout))
	n, err := b.Body.Read(p)
	if err == io.EOF {
		_ = b.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

// timelyAnswer sends what is written at once, and fails if the caller takes too long over a piece of it.
type timelyAnswer struct {
	*request
	patience time.Duration
}

func (a timelyAnswer) Write(p []byte) (n int, _ error) {
	for piece := range slices.Chunk(p, message.ChunkSize) {
		_ = a.control.SetWriteDeadline(time.Now().Add(a.patience))
		if _, err := a.answer.Write(piece); err != nil {
			return n, err
		} else if err := a.control.Flush(); err != nil && !errors.Is(err, http.ErrNotSupported) {
			return n, err
		}
		n += len(piece)
	}
	_ = a.control.SetWriteDeadline(time.Time{})
	return n, nil
}
