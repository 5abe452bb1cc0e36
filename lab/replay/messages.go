package replay

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/history"
	"lanternpost/lab/scenario"
)

const (
	inboxPort, echoPort = 7400, 7
	// warmUp is how long warm streams get to connect.
	warmUp = 5 * time.Second
	// Once a network has had the time for recovery, no message may wait over calmWait.
	recovery, calmWait = 40 * time.Second, 5 * time.Second
	// backlogTime is how much longer earlier messages, and attachments, may take.
	backlogTime = 100 * time.Second
)

// MessagesStart is the virtual time at which PlayMessages starts its scenario.
var MessagesStart = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Add(bootTime + warmUp)

// PlayMessages runs the scenario on message streams to real inboxes, and checks the
// promises: see Result.Violations. A send that is not small is an attachment.
func PlayMessages(t *testing.T, config Config) (result *Result) {
	inWorld(t, config, func(_ *testing.T, w *world) {
		w.witness = newWitness(w)
		p := newPost(w)
		w.boot(func(ctx context.Context, h *host) {
			p.services[h.index].run(ctx)
			w.serveEcho(h)
		})
		w.running.Go(w.witness.watch)
		for _, s := range p.sources {
			w.running.Go(s.run)
		}
		time.Sleep(warmUp)
		result = w.measure(func(ctx context.Context) {
			close(p.started)
			w.runEchoes(ctx)
			select {
			case <-p.answered:
			case <-ctx.Done():
			}
		})
		p.conclude(result)
	})
	return result
}

// post is a run's sources and services, and what they have seen.
type post struct {
	world    *world
	sources  []*source
	services map[int]*service // by host
	started  chan struct{}
	answered chan struct{} // closed when every send is

	mu         sync.Mutex
	history    history.Streams
	waits      []time.Duration
	awaited    []int // by send: its receipt, and its reply if it has one
	unanswered int
}

// letter is a send, with the place in its history by which its content is known.
type letter struct {
	scenario.Send
	index  int
	id     history.StreamID
	number uint32 // from 1
}

func newPost(w *world) *post {
	sends := w.scenario.Sends
	p := &post{
		world: w, services: map[int]*service{}, started: make(chan struct{}), answered: make(chan struct{}), history: history.NewStreams(),
		waits: slices.Repeat([]time.Duration{figures.Never}, len(sends)), awaited: slices.Repeat([]int{1}, len(sends)), unanswered: len(sends),
	}
	for _, i := range w.scenario.OfKind(scenario.Destination) {
		p.services[i] = &service{post: p, host: w.hosts[i]}
	}
	for _, stream := range w.scenario.Streams {
		p.sources = append(p.sources, &source{Stream: stream, post: p, attachments: []*uploads{{}}})
	}
	for i, send := range sends {
		s := p.sources[send.Stream]
		if w.config.FilesAtOnce && send.ReplyBytes > scenario.SmallLimit {
			send.Bytes, send.ReplyBytes = send.ReplyBytes, 0
		}
		list, life := &s.messages, 0
		if send.Bytes > scenario.SmallLimit { // attachments are in order only among themselves
			if w.config.FilesAtOnce {
				s.attachments = append(s.attachments, new(uploads))
			}
			life = len(s.attachments)
			list = &s.attachments[life-1].files
		} else if send.ReplyBytes > 0 {
			p.awaited[i]++
		}
		l := letter{send, i, history.NewStreamID(s.Client, send.Stream, life), uint32(len(*list) + 1)}
		*list = append(*list, l)
		p.history.Clients[l.id], p.history.Services[l.id] = new(history.ClientView), new(history.ServiceView)
	}
	return p
}

// content is a letter's body, or its reply's. It names the letter in its first bytes.
func (l letter) content(reply bool) []byte {
	size := l.Bytes
	var seed [32]byte
	if reply {
		size, seed[31] = l.ReplyBytes, 1
	}
	name := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(seed[:0], uint64(l.id)), l.number)
	body := make([]byte, max(size, len(name)))
	_, _ = rand.NewChaCha8(seed).Read(body)
	copy(body, name)
	return body
}

// recognise returns the letter whose content body is, or reports that it is nobody's.
func (p *post) recognise(body []byte, reply bool) (letter, bool) {
	if len(body) >= 12 {
		_, stream, life := history.StreamID(binary.BigEndian.Uint64(body)).Parts()
		number := int(binary.BigEndian.Uint32(body[8:]))
		if stream < len(p.sources) && life <= len(p.sources[stream].attachments) {
			list := p.sources[stream].messages
			if life > 0 {
				list = p.sources[stream].attachments[life-1].files
			}
			if number >= 1 && number <= len(list) && bytes.Equal(body, list[number-1].content(reply)) {
				p.world.meter.carried.Add(int64(len(body)))
				return list[number-1], true
			}
		}
	}
	p.world.witness.violate(history.Invented, "%d bytes arrived that nobody sent", len(body))
	return letter{}, false
}

func (p *post) record(l letter, change func(*history.ClientView, *history.ServiceView)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(p.history.Clients[l.id], p.history.Services[l.id])
}

// answer takes a letter's receipt or reply. It needs the lock.
func (p *post) answer(l letter) {
	p.awaited[l.index]--
	if p.awaited[l.index] != 0 {
		return
	}
	p.waits[l.index] = p.world.meter.elapsed() - l.At - l.ReplyAfter
	p.unanswered--
	if p.unanswered == 0 {
		close(p.answered)
	}
}

// conclude lets every service read what its inbox holds, and compares the two ends.
func (p *post) conclude(r *Result) {
	p.mu.Lock()
	r.setWaits(slices.Clone(p.waits))
	p.mu.Unlock()
	r.GivenUp = int(p.world.witness.replaced.Load())
	for _, i := range p.world.scenario.OfKind(scenario.Destination) {
		p.world.hosts[i].start()
	}
	time.Sleep(time.Second)
	p.mu.Lock()
	defer p.mu.Unlock()
	_, found := p.history.Check()
	r.Violations = append(found, p.world.witness.conclude()...)
	if calm := p.world.config.CalmFrom; calm > 0 {
		r.checkProgress(max(calm, p.world.witness.pathlessUntil().Add(recovery).Sub(MessagesStart)))
	}
}

func (r *Result) checkProgress(calmFrom time.Duration) {
	for i, wait := range r.Waits {
		send := r.Scenario.Sends[i]
		detail := fmt.Sprintf("%d bytes that %s sent at %.3fs", send.Bytes, r.Scenario.Streams[send.Stream].User, send.At.Seconds())
		switch {
		case wait == figures.Never:
			r.addViolation(Unanswered, detail+" had no answer")
		case send.At >= calmFrom && wait > calmWait, send.At+wait > calmFrom+backlogTime:
			r.addViolation(Slow, fmt.Sprintf("%s waited %.1fs", detail, wait.Seconds()))
		}
	}
}

// addViolation gives the detail of only the first of a kind.
func (r *Result) addViolation(kind history.Kind, detail string) {
	if i := slices.IndexFunc(r.Violations, func(v history.Violation) bool { return v.Kind == kind }); i >= 0 {
		r.Violations[i].Count++
	} else {
		r.Violations = append(r.Violations, history.Violation{Kind: kind, Count: 1, Detail: detail})
	}
}

func (p *post) inboxAddress(host int) string {
	h := p.world.hosts[host]
	return fmt.Sprintf("%v@%v:%d", h.identity.ID(), h.machine.Addr(), inboxPort)
}
