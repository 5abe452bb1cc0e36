package inbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"lanternpost/inbox/internal/store"
)

const (
	minToken = 16
	// maxBatchBytes bounds the JSON of one request for many replies.
	maxBatchBytes = postedBytes
	// pageTimeout is how long a caller may take over 64 KiB of a page, for whose memory others may wait.
	pageTimeout = 15 * time.Second
	// nameHeader, not Content-Disposition, carries a file's name, so that no tool saves under it.
	nameHeader = "Lanternpost-Name"
)

var (
	errBadRequest   = store.ErrInvalid
	errNoRoute      = fmt.Errorf("%w: no such method and path. docs/api.md lists them, and CHANGELOG.md says what replaces an earlier release's", errBadRequest)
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
	{errRetiredToken, "token_retired", http.StatusForbidden},
	{errPrecondition, codePrecondition, http.StatusPreconditionRequired},
	{ErrNotFound, "not_found", http.StatusNotFound},
	{ErrConflict, "conflict", http.StatusConflict},
	{ErrKeyExpired, "key_expired", http.StatusConflict},
	{store.ErrOutdated, "outdated", http.StatusConflict},
	{errLate, "outdated", http.StatusPreconditionFailed},
	{ErrExpired, "expired", http.StatusGone},
	{ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{ErrFull, "full", http.StatusInsufficientStorage},
	{ErrQuota, "quota", http.StatusInsufficientStorage},
	{ErrHeld, "held", http.StatusServiceUnavailable},
	{ErrBanned, "banned", http.StatusForbidden},
	{ErrShared, "shared", http.StatusForbidden},
	{ErrForbidden, "forbidden", http.StatusForbidden},
}

const codeBadRequest, codePrecondition = "bad_request", "precondition_required"

type errorBody struct {
	Code  string `json:"code,omitzero"`
	Error string `json:"error,omitzero"`
	Left  AsOf   `json:"left,omitzero"` // of a store.OutdatedPart
}

// sentBody is a Sent in JSON: a number and a ref, or an error.
type sentBody struct {
	Number uint64 `json:"number,omitzero"`
	Ref    Ref    `json:"ref,omitzero"`
	errorBody
}

func sentAs(ref Ref) sentBody { return sentBody{Number: ref.Number, Ref: ref} }

// Handler returns the HTTP API, which docs/api.md describes. token opens all of it, unless it is
// shorter than 16 characters. Any other request needs a secret from [Inbox.AddToken].
// With peers, use [Run] instead, since only that serves the API on the ports where [Connect] looks for each shard's leader.
func (in *Inbox) Handler(token string) http.Handler {
	mux, clock := http.NewServeMux(), newAPIClock()
	route := func(pattern string, answer func(*request) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			call := newRequest(w, r)
			defer call.pages.keep(0)
			if err := in.checkOwn(call); err != nil {
				call.respond(nil, err)
				return
			}
			call.respond(answer(call))
		})
	}
	route("/", func(*request) (any, error) { return nil, errNoRoute })
	route("GET /v1/status", func(r *request) (any, error) {
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.Status(ctx) })
	})
	route("GET /v1/replicas", func(r *request) (any, error) {
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.Replicas(ctx) })
	})
	route(routeMachines, in.serveMachines)
	route("POST /v1/backup", in.serveBackup)
	route("POST /v1/resume", in.serveResume)
	route("POST /v1/replicas/begin", in.serveBeginEmpty)
	route("POST /v1/replicas/without", in.serveGoOnWithout)
	in.routePeerChanges(route)
	route("GET /v1/tokens", in.serveTokens)
	route("POST /v1/tokens/{name}", in.serveAddToken)
	route("DELETE /v1/tokens/{name}", in.serveRevokeToken)
	route("GET /v1/tokens/{name}/now", in.serveTokenNow)
	route("GET /v1/consumers/{name}/now", in.serveConsumerNow)
	route(routeMasthead, in.serveMasthead)
	route(routeSetMasthead, in.serveSetMasthead)
	route(routeHorizon, in.serveHorizon)
	route(routeStreamNow, in.serveStreamNow)
	route("POST /v1/consumers/{name}/next", in.serveNext)
	route("PUT /v1/consumers/{name}", in.serveSkip)
	route("DELETE /v1/consumers/{name}", func(r *request) (any, error) {
		asOf := r.asOf("consumers/NAME")
		return r.unlessBad(func(ctx context.Context) (any, error) {
			return nil, in.logged(ctx, "deleted a consumer", in.dropConsumer(ctx, r.value("name"), asOf))
		})
	})
	route(routeDeleteMessage, func(r *request) (any, error) {
		ref := r.message("ref")
		return r.unlessBad(func(ctx context.Context) (any, error) {
			return nil, in.loggedIfNamed(ctx, "deleted a message", in.Delete(ctx, ref))
		})
	})
	route(routeOpenAttachment, func(r *request) (any, error) {
		ref := r.message("ref")
		return r.unlessBad(func(context.Context) (any, error) { return in.openShown(r, ref) })
	})
	route(routeListStreams, func(r *request) (any, error) {
		after, limit := r.stream("after"), r.limit()
		return r.unlessBad(func(ctx context.Context) (any, error) {
			streams, err := in.Streams(ctx, after, limit)
			return append([]Stream{}, streams...), err
		})
	})
	route(routeDigests, in.serveDigests)
	route(routeStarts, in.serveStarts)
	route(routeDeleteStream, func(r *request) (any, error) {
		stream, keepMessages, asOf := r.stream("stream"), r.choice("messages", "delete", "keep"), r.asOf("streams/STREAM")
		return r.unlessBad(func(ctx context.Context) (any, error) {
			return nil, in.logged(ctx, "deleted a stream", in.deleteStream(ctx, stream, keepMessages, asOf))
		})
	})
	route(routeReadStream, func(r *request) (any, error) {
		stream, after, limit := r.stream("stream"), r.message("after"), r.limit()
		return in.withPage(r, ShardOf(stream, in.shards), func(ctx context.Context) (any, error) {
			return r.shownMessages(in.ReadStream(ctx, stream, after, limit))
		})
	})
	route(routeListReplies, func(r *request) (any, error) {
		if r.unread.Has("key") {
			return in.serveKeyedReply(r)
		}
		stream, after, limit := r.stream("stream"), r.refOrNumber("after").Number, r.limit()
		return in.withPage(r, ShardOf(stream, in.shards), func(ctx context.Context) (any, error) {
			return r.shownReplies(in.Replies(ctx, stream, after, limit))
		})
	})
	route(routePostReply, in.serveReply)
	route(routePostFile, in.serveFile)
	route("POST /v1/replies", in.serveReplyAll)
	route(routeDeleteReply, func(r *request) (any, error) {
		stream, ref, key := r.stream("stream"), r.refOrNumber("ref"), r.value("key")
		return r.unlessBad(func(ctx context.Context) (any, error) {
			return nil, in.loggedIfNamed(ctx, "deleted a reply", in.withdraw(ctx, stream, ref, key))
		})
	})
	route(routeWithdrawByKey, func(r *request) (any, error) {
		stream, key, asOf := r.stream("stream"), r.value("key"), r.asOf("streams/STREAM")
		return r.unlessBad(func(ctx context.Context) (any, error) {
			return nil, in.loggedIfNamed(ctx, "deleted a reply", in.withdrawByKey(ctx, stream, key, asOf))
		})
	})
	for pattern, act := range map[string]string{routeBan: "banned a stream", routeLiftBan: "lifted a ban"} {
		route(pattern, func(r *request) (any, error) {
			stream, asOf := r.stream("stream"), r.asOf("streams/STREAM")
			return r.unlessBad(func(ctx context.Context) (any, error) {
				return nil, in.logged(ctx, act, in.ban(ctx, stream, pattern == routeBan, asOf))
			})
		})
	}
	route("GET /v1/events", func(r *request) (any, error) {
		return r.unlessBad(func(ctx context.Context) (any, error) { return in.Events(ctx), nil })
	})
	mux.Handle("GET /metrics", in.metricsHandler())
	timely := clock.guard(mux)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A browser must never treat what a source sent as a page.
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set(clockHeader, clock.now().String())
		_, pattern := mux.Handler(r)
		revocations := in.store.Revocations() // first, so that none falls between the two
		ctx, err := in.admit(r.Context(), pattern, tokenOf(r), token)
		if err != nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			call := newRequest(w, r)
			if r.ContentLength != 0 { // or a stranger could hold a connection by never sending the body
				w.Header().Set("Connection", "close")
				_ = call.control.SetReadDeadline(time.Now().Add(callerPatience))
			}
			call.respond(nil, err)
			return
		}
		in.serveUntilRevoked(timely, w, r.WithContext(ctx), revocations)
	})
}

// withPage makes a call on a shard once there is memory for its page.
func (in *Inbox) withPage(r *request, shard int, call func(context.Context) (any, error)) (any, error) {
	return r.unlessBad(func(context.Context) (any, error) { return withMemory(in, r, shard, pageMemory, call) })
}

func withMemory[Page any](in *Inbox, r *request, shard int, size int64, call func(context.Context) (Page, error)) (none Page, _ error) {
	release, err := in.shares.take(r.Context(), shard, size)
	if err != nil {
		return none, err
	}
	defer release()
	if err := in.store.AwaitLeader(r.Context(), shard); err != nil { // or a few shards without one would hold all the memory
		return none, err
	} else if err := r.pages.reserve(r.Context(), in.transit, size); err != nil {
		return none, err
	}
	return call(r.Context())
}

// withBody reads a request's body, of at most limit bytes, once there is memory for it.
func (r *request) withBody(pool *semaphore.Weighted, limit int64, call func(context.Context, []byte) (any, error)) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		release, err := borrowFor(ctx, pool, r.ContentLength, limit)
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
	reply := r.outgoing()
	return r.withBody(in.transit.posted, MaxMessageSize, func(ctx context.Context, body []byte) (any, error) {
		if reply.Body = body; reply.Stream == NotesStream {
			if err := in.keepNotes(ctx); err != nil {
				return nil, err
			}
		}
		ref, err := in.Post(ctx, reply)
		return sentAs(ref), err
	})
}

func (in *Inbox) serveKeyedReply(r *request) (any, error) {
	stream, key := r.stream("stream"), r.value("key")
	return in.withPage(r, ShardOf(stream, in.shards), func(ctx context.Context) (any, error) {
		reply, err := in.KeyedReply(ctx, stream, key)
		return r.shownReplies([]Reply{reply}, err)
	})
}

func (in *Inbox) serveFile(r *request) (any, error) {
	reply, name := r.outgoing(), r.value("name")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		if r.ContentLength <= 0 && r.Header.Get("Content-Length") == "" {
			return nil, fmt.Errorf("%w: a file needs the header Content-Length", errBadRequest)
		}
		release, err := borrowFor(ctx, in.transit.files, r.ContentLength, fileMemory)
		if err != nil {
			return nil, err
		}
		defer release()
		ref, err := in.PostFile(ctx, reply, Attachment{name, r.ContentLength}, timelyBody{r})
		if errors.Is(err, ErrClosed) {
			_ = r.control.SetReadDeadline(time.Now()) // a read that is under way would hold up the answer
		}
		return sentAs(ref), err
	})
}

func (in *Inbox) serveReplyAll(r *request) (any, error) {
	r.needHorizon()
	return r.withBody(in.transit.posted, maxBatchBytes, func(ctx context.Context, body []byte) (any, error) {
		replies, err := parseBatch(body)
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(replies, Outgoing.lacksKey) {
			return nil, errNoKey
		}
		results, err := in.ReplyAll(ctx, replies)
		bodies := make([]sentBody, len(results))
		for i, result := range results {
			if bodies[i] = sentAs(result.Ref); result.Err != nil {
				_, bodies[i].errorBody = describe(result.Err)
			}
		}
		return bodies, err
	})
}

func (r *request) respond(result any, err error) {
	w, status := r.answer, http.StatusOK
	if r.giveHorizon(); err != nil {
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
		_, _ = io.Copy(timelyAnswer{r, chunkTimeout}, result.ReadCloser)
	case []byte:
		r.pages.keep(len(result))
		w.Header().Set("Content-Length", strconv.Itoa(len(result)))
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = timelyAnswer{r, pageTimeout}.Write(result)
	case iter.Seq2[Event, error]:
		w.Header().Set("Content-Type", "application/x-ndjson")
		for event, err := range result {
			if err != nil || json.NewEncoder(timelyAnswer{r, chunkTimeout}).Encode(event) != nil {
				return
			}
		}
	default:
		text, err := jsonv2.Marshal(result, asEver)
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
	for _, known := range apiErrors {
		if errors.Is(err, known.err) {
			part, _ := errors.AsType[store.OutdatedPart](err)
			return known.status, errorBody{Code: known.code, Error: err.Error(), Left: part.Left}
		}
	}
	return http.StatusServiceUnavailable, errorBody{Code: "unavailable", Error: err.Error()}
}
