package inbox

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"lanternpost/inbox/internal/store"
)

const (
	minToken = 16
	maxWait  = 5 * time.Minute
	// maxBatchBytes bounds the JSON of one request for many replies.
	maxBatchBytes = postedBytes
	// pageTimeout is how long a caller may take over 64 KiB of a page, for whose memory others may wait.
	pageTimeout = 15 * time.Second
	// nameHeader, not Content-Disposition, carries a file's name, so that no tool saves under it.
	nameHeader = "Lanternpost-Name"
)

var (
	errBadRequest   = store.ErrInvalid
	errNotUTF8      = fmt.Errorf("%w: the keys and names in a batch of replies must be UTF-8", errBadRequest)
	errUnauthorized = errors.New("this API needs the header Authorization: Bearer TOKEN, with the token in the inbox's " + tokenFile)
)

// apiErrors are the errors that keep their identity across the API.
var apiErrors = []struct {
	err    error
	code   string
	status int
}{
	{errBadRequest, codeBadRequest, http.StatusBadRequest},
	{errUnauthorized, "unauthorized", http.StatusUnauthorized},
	{ErrNotFound, "not_found", http.StatusNotFound},
	{ErrConflict, "conflict", http.StatusConflict},
	{ErrNumberReused, "number_reused", http.StatusConflict},
	{ErrExpired, "expired", http.StatusGone},
	{ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{ErrFull, "full", http.StatusInsufficientStorage},
	{ErrQuota, "quota", http.StatusInsufficientStorage},
	{ErrBanned, "banned", http.StatusForbidden},
}

const (
	codeBadRequest = "bad_request"
	codeLost       = "unknown_cursor"
)

type errorBody struct {
	Code     string  `json:"code"`
	Error    string  `json:"error"`
	Resume   *Cursor `json:"resume,omitempty"`
	Restored Cursor  `json:"restored,omitzero"`
}

type replyNumber struct {
	Number uint64 `json:"number"`
}

// sentBody is a Sent in JSON: a number or an error.
type sentBody struct {
	Number uint64 `json:"number,omitzero"`
	Code   string `json:"code,omitzero"`
	Error  string `json:"error,omitzero"`
}

// Handler returns the HTTP API, which docs/inbox.md describes. It refuses every
// request that lacks the token, and every request at all if the token is shorter
// than 16 characters.
func (in *Inbox) Handler(token string) http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, answer func(*request) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			call := newRequest(w, r)
			defer call.pages.keep(0)
			result, err := answer(call)
			call.respond(result, err)
		})
	}
	route("/", func(*request) (any, error) { return nil, fmt.Errorf("%w: no such method and path", errBadRequest) })
	route("GET /v1/status", func(r *request) (any, error) {
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.Status(ctx) })
	})
	route("GET /v1/messages", in.serveMessages)
	route("DELETE /v1/messages", func(r *request) (any, error) {
		through := r.cursor("through", Cursor(r.required("through")))
		return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.Trim(ctx, through) })
	})
	route("DELETE /v1/messages/{cursor}", func(r *request) (any, error) {
		cursor := Cursor(r.required("cursor"))
		return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.Delete(ctx, cursor) })
	})
	route("GET /v1/messages/{cursor}/attachment", func(r *request) (any, error) {
		cursor := Cursor(r.required("cursor"))
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.OpenAttachment(ctx, cursor) })
	})
	route("GET /v1/streams", func(r *request) (any, error) {
		after, limit := r.stream("after"), r.limit()
		return r.unlessBad(func(ctx context.Context) (any, error) {
			streams, err := in.Streams(ctx, after, limit)
			return append([]Stream{}, streams...), err
		})
	})
	route("DELETE /v1/streams/{stream}", func(r *request) (any, error) {
		stream, through := r.stream("stream"), r.cursor("through", Newest)
		return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.DeleteStream(ctx, stream, through) })
	})
	route("GET /v1/streams/{stream}/messages", func(r *request) (any, error) {
		stream, after, limit := r.stream("stream"), r.cursor("after", 0), r.limit()
		return r.unlessBad(func(ctx context.Context) (any, error) {
			if err := r.pages.reserve(ctx, in.transit, 1); err != nil {
				return nil, err
			}
			return in.ReadStream(ctx, stream, after, limit)
		})
	})
	route("GET /v1/streams/{stream}/replies", func(r *request) (any, error) {
		stream, after, limit := r.stream("stream"), r.number("after", 0), r.limit()
		return r.unlessBad(func(ctx context.Context) (any, error) {
			if err := r.pages.reserve(ctx, in.transit, 1); err != nil {
				return nil, err
			}
			return in.Replies(ctx, stream, after, limit)
		})
	})
	route("POST /v1/streams/{stream}/replies", in.serveReply)
	route("POST /v1/streams/{stream}/files", in.serveFile)
	route("POST /v1/replies", in.serveReplyAll)
	route("DELETE /v1/streams/{stream}/replies/{number}", func(r *request) (any, error) {
		stream, number, key := r.stream("stream"), r.required("number"), r.value("key")
		return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.WithdrawKeyed(ctx, stream, number, key) })
	})
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		route(method+" /v1/streams/{stream}/ban", func(r *request) (any, error) {
			stream := r.stream("stream")
			return r.unlessBad(func(ctx context.Context) (any, error) { return nil, in.Ban(ctx, stream, method == http.MethodPut) })
		})
	}
	route("GET /v1/events", func(r *request) (any, error) {
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.Events(ctx), nil })
	})
	mux.Handle("GET /metrics", in.metricsHandler())

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A browser must never treat what a source sent as a page.
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
		w.Header().Set("Cache-Control", "no-store")
		scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if len(token) < minToken || !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(given), []byte(token)) != 1 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			newRequest(w, r).respond(nil, errUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (in *Inbox) serveMessages(r *request) (any, error) {
	after, limit, seconds := r.cursor("after", 0), r.limit(), r.number("wait", 0)
	return r.unlessBad(func(ctx context.Context) (any, error) {
		read := func() ([]Message, error) {
			if err := r.pages.reserve(ctx, in.transit, in.store.Databases()); err != nil {
				return nil, err
			}
			messages, err := in.Read(ctx, after, limit)
			if len(messages) == 0 {
				r.pages.keep(0)
			}
			return messages, err
		}
		if seconds == 0 {
			return read()
		}
		return in.await(ctx, time.After(time.Duration(min(seconds, uint64(maxWait/time.Second)))*time.Second), read)
	})
}

// withBody reads a request's body, of at most limit bytes, once there is memory for it.
func (in *Inbox) withBody(r *request, limit int64, call func(context.Context, []byte) (any, error)) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		release, err := in.transit.post(ctx, r.ContentLength)
		if err != nil {
			return nil, err
		}
		defer release()
		_ = r.control.SetReadDeadline(time.Now().Add(chunkTimeout)) // the server clears it at the body's end
		body := bytes.NewBuffer(make([]byte, 0, min(r.ContentLength, limit)+1+bytes.MinRead))
		if _, err := body.ReadFrom(io.LimitReader(r.Body, limit+1)); err != nil {
			return nil, fmt.Errorf("%w: %w", errBadRequest, err)
		} else if int64(body.Len()) > limit {
			return nil, ErrTooLarge
		}
		return call(ctx, body.Bytes())
	})
}

func (in *Inbox) serveReply(r *request) (any, error) {
	stream, key := r.stream("stream"), r.value("key")
	return in.withBody(r, MaxMessageSize, func(ctx context.Context, body []byte) (any, error) {
		number, err := in.Reply(ctx, stream, body, key)
		return replyNumber{number}, err
	})
}

func (in *Inbox) serveFile(r *request) (any, error) {
	stream, name, key := r.stream("stream"), r.value("name"), r.value("key")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		if r.ContentLength <= 0 && r.Header.Get("Content-Length") == "" {
			return nil, fmt.Errorf("%w: a file needs the header Content-Length", errBadRequest)
		}
		release, err := in.transit.postFile(ctx, r.ContentLength)
		if err != nil {
			return nil, err
		}
		defer release()
		number, err := in.ReplyFile(ctx, stream, Attachment{name, r.ContentLength}, timelyBody{r}, key)
		if errors.Is(err, ErrClosed) {
			_ = r.control.SetReadDeadline(time.Now()) // a read that is under way would hold up the answer
		}
		return replyNumber{number}, err
	})
}

func (in *Inbox) serveReplyAll(r *request) (any, error) {
	return in.withBody(r, maxBatchBytes, func(ctx context.Context, body []byte) (any, error) {
		replies, err := parseBatch(body)
		if err != nil {
			return nil, err
		}
		results, err := in.ReplyAll(ctx, replies)
		bodies := make([]sentBody, len(results))
		for i, result := range results {
			bodies[i].Number = result.Number
			if result.Err != nil {
				_, failure := describe(result.Err)
				bodies[i].Code, bodies[i].Error = failure.Code, failure.Error
			}
		}
		return bodies, err
	})
}

func (r *request) respond(result any, err error) {
	w, status := r.answer, http.StatusOK
	if err != nil {
		status, result = describe(err)
	}
	switch result := result.(type) {
	case nil:
		w.WriteHeader(http.StatusNoContent)
	case *File:
		// With the length given, a copy that fails midway cannot pass for the whole file.
		w.Header().Set("Content-Length", strconv.FormatInt(result.Size, 10))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Disposition", "attachment")
		w.Header().Set(nameHeader, url.PathEscape(result.Name))
		_, _ = io.Copy(timelyAnswer{r, chunkTimeout}, result)
	case iter.Seq2[Event, error]:
		w.Header().Set("Content-Type", "application/x-ndjson")
		for event, err := range result {
			if err != nil || json.NewEncoder(timelyAnswer{r, chunkTimeout}).Encode(event) != nil {
				return
			}
		}
	default:
		text, err := json.Marshal(result)
		if err != nil {
			r.respond(nil, err)
			return
		}
		text = append(text, '\n')
		r.pages.keep(len(text))
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.WriteHeader(status)
		_, _ = timelyAnswer{r, pageTimeout}.Write(text)
	}
}

func describe(err error) (int, errorBody) {
	if lost, ok := errors.AsType[*LostError](err); ok {
		return http.StatusConflict, errorBody{codeLost, err.Error(), &lost.Resume, lost.Restored}
	}
	for _, known := range apiErrors {
		if errors.Is(err, known.err) {
			return known.status, errorBody{Code: known.code, Error: err.Error()}
		}
	}
	return http.StatusServiceUnavailable, errorBody{Code: "unavailable", Error: err.Error()}
}
