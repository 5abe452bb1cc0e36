package replay

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/lab/history"
	"lanternpost/lab/resume"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

// source is the app behind one stream. It keeps its state and its letters through its
// host's deaths, and sends again what has no receipt.
type source struct {
	scenario.Stream
	post        *post
	messages    []letter
	attachments []*uploads

	state message.State
	saved int // of the messages
}

// uploads are attachments that go one after another.
type uploads struct {
	files []letter
	saved int
}

func (s *source) run() {
	w := s.post.world
	if s.Cold() && s.await(w.ctx, s.OpensAt) != nil {
		return
	}
	for ; w.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		g := w.hosts[s.Client].gateway.Load()
		if g.ctx.Err() != nil {
			continue
		}
		if err := s.converse(g); g.ctx.Err() == nil {
			w.witness.violate(Failed, "%s: %v", s.Name, err)
			return
		}
	}
}

// await waits for a time in the scenario.
func (s *source) await(ctx context.Context, at time.Duration) error {
	select {
	case <-s.post.started:
		traffic.Sleep(ctx, at-s.post.world.meter.elapsed())
	case <-ctx.Done():
	}
	return ctx.Err()
}

// converse runs the stream for one life of its host.
func (s *source) converse(g *gateway) error {
	stream, err := s.open(g)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(g.ctx)
	deliveries := make(chan *lanternpost.Delivery, len(s.messages))
	unsaved := s.messages[s.saved:]
	group.Go(func() error { return s.send(ctx, stream, unsaved, deliveries) })
	group.Go(func() error { return s.takeReceipts(ctx, deliveries) })
	group.Go(func() error { return s.takeReplies(ctx, stream) })
	for _, queue := range s.attachments {
		group.Go(func() error { return s.upload(ctx, stream, queue) })
	}
	err = group.Wait()
	_ = stream.Close()
	for s.state = resume.State(stream); s.saved < int(s.state.Saved.Number); s.saved++ {
		s.recordReceipt(s.messages[s.saved])
	}
	return err
}

func (s *source) open(g *gateway) (*lanternpost.Stream, error) {
	user, err := g.user(s.User)
	switch {
	case err != nil:
		return nil, err
	case s.state == message.State{}:
		return user.OpenStream(s.post.inboxAddress(s.Destination))
	}
	return resume.Stream(user, s.state)
}

func (s *source) send(ctx context.Context, stream *lanternpost.Stream, letters []letter, deliveries chan<- *lanternpost.Delivery) error {
	defer close(deliveries)
	for _, l := range letters {
		if err := s.begin(ctx, l); err != nil {
			return err
		}
		delivery, err := stream.Send(ctx, l.content(false))
		if err != nil {
			return err
		}
		deliveries <- delivery
	}
	return nil
}

// begin waits until a letter is due, and records it as sent.
func (s *source) begin(ctx context.Context, l letter) error {
	if err := s.await(ctx, l.At); err != nil {
		return err
	}
	s.post.record(l, func(view *history.ClientView, _ *history.ServiceView) { view.Sent.Append(l.number) })
	return nil
}

func (s *source) recordReceipt(l letter) {
	s.post.record(l, func(view *history.ClientView, _ *history.ServiceView) {
		view.Saved.Append(l.number)
		s.post.answer(l)
	})
}

func (s *source) takeReceipts(ctx context.Context, deliveries <-chan *lanternpost.Delivery) error {
	for delivery := range deliveries {
		if err := delivery.Wait(ctx); err != nil {
			return err
		}
		s.recordReceipt(s.messages[s.saved])
		s.saved++
	}
	return nil
}

func (s *source) takeReplies(ctx context.Context, stream *lanternpost.Stream) error {
	for {
		reply, err := stream.Receive(ctx)
		if err != nil {
			return err
		}
		if l, known := s.post.recognise(reply.Body, true); known {
			s.post.record(l, func(view *history.ClientView, _ *history.ServiceView) {
				view.Received.Append(l.number)
				s.post.answer(l)
			})
		}
	}
}

func (s *source) upload(ctx context.Context, stream *lanternpost.Stream, queue *uploads) error {
	for ; queue.saved < len(queue.files); queue.saved++ {
		l := queue.files[queue.saved]
		if err := s.begin(ctx, l); err != nil {
			return err
		}
		content := l.content(false)
		_, err := stream.Attach(ctx, lanternpost.Attachment{Name: "file", Content: bytes.NewReader(content), Size: int64(len(content)), ResumeKey: fmt.Sprint(l.index)})
		if err != nil {
			return err
		}
		s.recordReceipt(l)
	}
	return nil
}
