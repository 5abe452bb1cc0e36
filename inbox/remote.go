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
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"lanternpost/inbox/internal/store"
)

// Remote reaches a running inbox through its HTTP API. Its methods are those of [Inbox].
type Remote struct {
	base, token string
	transport   *http.Transport
}

// Connect returns a Remote for the inbox that Run serves with c. It sends nothing yet.
func Connect(c Config) (*Remote, error) {
	token, err := c.token()
	if err != nil {
		return nil, err
	}
	return NewRemote("http://"+cmp.Or(c.API, defaultAPI), token), nil
}

// NewRemote returns a Remote for the API at a base URL.
func NewRemote(base, token string) *Remote {
	// No proxy setting or redirect can carry the token elsewhere, or turn a DELETE into a GET.
	return &Remote{strings.TrimSuffix(base, "/"), token, &http.Transport{MaxIdleConnsPerHost: 64, ExpectContinueTimeout: time.Minute}}
}

// Close frees idle connections.
func (r *Remote) Close() error {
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

func (r *Remote) open(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.base+"/v1/"+path, body)
	if err != nil {
		return nil, err
	}
	if file, ok := body.(*sizedBody); ok {
		request.ContentLength = file.size
		request.Header.Set("Expect", "100-continue") // so that a refusal comes before the content goes
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	response, err := r.transport.RoundTrip(request)
	if errors.Is(err, errBadRequest) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("no answer from the inbox at %s (is it running?): %w", r.base, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	var failure errorBody
	_ = json.NewDecoder(response.Body).Decode(&failure)
	if failure.Code == codeLost && failure.Resume != nil {
		return nil, &LostError{Resume: *failure.Resume, Restored: failure.Restored}
	}
	if response.StatusCode == http.StatusUnauthorized {
		return nil, fmt.Errorf("the server at %s refused this inbox's token: it is another inbox, or %s has changed since it started", r.base, tokenFile)
	}
	return nil, errorOf(failure.Code, fmt.Sprintf("%d: %q", response.StatusCode, failure.Error))
}

// errorOf undoes describe.
func errorOf(code, text string) error {
	for _, known := range apiErrors {
		if known.code == code && code == codeBadRequest {
			return fmt.Errorf("%w: the inbox answered %s", known.err, text)
		} else if known.code == code {
			return known.err
		}
	}
	return fmt.Errorf("the inbox answered %s", text)
}

func fetch[T any](ctx context.Context, r *Remote, method, path string, body io.Reader) (result T, _ error) {
	answer, err := r.open(ctx, method, path, body)
	if err != nil {
		return result, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusNoContent {
		err = json.Unmarshal(text, &result)
	}
	return result, err
}

func get[T any](ctx context.Context, r *Remote, format string, args ...any) (T, error) {
	return fetch[T](ctx, r, http.MethodGet, fmt.Sprintf(format, args...), nil)
}

func (r *Remote) delete(ctx context.Context, format string, args ...any) error {
	_, err := fetch[any](ctx, r, http.MethodDelete, fmt.Sprintf(format, args...), nil)
	return err
}

// messages gets a page. An inbox that has yet to be upgraded gives no IDs, and a service would
// take all its messages for the same one. So they get those that it will give them later.
func (r *Remote) messages(ctx context.Context, format string, args ...any) ([]Message, error) {
	page, err := get[[]Message](ctx, r, format, args...)
	for i, m := range page {
		if m.ID == (MessageID{}) {
			page[i].ID = store.IDByCursor(m.Stream, m.Cursor)
		}
	}
	return page, err
}

// Read is [Inbox.Read].
func (r *Remote) Read(ctx context.Context, after Cursor, limit int) ([]Message, error) {
	return r.messages(ctx, "messages?after=%d&limit=%d", after, page(limit))
}

// Wait is [Inbox.Wait].
func (r *Remote) Wait(ctx context.Context, after Cursor, limit int) (messages []Message, err error) {
	for len(messages) == 0 && err == nil {
		messages, err = r.messages(ctx, "messages?after=%d&limit=%d&wait=60", after, page(limit))
	}
	return messages, err
}

// Follow is [Inbox.Follow].
func (r *Remote) Follow(ctx context.Context, at Bookmark, limit int) ([]Message, error) {
	messages, err := r.Wait(ctx, at.After, limit)
	return at.checked(ctx, messages, err, r.Status)
}

// ReadStream is [Inbox.ReadStream].
func (r *Remote) ReadStream(ctx context.Context, stream StreamID, after Cursor, limit int) ([]Message, error) {
	return r.messages(ctx, "streams/%s/messages?after=%d&limit=%d", stream, after, page(limit))
}

// OpenAttachment is [Inbox.OpenAttachment].
func (r *Remote) OpenAttachment(ctx context.Context, cursor Cursor) (*File, error) {
	answer, err := r.open(ctx, http.MethodGet, fmt.Sprintf("messages/%d/attachment", cursor), nil)
	if err != nil {
		return nil, err
	}
	name, err := url.PathUnescape(answer.Header.Get(nameHeader))
	if err != nil || answer.ContentLength < 0 {
		return nil, errors.Join(fmt.Errorf("the server at %s gave no name or no size for the file", r.base), answer.Body.Close())
	}
	return &File{Attachment{name, answer.ContentLength}, answer.Body}, nil
}

// Reply is [Inbox.Reply].
func (r *Remote) Reply(ctx context.Context, stream StreamID, body []byte, key string) (uint64, error) {
	if len(body) > MaxMessageSize {
		return 0, ErrTooLarge
	}
	path := fmt.Sprintf("streams/%s/replies?key=%s", stream, url.QueryEscape(key))
	answer, err := fetch[replyNumber](ctx, r, http.MethodPost, path, bytes.NewReader(body))
	return answer.Number, err
}

// ReplyFile is [Inbox.ReplyFile].
func (r *Remote) ReplyFile(ctx context.Context, stream StreamID, file Attachment, content io.Reader, key string) (uint64, error) {
	var body io.Reader = &sizedBody{content: content, size: file.Size}
	if file.Size < 0 {
		return 0, fmt.Errorf("%w: a file needs a size", errBadRequest)
	} else if file.Size == 0 {
		if _, err := io.Copy(io.Discard, body); err != nil {
			return 0, err
		}
		body = nil
	}
	path := fmt.Sprintf("streams/%s/files?name=%s&key=%s", stream, url.QueryEscape(file.Name), url.QueryEscape(key))
	answer, err := fetch[replyNumber](ctx, r, http.MethodPost, path, body)
	return answer.Number, err
}

// ReplyAll is [Inbox.ReplyAll].
func (r *Remote) ReplyAll(ctx context.Context, replies []Outgoing) ([]Sent, error) {
	if slices.ContainsFunc(replies, func(reply Outgoing) bool {
		return !utf8.ValidString(reply.Key) || reply.File != nil && (!utf8.ValidString(reply.File.Name) || !utf8.ValidString(reply.File.Key))
	}) {
		return nil, errNotUTF8
	}
	body, err := json.Marshal(replies)
	if err != nil {
		return nil, err
	}
	answers, err := fetch[[]sentBody](ctx, r, http.MethodPost, "replies", bytes.NewReader(body))
	if err != nil {
		return nil, err
	} else if len(answers) != len(replies) {
		return nil, fmt.Errorf("the inbox answered %d of %d replies", len(answers), len(replies))
	}
	results := make([]Sent, len(answers))
	for i, answer := range answers {
		results[i].Number = answer.Number
		if answer.Code != "" {
			results[i].Err = errorOf(answer.Code, strconv.Quote(answer.Error))
		}
	}
	return results, nil
}

// Withdraw is [Inbox.Withdraw].
func (r *Remote) Withdraw(ctx context.Context, stream StreamID, number uint64) error {
	return r.delete(ctx, "streams/%s/replies/%d", stream, number)
}

// WithdrawKeyed is [Inbox.WithdrawKeyed].
func (r *Remote) WithdrawKeyed(ctx context.Context, stream StreamID, number uint64, key string) error {
	return r.delete(ctx, "streams/%s/replies/%d?key=%s", stream, number, url.QueryEscape(key))
}

// Ban is [Inbox.Ban].
func (r *Remote) Ban(ctx context.Context, stream StreamID, banned bool) error {
	method := http.MethodDelete
	if banned {
		method = http.MethodPut
	}
	_, err := fetch[any](ctx, r, method, fmt.Sprintf("streams/%s/ban", stream), nil)
	return err
}

// Events is [Inbox.Events]. It also ends if the connection does.
func (r *Remote) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		answer, err := r.open(ctx, http.MethodGet, "events", nil)
		if err != nil {
			yield(Event{}, err)
			return
		}
		defer answer.Body.Close()
		for decoder := json.NewDecoder(answer.Body); ; {
			var event Event
			if err := decoder.Decode(&event); err != nil {
				yield(Event{}, cmp.Or(context.Cause(ctx), fmt.Errorf("the inbox's events have stopped: %w", err)))
				return
			} else if !yield(event, nil) {
				return
			}
		}
	}
}

// Replies is [Inbox.Replies].
func (r *Remote) Replies(ctx context.Context, stream StreamID, after uint64, limit int) ([]Reply, error) {
	return get[[]Reply](ctx, r, "streams/%s/replies?after=%d&limit=%d", stream, after, page(limit))
}

// Streams is [Inbox.Streams].
func (r *Remote) Streams(ctx context.Context, after StreamID, limit int) ([]Stream, error) {
	listed, err := get[[]struct {
		Stream
		Received *uint64 `json:"replies_received"`
	}](ctx, r, "streams?after=%s&limit=%d", after, page(limit))
	streams := make([]Stream, len(listed))
	for i, one := range listed {
		streams[i] = one.Stream
		streams[i].RepliesReceived = *cmp.Or(one.Received, &one.RepliesTaken) // all that an inbox knows until it is upgraded
	}
	return streams, err
}

// Status is [Inbox.Status].
func (r *Remote) Status(ctx context.Context) (Status, error) { return get[Status](ctx, r, "status") }

// Delete is [Inbox.Delete].
func (r *Remote) Delete(ctx context.Context, cursor Cursor) error {
	return r.delete(ctx, "messages/%d", cursor)
}

// Trim is [Inbox.Trim].
func (r *Remote) Trim(ctx context.Context, through Cursor) error {
	return r.delete(ctx, "messages?through=%d", through)
}

// TrimFollowed is [Inbox.TrimFollowed].
func (r *Remote) TrimFollowed(ctx context.Context, at Bookmark) error { return r.Trim(ctx, at.After) }

// DeleteStream is [Inbox.DeleteStream].
func (r *Remote) DeleteStream(ctx context.Context, stream StreamID, through Cursor) error {
	return r.delete(ctx, "streams/%s?through=%d", stream, through)
}
