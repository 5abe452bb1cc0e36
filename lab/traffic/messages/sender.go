package messages

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
	"lanternpost/lab/resume"
	"lanternpost/lab/traffic"
)

// retryPause follows a refusal that a retry at once would only meet again.
const retryPause = 500 * time.Millisecond

// sender plays one stream's schedule. To outlive its host, it stores its outbox and the stream's state before it sends.
type sender struct {
	*Host
	index    int
	schedule Stream
	fail     context.CancelCauseFunc
	next     uint32 // the first message never sent
	numbered uint64 // the stream's own number for the latest message sent

	lock     sync.Mutex
	stream   *lanternpost.Stream
	mark     bookmark
	advanced time.Time // when mark last moved on
	flying   []flight
	received uint64            // the last reply in the journal
	reply    lanternpost.Reply // that one, if this stream has given it
	losses   uint32            // how many of the state's the journal has
	noted    uint64            // the last receipt in the journal, by the stream's numbering
	// maybeSaved holds the messages of the outbox that an earlier attempt may have saved.
	maybeSaved map[uint32]bool
}

type flight struct {
	sent     journal.Event
	delivery *lanternpost.Delivery
}

func (f flight) outcome(kind journal.Kind) journal.Event {
	return journal.Event{Kind: kind, Tag: f.sent.Tag, Number: f.delivery.Number(), Digest: f.sent.Digest}
}

// note adds an event about the stream, or about the message that it tags, to the journal.
func (s *sender) note(e journal.Event) {
	e.Tag.Stream = s.mark.ID
	if s.Public {
		e.Stream = s.stream.ID()
	}
	s.Note(e)
}

func (s *sender) digest(body []byte) string {
	if !s.Public {
		return ""
	}
	return journal.Digest(body)
}

func (s *sender) run(ctx context.Context, opened func()) error {
	if s.schedule.Cold() && !traffic.Sleep(ctx, time.Until(s.Zero().Add(s.schedule.OpensAt))) {
		return nil
	}
	s.recall()
	for ctx.Err() == nil {
		if err := s.open(); err != nil {
			return err
		}
		cause := s.play(ctx, opened)
		s.conclude(cause)
		if !errors.Is(cause, errTurnover) && !errors.Is(cause, lanternpost.ErrForked) {
			traffic.Sleep(ctx, retryPause)
		}
	}
	return nil
}

// recall finds where earlier lives left off. The journal stands for the user, who does
// not type a message again, and the disk for the phone, which may have forgotten it.
func (s *sender) recall() {
	s.mark, s.maybeSaved, s.next = s.disk.found[s.index], map[uint32]bool{}, 1
	s.losses = s.mark.State.Losses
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
	inbox, address := s.Inbox(s.schedule.Destination)
	client, err := s.Client(s.schedule.User)
	if err != nil {
		return err
	}
	remembers := s.stream != nil && s.mark.ID != 0
	from := rig.Resumption{IsNew: s.mark.ID == 0, Earlier: s.stream, OnLoss: s.tell, EndsAtRefusal: true}
	if s.mark.ID == 0 {
		to, err := message.ParseAddress(address)
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.mark.Fetching, s.losses, from.Earlier = lanternpost.File{}, 0, nil
		s.mark.Attached, s.mark.ID, s.mark.State = 0, history.NewStreamID(s.Index, s.index, s.lives[s.index]+1), message.NewState(to, time.Now())
		s.mu.Unlock()
	}
	s.lock.Lock()
	defer s.lock.Unlock()
	from.State = s.mark.State
	if s.stream, err = resume.With(client, from); err != nil {
		return err
	}
	s.received, s.numbered, s.reply = s.mark.State.Received(), s.mark.State.Saved.Number, lanternpost.Reply{}
	opened := journal.Event{Kind: journal.Opened, Name: s.schedule.Name, Peer: inbox, Number: s.received, Size: s.numbered}
	if remembers {
		opened.Text = journal.WithItsMemory
	}
	s.note(opened)
	s.abandonForgotten()
	return s.save()
}

// save stores no state that has passed a loss which the journal lacks.
func (s *sender) save() error {
	if s.mark.State.Losses > s.losses {
		return nil
	}
	return s.disk.save(s.mark)
}

// tell comes before the stream sends anything to a restored inbox.
func (s *sender) tell(loss *message.Loss, passed message.State) {
	s.lock.Lock()
	defer s.lock.Unlock()
	if s.bookmark(); loss != nil {
		s.note(toldLost(loss))
	}
	s.losses = passed.Losses
	s.bookmark()
}

// abandonForgotten gives up the messages that nothing can answer any more.
func (s *sender) abandonForgotten() {
	var lost []journal.Event
	s.mu.Lock()
	for i, fate := range s.ledger.Fates[s.index][:s.next-1] {
		number, replyMayCome := uint32(i+1), fate.SavedAt != 0 && fate.Stream == s.mark.ID
		if fate.Open(s.schedule.Messages[i]) && !replyMayCome && !slices.Contains(s.mark.Outbox, number) {
			lost = append(lost, journal.Event{Kind: journal.Abandoned, Tag: journal.Tag{Number: number}})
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
	uploaded := make(chan struct{})
	if s.Public {
		helpers.Go(func() {
			if err := s.upload(ctx); err != nil {
				end(err)
			}
			close(uploaded)
		})
	}
	end(s.sendAll(ctx, &helpers, uploaded))
	cause := s.causeOf(context.Cause(ctx))
	_ = s.stream.Close() // each delivery has its own outcome
	helpers.Wait()
	return cause
}

// causeOf returns why the stream has ended, if that is all that an error says.
func (s *sender) causeOf(err error) error {
	if status := s.stream.Status(); errors.Is(err, lanternpost.ErrStreamClosed) && status.Connection == lanternpost.Ended {
		return status.Problem
	}
	return err
}

func (s *sender) sendAll(ctx context.Context, helpers *sync.WaitGroup, uploaded <-chan struct{}) error {
	s.lock.Lock()
	outbox := slices.Clone(s.mark.Outbox)
	s.lock.Unlock()
	for _, number := range outbox {
		if err := s.send(ctx, helpers, number); err != nil {
			return err
		}
	}
	zero := s.Zero()
	turnAt := time.Duration(math.MaxInt64)
	if s.Turnover > 0 {
		turnAt = max(time.Since(zero), 0) + time.Duration(rand.ExpFloat64()*float64(s.Turnover))
	}
	for {
		due := time.Duration(math.MaxInt64)
		if int(s.next) <= len(s.schedule.Messages) && !s.isOver() {
			due = s.schedule.Messages[s.next-1].At
		} else if s.Public {
			<-uploaded
			if s.stream.Flush(ctx) == nil && ctx.Err() == nil {
				s.note(journal.Event{Kind: journal.Finished})
			}
		}
		if !traffic.Sleep(ctx, time.Until(zero.Add(min(due, turnAt)))) {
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

var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (s *sender) send(ctx context.Context, helpers *sync.WaitGroup, number uint32) error {
	m := s.schedule.Messages[number-1]
	f := Frame{Tag: journal.Tag{Stream: s.mark.ID, Number: number, Reply: m.Reply}, ReplyBytes: uint32(m.ReplyBytes)}
	if m.ReplyAfter > 0 {
		f.ReplyAt = m.At + m.ReplyAfter
	}
	room := bodies.Get().(*[]byte)
	defer bodies.Put(room) // the stream keeps a copy
	*room = f.bodyIn(*room, int(m.Bytes))
	body := *room
	s.numbered++
	sent := journal.Event{Kind: journal.Sent, Tag: journal.Tag{Number: number}, Number: s.numbered, Digest: s.digest(body)}
	sent.Ends, _ = s.Route(s.schedule)
	s.note(sent)
	key := ""
	if s.schedule.Keyed {
		key = strconv.Itoa(int(number))
	}
	delivery, err := s.stream.SendKeyed(ctx, key, body)
	if err != nil {
		return err
	}
	s.lock.Lock()
	s.flying = append(s.flying, flight{sent, delivery})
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
	state := resume.State(s.stream)
	for len(s.flying) > 0 && s.flying[0].delivery.Number() <= state.Saved.Number && s.flying[0].delivery.Wait(context.Background()) == nil {
		saved := s.flying[0].outcome(journal.Saved)
		_, saved.Span = s.Route(s.schedule)
		s.note(saved)
		delete(s.maybeSaved, saved.Tag.Number)
		s.noted, s.flying = s.flying[0].delivery.Number(), s.flying[1:]
	}
	if state.Losses == s.losses && state.Received() == s.received && state.Saved.Number == max(s.noted, s.mark.State.Saved.Number) && time.Since(s.advanced) >= s.Lag {
		s.advanced = time.Now()
		s.mark.Outbox, s.mark.State = s.mark.Outbox[state.Saved.Number-s.mark.State.Saved.Number:], state
	}
	if err := s.save(); err != nil {
		s.fail(err)
	} else if s.mark.State.Received() == s.received {
		s.stream.Keep(s.reply)
	}
}

// receive takes replies, and is the first to learn that the stream has ended.
func (s *sender) receive(ctx context.Context, opened func()) error {
	if !s.schedule.Cold() { // the question can take a round trip of its own, for which a first reply would lie unread
		if _, err := s.stream.Waiting(ctx); err != nil {
			return err
		}
	}
	for opened(); ; {
		if err := s.download(ctx); err != nil {
			return err
		}
		reply, err := s.stream.Receive(ctx)
		if err != nil {
			return err
		}
		at := time.Now()
		s.lock.Lock()
		s.received, s.reply = s.received+1, reply
		s.noteReply(reply, at)
		s.bookmark()
		s.lock.Unlock()
	}
}

func (s *sender) noteReply(reply lanternpost.Reply, at time.Time) {
	if reply.Withdrawn {
		s.note(journal.Event{Kind: journal.Withdrawn, Number: s.received, Key: reply.ID})
		return
	}
	if reply.File != nil {
		s.note(journal.Event{Kind: journal.Announced, Number: s.received, Key: reply.ID, Digest: reply.File.Name})
		s.mark.Fetching, s.advanced = *reply.File, time.Time{}
		return
	}
	f, intact := ParseFrame(reply.Body)
	if !intact || f.Stream != s.mark.ID || f.ReplyBytes != isReply {
		s.note(journal.Event{Kind: journal.Corrupt})
	}
	received := journal.Event{Kind: journal.Received, Time: at, Tag: f.Tag, Span: f.ReplyAt, Number: s.received, Digest: s.digest(reply.Body)}
	if s.Public {
		received.Key = reply.ID
	}
	s.note(received)
}

// endings are the causes that are counted apart. Others' texts may differ from stream to stream.
var endings = []error{message.ErrForked, message.ErrFull, message.ErrQuota, message.ErrExpired, message.ErrForgotten}

// conclude decides, for a stream that has ended, what to send again and where.
func (s *sender) conclude(cause error) {
	s.bookmark()
	if s.noted > s.mark.State.Saved.Number { // the state jumped, so bookmark could not follow it
		s.mark.Outbox = s.mark.Outbox[s.noted-s.mark.State.Saved.Number:]
	}
	for _, f := range s.flying {
		if !errors.Is(f.delivery.Wait(context.Background()), lanternpost.ErrRefused) {
			s.maybeSaved[f.sent.Tag.Number] = true
		} else if !s.maybeSaved[f.sent.Tag.Number] {
			s.note(f.outcome(journal.Refused))
		}
	}
	s.flying, s.noted, s.mark.State = nil, 0, resume.State(s.stream)
	if errors.Is(cause, errTurnover) || errors.Is(cause, context.Canceled) {
		return
	}
	s.Logger.Info("a stream ended", "cause", cause)
	ended := journal.Event{Kind: journal.Ended, Text: "another error"}
	if i := slices.IndexFunc(endings, func(ending error) bool { return errors.Is(cause, ending) }); i >= 0 {
		ended.Text = endings[i].Error()
	} else if s.Public {
		ended.Name = cause.Error()
	}
	s.note(ended)
	switch {
	case errors.Is(cause, lanternpost.ErrForked) && !s.schedule.Keyed: // new numbers follow, under which a saved message would get a second ID
		s.mark.Outbox = slices.DeleteFunc(s.mark.Outbox, func(number uint32) bool { return s.maybeSaved[number] })
	case errors.Is(cause, lanternpost.ErrStreamExpired):
		s.mark.ID = 0
		clear(s.maybeSaved)
	}
}

func toldLost(loss *message.Loss) journal.Event {
	each := func(runs message.Runs) (numbers []uint64) {
		for _, run := range runs {
			for number := run[0]; number <= run[1]; number++ {
				numbers = append(numbers, number)
			}
		}
		return numbers
	}
	return journal.Event{Kind: journal.ToldLost, Numbers: each(loss.Messages), Files: uint32(loss.Files.Count()),
		Unchecked: each(loss.UncheckedMessages), UncheckedFiles: uint32(loss.UncheckedFiles.Count())}
}
