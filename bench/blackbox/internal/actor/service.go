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
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
	"lanternpost/lab/traffic/messages"
)

var web = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 32}}

const horizonHeader = "Lanternpost-Horizon"

// caller has what each request carries.
type caller struct {
	token   string
	horizon *sync.Map // each shard's items, as that last told them
}

func (c caller) sign(header http.Header) {
	places := []string{"1:0"} // a later item for a shard replaces this one
	c.horizon.Range(func(_, items any) bool {
		places = append(places, items.([]string)...)
		return true
	})
	header.Set("Authorization", "Bearer "+c.token)
	header.Set(horizonHeader, strings.Join(places, ","))
}

func (c caller) learn(header http.Header) {
	told := map[string][]string{}
	for item := range strings.SplitSeq(header.Get(horizonHeader), ",") {
		if shard, _, found := strings.Cut(item, ":"); found {
			told[shard] = append(told[shard], item)
		}
	}
	for shard, items := range told {
		c.horizon.Store(shard, items)
	}
}

func (s *Service) caller() caller { return caller{s.Token, &s.horizon} }

func open(ctx context.Context, client *http.Client, method, url string, as caller, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	as.sign(request.Header)
	response, err := client.Do(request)
	if err == nil {
		as.learn(response.Header)
	}
	return response, err
}

// call makes one request. An error means that no whole answer came.
func call(ctx context.Context, method, url string, as caller, body []byte) (int, []byte, error) {
	response, err := open(ctx, web, method, url, as, body)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

// Service reads an inbox as docs/api.md says, with a worker for each shard. It answers some messages, and deletes most that it has read.
type Service struct {
	Addresses     []string // of the inbox's processes. Each request goes to one at random.
	Token         string
	Shards        int
	Pause         time.Duration // the mean time between pages
	DeletesUnread bool          // now and then, so that a restore brings back what its consumer has passed
	Log           journal.Log
	Trash         *Trash
	acted         sync.Map // by ID
	horizon       sync.Map
	outbox        outbox
}

type message struct {
	Ref, Stream, ID string
	Number          uint64
	Body            []byte
	Attachment      *struct{ Name string }
}

// answer is what a request came to, and when the attempt that got it began and ended.
type answer struct {
	status       int // 0 if the service was stopped first
	body         []byte
	began, ended time.Time
}

// decode leaves into as it is if no answer came.
func (a answer) decode(into any) error {
	if a.status == 0 {
		return nil
	} else if a.status/100 != 2 {
		return fmt.Errorf("status %d: %s", a.status, a.body)
	}
	return json.Unmarshal(a.body, into)
}

// about returns the event of a message that the answer holds.
func (a answer) about(kind journal.Kind, m message) journal.Event {
	e := journal.Event{Kind: kind, Stream: m.Stream, Number: m.Number, Key: m.ID, Began: a.began, Time: a.ended}
	e.Digest, e.Size = journal.Digest(m.Body), uint64(len(m.Body))
	if m.Attachment != nil {
		e.Name = m.Attachment.Name
	}
	return e
}

func (s *Service) url(path string) string {
	return "http://" + s.Addresses[rand.IntN(len(s.Addresses))] + "/v1/" + path
}

// insist repeats a request until the inbox gives a definite answer, or ctx ends.
func (s *Service) insist(ctx context.Context, method, path string, body []byte) answer {
	for {
		began := time.Now()
		status, text, err := call(ctx, method, s.url(path), s.caller(), body)
		outdated := status == http.StatusConflict && bytes.Contains(text, []byte(`"outdated"`)) // and has brought a newer horizon
		if err == nil && !outdated && status != http.StatusServiceUnavailable && status != http.StatusInsufficientStorage {
			return answer{status, text, began, time.Now()}
		}
		if !pause(ctx, 100*time.Millisecond) {
			return answer{}
		}
	}
}

// Run serves until ctx ends, and then records what the store holds unread.
func (s *Service) Run(ctx context.Context) error {
	s.outbox = outbox{replies: map[string]*reply{}, connected: map[string]int{}, news: map[string]bool{}}
	workers, ctx := errgroup.WithContext(ctx)
	for shard := range s.Shards {
		workers.Go(func() error { return s.consume(ctx, shard+1) })
	}
	workers.Go(func() error { s.listen(ctx); return nil })
	workers.Go(func() error { return s.keepReplies(ctx) })
	if err := errors.Join(workers.Wait(), s.lookAtAll()); err != nil {
		err = fmt.Errorf("the inbox at %s: %w", s.Addresses[0], err)
		s.Log.Add(journal.Event{Kind: journal.Crashed, Text: err.Error()})
		return err
	}
	return nil
}

func (s *Service) consume(ctx context.Context, shard int) error {
	var looked time.Time
	for acted := []message{}; traffic.Sleep(ctx, rand.N(2*s.Pause)); {
		var page []message
		refs, deletes := []string{}, rand.IntN(8) > 0
		for _, m := range acted {
			refs = append(refs, m.Ref)
		}
		step, _ := json.Marshal(map[string]any{"ack": refs, "delete": deletes, "shard": shard, "wait": 1}) // it holds only plain values
		given := s.insist(ctx, http.MethodPost, "consumers/service/next", step)
		err := given.decode(&page)
		if err != nil || given.status == 0 {
			return err
		}
		acknowledged := journal.Event{Kind: journal.Acknowledged, Shard: shard, Time: given.ended}
		if deletes {
			acknowledged.Text = journal.AndDeleted
			for _, m := range acted {
				s.Trash.add(fmt.Sprintf("message %s of %d bytes", m.Ref, len(m.Body)), m.Body)
			}
		}
		s.Log.Add(acknowledged)
		if acted, err = s.take(ctx, shard, given, page); err == nil && len(page) > 0 && time.Since(looked) > time.Second/2 {
			looked, err = time.Now(), s.look(ctx, page[rand.IntN(len(page))].Stream, s.DeletesUnread)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take answers the messages whose IDs are new, and returns those that it has whole.
func (s *Service) take(ctx context.Context, shard int, given answer, page []message) ([]message, error) {
	var replies errgroup.Group
	replies.SetLimit(16)
	var acted []message
	for _, m := range page {
		if !s.fetch(ctx, &m) {
			break // It went with the disk, or else the next page has it again.
		}
		read := given.about(journal.Read, m)
		read.Shard, acted = shard, append(acted, m)
		s.Log.Add(read)
		_, repeat := s.acted.LoadOrStore(m.ID, true)
		if f, intact := messages.ParseFrame(m.Body); intact && f.ReplyBytes > 0 && !repeat {
			r := s.offer(m, f.Answer(0))
			replies.Go(func() error { return s.postTwice(ctx, r) })
		}
	}
	return acted, replies.Wait()
}

// fetch puts an attachment's content in its body, and reports whether the message is whole.
func (s *Service) fetch(ctx context.Context, m *message) bool {
	if m.Attachment == nil {
		return true
	}
	file := s.insist(ctx, http.MethodGet, "messages/"+m.Ref+"/attachment", nil)
	m.Body = file.body
	return file.status == http.StatusOK
}

// look records the messages of a stream's first page that the consumer has yet to be given, and may delete the first.
func (s *Service) look(ctx context.Context, stream string, deletes bool) error {
	var page []message
	shown := s.insist(ctx, http.MethodGet, "streams/"+stream+"/messages", nil)
	if shown.status == http.StatusNotFound { // the stream went with the disk
		return nil
	}
	err := shown.decode(&page)
	for _, m := range page {
		if _, acted := s.acted.Load(m.ID); acted || !s.fetch(ctx, &m) {
			continue
		}
		s.Log.Add(shown.about(journal.Held, m))
		if deletes && m.Attachment == nil {
			began := time.Now()
			s.insist(ctx, http.MethodDelete, "messages/"+m.Ref, nil)
			s.Log.Add(answer{began: began}.about(journal.Deleted, m))
			deletes = false
		}
	}
	return err
}

func (s *Service) lookAtAll() error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for after := ""; ; {
		var streams []struct{ ID string }
		if err := s.insist(ctx, http.MethodGet, "streams"+after, nil).decode(&streams); err != nil || len(streams) == 0 {
			return errors.Join(err, ctx.Err())
		}
		for _, stream := range streams {
			if err := s.look(ctx, stream.ID, false); err != nil {
				return err
			}
			after = "?after=" + stream.ID
		}
	}
}
