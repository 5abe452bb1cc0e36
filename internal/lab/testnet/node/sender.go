package node

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/testnet/journal"
	"lanternpost/internal/lab/testnet/plan"
)

// retryPause follows a refusal that a retry at once would only meet again.
const retryPause = 500 * time.Millisecond

// sender plays one stream's schedule as a careful application would: it stores its
// outbox before it sends, and retries by the rules that the client package states.
type sender struct {
	*users
	index    int
	schedule plan.Stream
	person   *person
	next     uint32 // the first message never sent

	lock     sync.Mutex
	stream   *lanternpost.Stream
	mark     bookmark
	flying   []flight
	received uint64 // the last reply in the journal
	noted    uint64 // the last receipt in the journal, by the stream's numbering
	// maybeSaved holds the messages of the outbox that an earlier attempt may have saved.
	maybeSaved map[uint32]bool
}

type flight struct {
	number   uint32
	delivery *lanternpost.Delivery
}

// run returns only if the test itself cannot go on. It calls opened once the inbox has answered.
func (s *sender) run(ctx context.Context, opened func()) error {
	if s.schedule.Cold() && !sleep(ctx, time.Until(s.zero().Add(s.schedule.OpensAt))) {
		return nil
	}
	s.recall()
	for opened = sync.OnceFunc(opened); ctx.Err() == nil; {
		if err := s.open(); err != nil {
			return err
		}
		cause := s.play(ctx, opened)
		s.conclude(cause)
		if !errors.Is(cause, errTurnover) && !errors.Is(cause, lanternpost.ErrForked) {
			sleep(ctx, retryPause)
		}
	}
	return nil
}

// recall finds where earlier lives left off. The journal stands for the user, who does
// not type a message again, and the disk for the phone, which may have forgotten it.
func (s *sender) recall() {
	s.mark, s.maybeSaved, s.next = s.disk.found[s.index], map[uint32]bool{}, 1
	for _, number := range s.mark.Outbox {
		s.maybeSaved[number], s.next = true, number+1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, fate := range s.ledger.Fates[s.index] {
		if fate.SentAt != 0 {
			s.next = max(s.next, uint32(i+2))
		}
	}
}

func (s *sender) open() error {
	client, err := s.person.client()
	if err != nil {
		return err
	}
	if s.mark.ID != 0 {
		s.stream, err = client.ResumeStream(s.mark.State)
	} else if s.stream, err = client.OpenStream(s.atlas.Inboxes[s.schedule.Destination]); err == nil {
		s.mu.Lock()
		s.mark.ID, s.mark.State = history.NewStreamID(s.Index, s.index, s.lives[s.index]+1), s.stream.State()
		s.mu.Unlock()
	}
	if err != nil {
		return err
	}
	s.received = s.mark.State.Received()
	s.note(journal.Event{Kind: journal.Resumed, Stream: s.mark.ID, At: time.Now().UnixNano(), Value: s.received})
	s.abandonForgotten()
	return s.disk.save(s.mark)
}

// abandonForgotten gives up the messages that nothing can answer any more.
func (s *sender) abandonForgotten() {
	var lost []journal.Event
	s.mu.Lock()
	for i, fate := range s.ledger.Fates[s.index][:s.next-1] {
		number, replyMayCome := uint32(i+1), fate.SavedAt != 0 && fate.Stream == s.mark.ID
		if fate.Open(s.schedule.Messages[i]) && !replyMayCome && !slices.Contains(s.mark.Outbox, number) {
			lost = append(lost, journal.Event{Kind: journal.Abandoned, Stream: s.mark.ID, Number: number})
		}
	}
	s.mu.Unlock()
	for _, e := range lost {
		s.note(e)
	}
}

var errTurnover = errors.New("time for a new circuit")

// play sends until the stream ends, and returns why it did.
func (s *sender) play(ctx context.Context, opened func()) error {
	ctx, end := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	helpers.Go(func() { end(s.receive(ctx, opened)) })
	end(s.sendAll(ctx, &helpers))
	_ = s.stream.Close() // each delivery has its own outcome
	helpers.Wait()
	return context.Cause(ctx)
}

func (s *sender) sendAll(ctx context.Context, helpers *sync.WaitGroup) error {
	s.lock.Lock()
	outbox := slices.Clone(s.mark.Outbox)
	s.lock.Unlock()
	for _, number := range outbox {
		if err := s.send(ctx, helpers, number); err != nil {
			return err
		}
	}
	zero := s.zero()
	turnAt := time.Duration(math.MaxInt64)
	if s.turnover > 0 {
		turnAt = max(time.Since(zero), 0) + time.Duration(rand.ExpFloat64()*float64(s.turnover))
	}
	for {
		due := time.Duration(math.MaxInt64)
		if int(s.next) <= len(s.schedule.Messages) {
			due = s.schedule.Messages[s.next-1].At
		}
		if !sleep(ctx, time.Until(zero.Add(min(due, turnAt)))) {
			return nil
		}
		if turnAt < due {
			turnAt += time.Second
			if s.idle() {
				return errTurnover
			}
			continue
		}
		s.lock.Lock()
		s.mark.Outbox = append(s.mark.Outbox, s.next)
		s.bookmark()
		s.lock.Unlock()
		s.next++
		if err := s.send(ctx, helpers, s.next-1); err != nil {
			return err
		}
	}
}

// idle reports whether the latest message has had its answer.
func (s *sender) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next == 1 || !s.ledger.Fates[s.index][s.next-2].Open(s.schedule.Messages[s.next-2])
}

func (s *sender) send(ctx context.Context, helpers *sync.WaitGroup, number uint32) error {
	m := s.schedule.Messages[number-1]
	sent := journal.Event{Kind: journal.Sent, Stream: s.mark.ID, Number: number, At: time.Now().UnixNano(), Entry: journal.NoHost, Exit: journal.NoHost}
	if r := s.person.route.Load(); r != nil {
		sent.Entry, sent.Exit = r.entry, r.exit
	}
	s.note(sent)
	f := frame{stream: sent.Stream, number: number, reply: m.Reply, replyBytes: uint32(m.ReplyBytes)}
	if m.ReplyAfter > 0 {
		f.replyAt = uint32((m.At + m.ReplyAfter).Milliseconds())
	}
	delivery, err := s.stream.Send(ctx, f.body(int(m.Bytes)))
	if err != nil {
		return err
	}
	s.lock.Lock()
	s.flying = append(s.flying, flight{number, delivery})
	s.lock.Unlock()
	helpers.Go(func() {
		<-delivery.Done()
		s.lock.Lock()
		defer s.lock.Unlock()
		s.bookmark()
	})
	return nil
}

// bookmark notes the receipts that have come, and saves the furthest state that the
// journal has caught up with.
func (s *sender) bookmark() {
	state := s.stream.State()
	for len(s.flying) > 0 && s.flying[0].delivery.Number() <= state.Saved() && s.flying[0].delivery.Wait(context.Background()) == nil {
		saved := journal.Event{Kind: journal.Saved, Stream: s.mark.ID, Number: s.flying[0].number, At: time.Now().UnixNano()}
		if r := s.person.route.Load(); r != nil {
			saved.Value = uint64(2 * (r.toExit + s.atlas.delay(int(r.exit), s.schedule.Destination)))
		}
		s.note(saved)
		delete(s.maybeSaved, saved.Number)
		s.noted, s.flying = s.flying[0].delivery.Number(), s.flying[1:]
	}
	if state.Received() == s.received && state.Saved() == max(s.noted, s.mark.State.Saved()) {
		s.mark.Outbox, s.mark.State = s.mark.Outbox[state.Saved()-s.mark.State.Saved():], state
	}
	if err := s.disk.save(s.mark); err != nil {
		s.fail(err)
	}
}

// receive takes replies, and is the first to learn that the stream has ended.
func (s *sender) receive(ctx context.Context, opened func()) error {
	if _, err := s.stream.Waiting(ctx); err != nil {
		return err
	}
	for opened(); ; {
		reply, err := s.stream.Receive(ctx)
		if err != nil {
			return err
		}
		at := time.Now().UnixNano()
		s.lock.Lock()
		s.noteReply(reply, at)
		s.received = reply.Number
		s.bookmark()
		s.lock.Unlock()
	}
}

func (s *sender) noteReply(reply lanternpost.Reply, at int64) {
	if reply.Withdrawn {
		s.note(journal.Event{Kind: journal.Withdrawn, Stream: s.mark.ID})
		return
	}
	f, intact := parseFrame(reply.Body)
	if !intact || f.stream != s.mark.ID || f.replyBytes != isReply {
		s.note(journal.Event{Kind: journal.Corrupt, Stream: s.mark.ID})
	}
	s.note(journal.Event{Kind: journal.Received, Stream: s.mark.ID, Number: f.number, At: at, Value: uint64(f.replyAt)<<32 | uint64(f.reply)})
}

// conclude decides, for a stream that has ended, what to send again and where.
func (s *sender) conclude(cause error) {
	s.bookmark()
	if s.noted > s.mark.State.Saved() { // the state jumped, so bookmark could not follow it
		s.mark.Outbox = s.mark.Outbox[s.noted-s.mark.State.Saved():]
	}
	for _, f := range s.flying {
		if !errors.Is(f.delivery.Wait(context.Background()), lanternpost.ErrRefused) {
			s.maybeSaved[f.number] = true
		} else if !s.maybeSaved[f.number] {
			s.note(journal.Event{Kind: journal.Refused, Stream: s.mark.ID, Number: f.number})
		}
	}
	s.flying, s.noted, s.mark.State = nil, 0, s.stream.State()
	if errors.Is(cause, errTurnover) || errors.Is(cause, context.Canceled) {
		return
	}
	s.logger.Info("a stream ended", "cause", cause)
	ending := slices.IndexFunc(journal.Endings, func(ending error) bool { return errors.Is(cause, ending) })
	s.note(journal.Event{Kind: journal.Ended, Stream: s.mark.ID, Value: uint64(ending)})
	switch {
	case errors.Is(cause, lanternpost.ErrForked): // new numbers follow, under which a saved message would be saved twice
		s.mark.Outbox = slices.DeleteFunc(s.mark.Outbox, func(number uint32) bool { return s.maybeSaved[number] })
	case errors.Is(cause, lanternpost.ErrInboxLost), errors.Is(cause, lanternpost.ErrStreamExpired):
		s.mark.ID = 0
		clear(s.maybeSaved)
	}
}
