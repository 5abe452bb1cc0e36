package actor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
)

const keyPrefix = "answer-to-message-"

// outbox keeps a service's replies until they are taken.
type outbox struct {
	sync.Mutex
	replies   map[string]*reply // by key
	serial    int
	missed    int             // how often that event has come
	connected map[string]int  // the same for each stream
	news      map[string]bool // the streams that may have taken a reply
}

type reply struct {
	stream, key string
	serial      int
	body        []byte

	// These follow from its latest post.
	id                string
	posted, notFound  bool
	missed, connected int // the outbox's counts as that began
}

// erased reports whether the inbox is to delete the reply once it is taken.
func (r *reply) erased() bool { return r.serial%2 == 0 }

// due reports whether the manual says to post a reply again. The service does so at no other time, so an event that fails to come loses a reply.
func (o *outbox) due(r *reply) bool {
	return r.posted && (r.missed != o.missed || r.notFound && r.connected != o.connected[r.stream])
}

func (s *Service) offer(m message, body []byte) *reply {
	s.Log.Add(journal.Event{Kind: journal.Offered, Stream: m.Stream, Digest: journal.Digest(body)})
	s.outbox.Lock()
	defer s.outbox.Unlock()
	s.outbox.serial++
	r := &reply{stream: m.Stream, key: keyPrefix + m.ID, serial: s.outbox.serial, body: body}
	s.outbox.replies[r.key] = r
	return r
}

// postTwice must make one reply.
func (s *Service) postTwice(ctx context.Context, r *reply) error {
	return errors.Join(s.post(ctx, r), s.post(ctx, r))
}

// post has every other reply erased once it is taken, and makes a few of them files.
func (s *Service) post(ctx context.Context, r *reply) error {
	o := &s.outbox
	o.Lock()
	missed, connected := o.missed, o.connected[r.stream]
	o.Unlock()
	var posted struct {
		Number uint64
		Ref    string
	}
	form := "replies?"
	if r.serial%24 < 2 {
		form = "files?name=" + journal.Digest(r.body) + "&"
	}
	got := s.insist(ctx, http.MethodPost, fmt.Sprintf("streams/%s/%skey=%s&serial=%d&erase=%v", r.stream, form, r.key, r.serial, r.erased()), r.body)
	if err := got.decode(&posted); err != nil && got.status != http.StatusNotFound { // which means that the stream went with the disk
		return fmt.Errorf("a reply got %w", err)
	}
	o.Lock()
	defer o.Unlock()
	r.posted, r.notFound, r.missed, r.connected = true, got.status == http.StatusNotFound, missed, connected
	if posted.Number > 0 {
		_, r.id, _ = strings.Cut(posted.Ref, "-")
		o.news[r.stream] = true // its event may have come first
		s.Log.Add(journal.Event{Kind: journal.Posted, Stream: r.stream, Digest: journal.Digest(r.body), Number: posted.Number, Key: r.id})
	}
	return nil
}

// listen follows the events of one process at a time.
func (s *Service) listen(ctx context.Context) {
	for pause(ctx, 100*time.Millisecond) {
		response, err := open(ctx, &http.Client{Transport: web.Transport}, http.MethodGet, s.url("events"), s.caller(), nil)
		if err != nil {
			continue
		}
		for lines := json.NewDecoder(response.Body); ; {
			var event struct{ Kind, Stream string }
			if lines.Decode(&event) != nil {
				break
			}
			s.outbox.hear(event.Kind, event.Stream)
		}
		response.Body.Close()
	}
}

func (o *outbox) hear(kind, stream string) {
	o.Lock()
	defer o.Unlock()
	switch kind {
	case "missed":
		o.missed++
	case "connected":
		o.connected[stream]++
	case "taken", "fetched":
		o.news[stream] = true
	}
}

// keepReplies posts again what is due, and drops what is taken.
func (s *Service) keepReplies(ctx context.Context) error {
	for o := &s.outbox; traffic.Sleep(ctx, 2*time.Second); {
		o.Lock()
		due := slices.DeleteFunc(slices.Collect(maps.Values(o.replies)), func(r *reply) bool { return !o.due(r) })
		streams := o.news
		o.news = map[string]bool{}
		o.Unlock()
		var calls errgroup.Group
		calls.SetLimit(16)
		for _, r := range due {
			calls.Go(func() error { return s.post(ctx, r) })
		}
		for stream := range streams {
			calls.Go(func() error { return s.dropTaken(ctx, stream) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// dropTaken goes by IDs, since a restore can give a number to another reply.
func (s *Service) dropTaken(ctx context.Context, stream string) error {
	taken := map[string]bool{}
	for after := ""; ; {
		var page []struct {
			Ref, ID, Fate string
		}
		got := s.insist(ctx, http.MethodGet, "streams/"+stream+"/replies"+after, nil)
		if err := got.decode(&page); err != nil && got.status != http.StatusNotFound {
			return err
		} else if len(page) == 0 {
			break
		}
		for _, r := range page {
			taken[r.ID], after = r.Fate == "taken", "?after="+r.Ref
		}
	}
	s.outbox.Lock()
	defer s.outbox.Unlock()
	for key, r := range s.outbox.replies {
		if r.id != "" && taken[r.id] {
			s.Log.Add(journal.Event{Kind: journal.Taken, Stream: stream, Digest: journal.Digest(r.body), Key: r.id})
			if delete(s.outbox.replies, key); r.erased() {
				s.Trash.add("reply "+r.id, r.body)
			}
		}
	}
	return nil
}
