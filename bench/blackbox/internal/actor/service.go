package actor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/lab/journal"
	"lanternpost/internal/lab/traffic"
	"lanternpost/internal/lab/traffic/messages"
)

var web = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 32}}

// call makes one request. An error means that no whole answer came.
func call(ctx context.Context, method, url, token string, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

// Service reads an inbox by the three steps of docs/inbox.md, answers some messages, and deletes what it has read.
type Service struct {
	Addresses []string // of the inbox's processes. Each request goes to one at random.
	Token     string
	Pause     time.Duration // the mean time between pages
	Log       journal.Log
	acted     map[string]bool
}

// KeyPrefix starts each reply's key, so that a search of a disk can find it.
const KeyPrefix = "answer-to-message-"

type message struct {
	Cursor, Number uint64
	Stream, ID     string
	Body           []byte
	Attachment     *struct{ Name string }
}

// key is the message's ID. An earlier release has none, and its manual has a service go by the cursor.
func (m message) key() string { return cmp.Or(m.ID, fmt.Sprint(m.Cursor)) }

// insist repeats a request until the inbox gives a definite answer. It returns status 0 once ctx has ended.
func (s Service) insist(ctx context.Context, method, path string, body []byte) (int, []byte) {
	for {
		status, answer, err := call(ctx, method, "http://"+s.Addresses[rand.IntN(len(s.Addresses))]+"/v1/"+path, s.Token, body)
		if err == nil && status != http.StatusServiceUnavailable && status != http.StatusInsufficientStorage {
			return status, answer
		}
		if !pause(ctx, 100*time.Millisecond) {
			return 0, nil
		}
	}
}

// place is what a service stores of where it is in the log.
type place struct {
	Cursor uint64 `json:"resume"`
}

// Run serves until ctx ends.
func (s Service) Run(ctx context.Context) error {
	var at place
	s.acted = map[string]bool{}
	for traffic.Sleep(ctx, rand.N(2*s.Pause)) {
		var page []message
		var err error
		switch status, answer := s.insist(ctx, http.MethodGet, fmt.Sprint("messages?after=", at.Cursor)+"&wait=1", nil); status {
		case 0:
		case http.StatusOK:
			err = json.Unmarshal(answer, &page)
		case http.StatusConflict:
			s.Log.Add(journal.Event{Kind: journal.Rewound})
			err = json.Unmarshal(answer, &at)
		default:
			err = fmt.Errorf("status %d: %s", status, answer)
		}
		if err == nil && len(page) > 0 {
			err = errors.Join(s.take(ctx, page, &at), s.trim(ctx, at))
		}
		if err != nil {
			return fmt.Errorf("the inbox at %s: %w", s.Addresses[0], err)
		}
	}
	return nil
}

// take moves at past each message that it has whole, and answers those whose IDs are new.
func (s Service) take(ctx context.Context, page []message, at *place) error {
	var replies errgroup.Group
	replies.SetLimit(16)
	for _, m := range page {
		read := journal.Event{Kind: journal.Read, Stream: m.Stream, Number: m.Number, Cursor: m.Cursor, Key: m.key()}
		if m.Attachment != nil {
			var status int
			status, m.Body = s.insist(ctx, http.MethodGet, fmt.Sprintf("messages/%d/attachment", m.Cursor), nil)
			if status != http.StatusOK {
				break // It went with the disk, or else the next page has it again.
			}
			read.Name = m.Attachment.Name
		} else if f, intact := messages.ParseFrame(m.Body); intact && f.ReplyBytes > 0 && !s.acted[m.key()] {
			replies.Go(func() error { return s.reply(ctx, m, f.Answer(0)) })
		}
		read.Digest, read.Size = journal.Digest(m.Body), uint64(len(m.Body))
		s.Log.Add(read)
		s.acted[m.key()], at.Cursor = true, m.Cursor
	}
	return replies.Wait()
}

// trim first looks at the start of the log, and records each message there that the trim took unread.
func (s Service) trim(ctx context.Context, at place) error {
	var held []message
	looked := time.Now()
	if status, answer := s.insist(ctx, http.MethodGet, "messages?after=0", nil); status == http.StatusOK {
		if err := json.Unmarshal(answer, &held); err != nil {
			return err
		}
	}
	status, _ := s.insist(ctx, http.MethodDelete, fmt.Sprint("messages?through=", at.Cursor), nil)
	for _, m := range held {
		if status/100 == 2 && m.Cursor <= at.Cursor && !s.acted[m.key()] {
			s.Log.Add(journal.Event{Kind: journal.Trimmed, Stream: m.Stream, Number: m.Number, Cursor: m.Cursor, Began: looked})
		}
	}
	return nil
}

// reply posts twice under one key, which must make one reply.
func (s Service) reply(ctx context.Context, m message, body []byte) error {
	reply := journal.Event{Kind: journal.Offered, Stream: m.Stream, Digest: journal.Digest(body)}
	s.Log.Add(reply)
	for range 2 {
		status, answer := s.insist(ctx, http.MethodPost, fmt.Sprintf("streams/%s/replies?key=%s%s", m.Stream, KeyPrefix, m.key()), body)
		if status == 0 || status == http.StatusNotFound { // the stream went with the disk
			return nil
		}
		var posted struct{ Number uint64 }
		if status/100 != 2 || json.Unmarshal(answer, &posted) != nil {
			return fmt.Errorf("a reply got status %d: %s", status, answer)
		}
		reply.Kind, reply.Number = journal.Posted, posted.Number
		s.Log.Add(reply)
	}
	return nil
}
