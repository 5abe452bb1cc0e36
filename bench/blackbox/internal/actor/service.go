package actor

import (
	"bytes"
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

// Service reads an inbox by cursor, answers some messages, and deletes what it has read.
type Service struct {
	Addresses []string // of the inbox's processes. Each request goes to one at random.
	Token     string
	Log       journal.Log
}

// KeyPrefix starts each reply's key, so that a search of a disk can find it.
const KeyPrefix = "answer-to-cursor-"

type message struct {
	Cursor, Number uint64
	Stream         string
	Body           []byte
	Attachment     *struct{ Name string }
}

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

// Run serves until ctx ends.
func (s Service) Run(ctx context.Context) error {
	var cursor uint64
	for pause(ctx, 50*time.Millisecond) {
		var page []message
		var lost struct{ Resume uint64 }
		var err error
		switch status, answer := s.insist(ctx, http.MethodGet, fmt.Sprintf("messages?after=%d&wait=1", cursor), nil); status {
		case 0:
		case http.StatusOK:
			err = json.Unmarshal(answer, &page)
		case http.StatusConflict:
			s.Log.Add(journal.Event{Kind: journal.Rewound})
			err = json.Unmarshal(answer, &lost)
			cursor = lost.Resume
		default:
			err = fmt.Errorf("status %d: %s", status, answer)
		}
		if err := errors.Join(err, s.take(ctx, page)); err != nil {
			return fmt.Errorf("the inbox at %s: %w", s.Addresses[0], err)
		}
		if len(page) > 0 {
			cursor = page[len(page)-1].Cursor
			s.insist(ctx, http.MethodDelete, fmt.Sprint("messages?through=", cursor), nil)
		}
	}
	return nil
}

func (s Service) take(ctx context.Context, page []message) error {
	var replies errgroup.Group
	replies.SetLimit(16)
	for _, m := range page {
		read := journal.Event{Kind: journal.Read, Stream: m.Stream, Number: m.Number}
		if m.Attachment != nil {
			var status int
			status, m.Body = s.insist(ctx, http.MethodGet, fmt.Sprintf("messages/%d/attachment", m.Cursor), nil)
			if status != http.StatusOK {
				continue // The checker calls it lost, unless the disk was.
			}
			read.Name = m.Attachment.Name
		} else if f, intact := messages.ParseFrame(m.Body); intact && f.ReplyBytes > 0 {
			replies.Go(func() error { return s.reply(ctx, m, f.Answer(0)) })
		}
		read.Digest, read.Size = journal.Digest(m.Body), uint64(len(m.Body))
		s.Log.Add(read)
	}
	return replies.Wait()
}

// reply posts twice under one key, which must make one reply.
func (s Service) reply(ctx context.Context, m message, body []byte) error {
	reply := journal.Event{Kind: journal.Offered, Stream: m.Stream, Digest: journal.Digest(body)}
	s.Log.Add(reply)
	for range 2 {
		status, answer := s.insist(ctx, http.MethodPost, fmt.Sprintf("streams/%s/replies?key=%s%d", m.Stream, KeyPrefix, m.Cursor), body)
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
