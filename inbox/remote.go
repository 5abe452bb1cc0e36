package inbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/tcp"
)

// Remote reaches a running inbox through its HTTP API. Its methods are those of [Inbox].
type Remote struct {
	base, token string
	transport   *http.Transport
	pin         *pin    // or nil
	finder      *finder // nil if it has only one place
	proofs      string
	horizon     *store.Horizon
	clocks      *clocks
}

// NewRemote returns a Remote for the API at a base URL.
func NewRemote(base, token string) *Remote {
	// No proxy setting or redirect can carry the token elsewhere, or turn a DELETE into a GET.
	return &Remote{strings.TrimSuffix(base, "/"), token, &http.Transport{DialContext: dialAPI, MaxIdleConnsPerHost: 64, ExpectContinueTimeout: time.Minute}, nil, nil, "", new(store.Horizon), &clocks{places: map[string][]sighting{}}}
}

// dialAPI makes a connection that sends nothing more once it is closed. The system would
// otherwise go on repeating a request that was given up, and deliver it ahead of the close.
func dialAPI(ctx context.Context, _, place string) (net.Conn, error) {
	conn, err := tcp.Race(ctx, new(net.Dialer), "tcp", place)
	if err == nil {
		_ = conn.(*net.TCPConn).SetLinger(0) // it fails only once writes do
	}
	return conn, err
}

// Close frees idle connections.
func (r *Remote) Close() error {
	if r.finder != nil {
		r.finder.close()
	}
	r.transport.CloseIdleConnections()
	return nil
}

// sizedBody is the content of a file. It holds back the last bytes until it has seen the
// content end there, since the inbox takes the file for whole as soon as it has them.
type sizedBody struct {
	content    io.Reader
	size, sent int64
}

func (b *sizedBody) Read(p []byte) (int, error) {
	n, err := b.content.Read(p[:min(int64(len(p)), b.size-b.sent)])
	if b.sent += int64(n); b.sent == b.size && err == nil {
		if _, err = io.ReadFull(b.content, make([]byte, 1)); err == nil {
			return 0, fmt.Errorf("%w: the file is longer than its size", errBadRequest)
		}
	} else if b.sent < b.size && err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err == io.EOF {
		b.content = http.NoBody
	} else if err != nil {
		return 0, fmt.Errorf("%w: reading the file: %w", errBadRequest, err)
	}
	return n, err
}

// transportFor waits as long for each piece of a file as the inbox does, since a tunnel may take all of it at once and pass it on slowly.
func (r *Remote) transportFor(size int64) *http.Transport {
	if r.transport.ResponseHeaderTimeout == 0 {
		return r.transport
	}
	const mostInTunnel = 64 << 20
	patient := r.transport.Clone()
	patient.ResponseHeaderTimeout *= time.Duration(1 + message.Chunks(min(size, mostInTunnel)))
	patient.DisableKeepAlives = true
	return patient
}

func (r *Remote) open(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.base+"/v1/"+path, body)
	if err != nil {
		return nil, err
	}
	transport := r.transport
	if file, ok := body.(*lentBody); ok {
		transport = r.transportFor(file.size)
		request.ContentLength = file.size
		request.Header.Set("Expect", "100-continue") // so that a refusal comes before the content goes
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set(horizonHeader, cmp.Or(r.horizon.String(), firstHorizon))
	if nameHold(request); r.proofs != "" {
		request.Header.Set(proofHeader, r.proofs)
	}
	response, err := r.roundTrip(transport, request)
	if r.tellOfNewAddress(); errors.Is(err, errBadRequest) {
		return nil, err
	} else if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return nil, fmt.Errorf("interrupted before the inbox had answered: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("no answer from the inbox at %s (is it running?): %w", r.base, err)
	}
	if r.learnHorizon(response); response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	var failure errorBody
	_ = json.NewDecoder(response.Body).Decode(&failure)
	if response.StatusCode == http.StatusUnauthorized && r.pin != nil {
		return nil, errors.New("the inbox refused this token, which is revoked or mistyped: ask its operator for another")
	} else if response.StatusCode == http.StatusUnauthorized {
		return nil, fmt.Errorf("the server at %s refused this inbox's token: it is another inbox, or has another %s", r.base, tokenFile)
	} else if failure.Left != "" {
		return nil, store.OutdatedPart{Left: failure.Left}
	}
	err = errorOf(failure.Code, fmt.Sprintf("%d: %q", response.StatusCode, failure.Error))
	if r.finder != nil && carriesFile(request) && response.StatusCode == http.StatusServiceUnavailable && !errors.Is(err, ErrHeld) {
		_, places := r.finder.known() // only the caller can begin the content again
		return nil, message.BrokenOff{Cause: err, Places: min(places, mostRefusals)}
	}
	return nil, err
}

// pathWord escapes dots too, since a server takes "." and ".." for steps in the path.
func pathWord(name string) string { return strings.ReplaceAll(url.PathEscape(name), ".", "%2E") }

// errorOf undoes describe.
func errorOf(code, text string) error {
	for _, known := range apiErrors {
		if known.code == code && (code == codeBadRequest || code == codePrecondition) {
			return fmt.Errorf("%w: the inbox answered %s", known.err, text)
		} else if known.code == code {
			return known.err
		}
	}
	return fmt.Errorf("the inbox answered %s", text)
}

// fetch makes a call again if its answer breaks off, and that is safe.
func fetch[T any](ctx context.Context, r *Remote, method, path string, body io.Reader) (result T, _ error) {
	held, inMemory := body.(*bytes.Reader)
	for tries := 1; ; tries++ {
		if inMemory {
			body = io.Reader(new(*held)) // from its start
		}
		answer, err := r.open(ctx, method, path, body)
		if tries == 1 && r.agreesToHold(ctx, method, err) {
			if body != nil && !inMemory { // only its caller knows whether a file can begin again
				return result, store.ErrOutdated
			}
			continue
		} else if err != nil {
			return result, err
		}
		text, err := io.ReadAll(answer.Body)
		_ = answer.Body.Close() // reading has said all
		if broken, _ := errors.AsType[message.BrokenOff](err); tries < broken.Places && mayRepeat(answer.Request, answer, err) {
			continue
		} else if err == nil && answer.StatusCode != http.StatusNoContent {
			err = jsonv2.Unmarshal(text, &result, asEver)
		}
		return result, err
	}
}

func get[T any](ctx context.Context, r *Remote, format string, args ...any) (T, error) {
	return fetch[T](ctx, r, http.MethodGet, fmt.Sprintf(format, args...), nil)
}

func (r *Remote) delete(ctx context.Context, format string, args ...any) error {
	_, err := fetch[any](ctx, r, http.MethodDelete, fmt.Sprintf(format, args...), nil)
	return err
}

func postJSON[T any](ctx context.Context, r *Remote, path string, request any) (result T, _ error) {
	body, err := jsonv2.Marshal(request, asEver)
	if err != nil {
		return result, err
	}
	return fetch[T](ctx, r, http.MethodPost, path, bytes.NewReader(body))
}

// Next is [Inbox.Next].
func (r *Remote) Next(ctx context.Context, name string, step Step) ([]Message, error) {
	const longestCall = time.Minute
	body := stepBody{Ack: step.Ack, Delete: step.Delete, Shard: step.Shard, Limit: page(step.Limit)}
	for left := max(step.Wait, 0); ; left, body.Ack, body.Delete = left-longestCall, nil, false {
		body.Wait = min(left, longestCall).Seconds()
		messages, err := whileOutdated(func() ([]Message, error) {
			return postJSON[[]Message](withTarget(ctx, step.Shard), r, "consumers/"+pathWord(name)+"/next", body)
		})
		if len(messages) > 0 || err != nil || left <= longestCall {
			return messages, err
		}
	}
}

// Skip is [Inbox.Skip].
func (r *Remote) Skip(ctx context.Context, name string) error {
	return r.changeAsOfNow(ctx, http.MethodPut, "consumers/"+pathWord(name), "", url.Values{"skip": {skipAll}})
}

// ConsumerNow is [Inbox.ConsumerNow].
func (r *Remote) ConsumerNow(ctx context.Context, name string) (AsOf, error) {
	now, err := get[asOfBody](ctx, r, "consumers/%s/now", pathWord(name))
	return now.AsOf, err
}

// SkipAsOf is [Inbox.SkipAsOf].
func (r *Remote) SkipAsOf(ctx context.Context, name string, asOf AsOf) error {
	query := url.Values{"skip": {skipAll}, "as_of": {string(asOf)}}
	_, err := fetch[any](ctx, r, http.MethodPut, "consumers/"+pathWord(name)+"?"+query.Encode(), nil)
	return err
}

// ReadStream is [Inbox.ReadStream].
func (r *Remote) ReadStream(ctx context.Context, stream StreamID, after Ref, limit int) ([]Message, error) {
	from := ""
	if after != (Ref{}) {
		from = "&after=" + after.String()
	}
	return get[[]Message](ctx, r, "streams/%s/messages?limit=%d%s", stream, page(limit), from)
}

// Post is [Inbox.Post]. Every reply of a Remote needs a Key, by which its caller can repeat or withdraw it if no answer comes.
func (r *Remote) Post(ctx context.Context, reply Outgoing) (Ref, error) {
	if reply.lacksKey() {
		return Ref{}, errNoKey
	} else if reply.File != nil {
		results, err := r.ReplyAll(ctx, []Outgoing{reply})
		if err != nil {
			return Ref{}, err
		}
		return results[0].Ref, results[0].Err
	} else if len(reply.Body) > MaxMessageSize {
		return Ref{}, ErrTooLarge
	}
	return whileOutdated(func() (Ref, error) { return r.post(ctx, reply, "replies", url.Values{}, bytes.NewReader(reply.Body)) })
}

func (r *Remote) post(ctx context.Context, reply Outgoing, kind string, query url.Values, body io.Reader) (Ref, error) {
	if query.Set("key", reply.Key); reply.Serial != 0 {
		query.Set("serial", strconv.FormatUint(reply.Serial, 10))
	}
	if reply.Erase {
		query.Set("erase", "true")
	}
	answer, err := fetch[sentBody](ctx, r, http.MethodPost, fmt.Sprintf("streams/%s/%s?%s", reply.Stream, kind, query.Encode()), body)
	return cmp.Or(answer.Ref, Ref{Number: answer.Number}), err
}

// Reply is [Inbox.Reply].
func (r *Remote) Reply(ctx context.Context, stream StreamID, body []byte, key string) (uint64, error) {
	return numberOf(r.Post(ctx, Outgoing{Stream: stream, Body: body, Key: key}))
}

// ReplyFile is [Inbox.ReplyFile].
func (r *Remote) ReplyFile(ctx context.Context, stream StreamID, file Attachment, content io.Reader, key string) (uint64, error) {
	return numberOf(r.PostFile(ctx, Outgoing{Stream: stream, Key: key}, file, content))
}

// ReplyAll is [Inbox.ReplyAll].
func (r *Remote) ReplyAll(ctx context.Context, replies []Outgoing) ([]Sent, error) {
	if slices.ContainsFunc(replies, func(reply Outgoing) bool {
		return !utf8.ValidString(reply.Key) || reply.File != nil && (!utf8.ValidString(reply.File.Name) || !utf8.ValidString(reply.File.Key))
	}) {
		return nil, errNotUTF8
	} else if slices.ContainsFunc(replies, Outgoing.lacksKey) {
		return nil, errNoKey
	}
	results, err := r.postBatch(ctx, replies)
	for range asOfTries {
		var outdated []*Sent
		var again []Outgoing
		for i := range results {
			if errors.Is(results[i].Err, store.ErrOutdated) {
				outdated, again = append(outdated, &results[i]), append(again, replies[i])
			}
		}
		if again == nil {
			break
		}
		repeated, failure := r.postBatch(ctx, again)
		for i, result := range outdated {
			if *result = (Sent{Err: failure}); failure == nil {
				*result = repeated[i]
			}
		}
	}
	return results, err
}

func (r *Remote) postBatch(ctx context.Context, replies []Outgoing) ([]Sent, error) {
	if shards := r.shards(); len(replies) > 0 {
		shard := ShardOf(replies[0].Stream, shards)
		if !slices.ContainsFunc(replies, func(reply Outgoing) bool { return ShardOf(reply.Stream, shards) != shard }) {
			ctx = withTarget(ctx, shard)
		}
	}
	answers, err := postJSON[[]sentBody](ctx, r, "replies", replies)
	if err != nil {
		return nil, err
	} else if len(answers) != len(replies) {
		return nil, fmt.Errorf("the inbox answered %d of %d replies", len(answers), len(replies))
	}
	results := make([]Sent, len(answers))
	for i, answer := range answers {
		if results[i] = (Sent{Number: answer.Number, Ref: answer.Ref}); answer.Code != "" {
			results[i].Err = errorOf(answer.Code, strconv.Quote(answer.Error))
		}
	}
	return results, nil
}

// Withdraw is [Inbox.Withdraw].
func (r *Remote) Withdraw(ctx context.Context, stream StreamID, ref Ref) error {
	return r.delete(ctx, "streams/%s/replies/%s", stream, ref)
}

// WithdrawKeyed is [Inbox.WithdrawKeyed].
func (r *Remote) WithdrawKeyed(ctx context.Context, stream StreamID, number uint64, key string) error {
	return r.delete(ctx, "streams/%s/replies/%d?key=%s", stream, number, url.QueryEscape(key))
}

// WithdrawByKey is [Inbox.WithdrawByKey].
func (r *Remote) WithdrawByKey(ctx context.Context, stream StreamID, key string) error {
	return r.changeAsOfNow(ctx, http.MethodDelete, "streams/"+stream.String(), "/replies", url.Values{"key": {key}})
}

// Ban is [Inbox.Ban].
func (r *Remote) Ban(ctx context.Context, stream StreamID, banned bool) error {
	method := http.MethodDelete
	if banned {
		method = http.MethodPut
	}
	return r.changeAsOfNow(ctx, method, "streams/"+stream.String(), "/ban", url.Values{})
}

// Events is [Inbox.Events]. If its machine fails, it goes on at another with a Missed event, or else ends.
func (r *Remote) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		err := r.passEvents(ctx, yield)
		for err != nil && r.finder != nil && errors.Is(err, errEventsStopped) && pause.For(ctx, askStep) {
			err = r.passEvents(ctx, yield)
		}
		if err != nil {
			yield(Event{}, cmp.Or(context.Cause(ctx), err))
		}
	}
}

var errEventsStopped = errors.New("the inbox's events have stopped")

// passEvents returns nil once yield wants no more.
func (r *Remote) passEvents(ctx context.Context, yield func(Event, error) bool) error {
	answer, err := r.open(ctx, http.MethodGet, "events", nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	for decoder := json.NewDecoder(answer.Body); ; {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return fmt.Errorf("%w: %w", errEventsStopped, err)
		} else if !yield(event, nil) {
			return nil
		}
	}
}

// Replies is [Inbox.Replies].
func (r *Remote) Replies(ctx context.Context, stream StreamID, after uint64, limit int) ([]Reply, error) {
	return get[[]Reply](ctx, r, "streams/%s/replies?after=%d&limit=%d", stream, after, page(limit))
}

// KeyedReply is [Inbox.KeyedReply].
func (r *Remote) KeyedReply(ctx context.Context, stream StreamID, key string) (Reply, error) {
	return onlyReply(get[[]Reply](ctx, r, "streams/%s/replies?key=%s", stream, url.QueryEscape(key)))
}

// Streams is [Inbox.Streams].
func (r *Remote) Streams(ctx context.Context, after StreamID, limit int) ([]Stream, error) {
	return get[[]Stream](ctx, r, "streams?after=%s&limit=%d", after, page(limit))
}

// Status is [Inbox.Status].
func (r *Remote) Status(ctx context.Context) (Status, error) { return get[Status](ctx, r, "status") }

// Delete is [Inbox.Delete].
func (r *Remote) Delete(ctx context.Context, ref Ref) error { return r.delete(ctx, "messages/%s", ref) }

// DeleteStream is [Inbox.DeleteStream].
func (r *Remote) DeleteStream(ctx context.Context, stream StreamID) error {
	return r.changeAsOfNow(ctx, http.MethodDelete, "streams/"+stream.String(), "", url.Values{})
}

// DeleteAllButMessages is [Inbox.DeleteAllButMessages].
func (r *Remote) DeleteAllButMessages(ctx context.Context, stream StreamID) error {
	return r.changeAsOfNow(ctx, http.MethodDelete, "streams/"+stream.String(), "", url.Values{"messages": {"keep"}})
}
