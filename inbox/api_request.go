package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// request reads parameters from the path or the query, and remembers a bad one.
type request struct {
	*http.Request
	control  *http.ResponseController
	unread   url.Values
	bad      error
	lacks    error // a precondition, which counts only in a request that is otherwise sound
	answer   http.ResponseWriter
	pages    *pageLoan
	horizons *store.Horizons
}

func newRequest(w http.ResponseWriter, r *http.Request) *request {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		err = fmt.Errorf("%w: %w", errBadRequest, err)
	} else if r.Method == http.MethodDelete && r.ContentLength != 0 {
		err = fmt.Errorf("%w: DELETE takes no body; put its parameters in the query", errBadRequest)
	}
	call := &request{r, http.NewResponseController(w), query, err, nil, w, new(pageLoan), new(store.Horizons)}
	call.takeHorizon()
	call.takeHold()
	return call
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

// refuse remembers the first thing that is wrong.
func (r *request) refuse(err error) { r.bad = cmp.Or(r.bad, err) }

// lack remembers a missing precondition.
func (r *request) lack(err error) { r.lacks = errors.Join(r.lacks, err) }

// whole reads a whole number, and complains of anything else.
func (r *request) whole(text, complaint string) uint64 {
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		r.refuse(fmt.Errorf("%w: %s", errBadRequest, complaint))
	}
	return number
}

// number returns 0 for a parameter that is left out.
func (r *request) number(name string) uint64 {
	if !r.unread.Has(name) {
		return 0
	}
	return r.whole(r.value(name), name+" must be a whole number")
}

// serial is the caller's own count, so unlike the store's numbers it may have 64 bits.
func (r *request) serial() uint64 {
	if !r.unread.Has("serial") {
		return 0
	}
	serial, err := strconv.ParseUint(r.value("serial"), 10, 64)
	if err != nil {
		r.refuse(fmt.Errorf("%w: serial must be a whole number", errBadRequest))
	}
	return serial
}

func (r *request) limit() int { return int(min(r.number("limit"), MaxPage)) }

// choice reads a parameter that has one of two values, and reports whether it has the one that is not the default.
func (r *request) choice(name, usual, other string) bool {
	if !r.unread.Has(name) {
		return false
	}
	value := r.value(name)
	if value != usual && value != other {
		r.refuse(fmt.Errorf("%w: %s must be %s or %s", errBadRequest, name, usual, other))
	}
	return value == other
}

// refOrNumber reads a ref or a bare number. One that is left out is 0.
func (r *request) refOrNumber(name string) Ref {
	if r.PathValue(name) == "" && !r.unread.Has(name) {
		return Ref{}
	}
	text := r.value(name)
	if number, err := strconv.ParseUint(text, 10, 63); err == nil {
		return Ref{Number: number}
	}
	ref, err := ParseRef(text)
	r.refuse(err)
	return ref
}

// message reads a message's ref. One that is left out is zero.
func (r *request) message(name string) Ref {
	if r.PathValue(name) == "" && !r.unread.Has(name) {
		return Ref{}
	}
	ref, err := ParseRef(r.value(name))
	r.refuse(err)
	return ref
}

// outgoing reads all of a reply but its content.
func (r *request) outgoing() Outgoing {
	reply := Outgoing{Stream: r.stream("stream"), Key: r.value("key"), Serial: r.serial(), Erase: r.choice("erase", "false", "true")}
	if r.needHorizon(); reply.lacksKey() {
		r.lack(errNoKey)
	}
	return reply
}

func (r *request) stream(name string) (id StreamID) {
	if text := r.value(name); text != "" {
		if err := id.UnmarshalText([]byte(text)); err != nil {
			r.refuse(fmt.Errorf("%w: %w", errBadRequest, err))
		}
	}
	return id
}

// unlessBad makes the call if every parameter was understood, and no precondition is missing. To ignore a parameter
// could widen a deletion, or repeat a reply.
func (r *request) unlessBad(call func(context.Context) (any, error)) (any, error) {
	for name := range r.unread {
		r.refuse(fmt.Errorf("%w: the parameter %q is unknown here, or repeated", errBadRequest, name))
	}
	if err := cmp.Or(r.bad, r.lacks); err != nil {
		return nil, err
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
