package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/base/hugepages"
)

// forward is the service of the users command. It sends each message on to the stream whose ID
// it starts with, and then deletes it. It checks and deletes each file. It has a reader for each shard.
type forward struct {
	Dir     string        `required:"" help:"The inbox's folder."`
	Part    int           `help:"Which of several such services this is, from 0."`
	Parts   int           `default:"1" help:"How many there are. They divide the shards' reading."`
	Library bool          `help:"Open the inbox in this process, in place of calling the HTTP API."`
	Serial  bool          `help:"Read, reply to and delete one page at a time, in place of doing all three at once."`
	Idle    time.Duration `default:"20s" help:"End after this long without a message, once there has been one."`
	Report  time.Duration `help:"How often to print what each stage has done."`
}

const (
	// pagesAhead is how far a stage may get ahead of the next.
	pagesAhead = 128
	// deletesAtOnce leaves a process memory for the reader's pages.
	deletesAtOnce = 4
	filesAtOnce   = 64
)

// worker reads and deletes one shard's messages, and sends its streams their replies.
type worker struct {
	forward
	inbox        service
	content      []byte // of which every file is a part
	consumer     string
	shard        int
	given, files *atomic.Int64 // to all workers
	stages       *stages

	unanswered, answered chan parcel
	replies              uint64 // the serial of the last
}

// parcel is some messages that one worker has read.
type parcel struct {
	messages []inbox.Message
	from     *worker
}

func (f forward) Run(ctx context.Context) error {
	hugepages.Use(hugepages.NoLimit)
	if !f.Library { // which fits them itself
		go fitThreads()
	}
	in, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer in.Close()
	var status inbox.Status
	askStatus := func() error {
		return retry(ctx, func() (err error) {
			status, err = in.Status(ctx)
			return err
		})
	}
	if err := askStatus(); err != nil {
		return err
	}
	var given, files atomic.Int64
	content := noise(2 * largestFile)
	consumer := inbox.TemporaryConsumer + rand.Text() // a run that reads ahead starts from all that is held
	working, stop := context.WithCancel(ctx)
	defer stop()
	stages, workers := new(stages), make([]*worker, status.Shards)
	go stages.report(working, f.Report)
	for i := range workers {
		workers[i] = &worker{
			forward: f, inbox: in, content: content, consumer: consumer, shard: i + 1, given: &given, files: &files, stages: stages,
			unanswered: make(chan parcel, pagesAhead*len(workers)), answered: make(chan parcel, pagesAhead*len(workers)),
		}
	}
	if err := work(working, workers); err != nil {
		return err
	}
	fmt.Printf("forwarded %d messages: each came once, in order; checked %d files\n", given.Load()-files.Load(), files.Load())
	if err = askStatus(); err == nil && status.Bytes != status.Remembered {
		err = fmt.Errorf("the inbox still holds %d bytes of messages and replies", status.Bytes-status.Remembered)
	}
	fmt.Printf("the inbox remembers %d bytes\n", status.Remembered)
	return err
}

// work runs every shard's stages. Each takes all that the one before has finished, and ends after it.
func work(ctx context.Context, workers []*worker) error {
	stages, ctx := errgroup.WithContext(ctx)
	var reading, replying sync.WaitGroup
	reading.Add(len(workers))
	replying.Add(len(workers))
	for _, w := range workers {
		stages.Go(func() error {
			defer reading.Done()
			if (w.shard-1)%w.Parts != w.Part {
				return nil
			}
			return w.read(ctx, func(page []inbox.Message) error { return w.handOn(ctx, page, workers) })
		})
		stages.Go(func() error {
			defer replying.Done()
			return w.replyInTurn(ctx)
		})
		if !w.Serial {
			stages.Go(func() error { return w.deleteInTurn(ctx) })
		}
	}
	reading.Wait()
	for _, w := range workers {
		close(w.unanswered)
	}
	replying.Wait()
	for _, w := range workers {
		close(w.answered)
	}
	return stages.Wait()
}

// handOn gives each message to the worker of its recipient's shard.
func (w *worker) handOn(ctx context.Context, page []inbox.Message, workers []*worker) error {
	parts := map[int][]inbox.Message{}
	for _, m := range page {
		shard := inbox.ShardOf(inbox.StreamID(m.Body), len(workers))
		parts[shard] = append(parts[shard], m)
	}
	for shard, part := range parts {
		pass(ctx, workers[shard-1].unanswered, parcel{part, w})
	}
	for i := 0; w.Serial && i < len(parts); i++ {
		select {
		case <-w.answered:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func pass(ctx context.Context, to chan<- parcel, p parcel) {
	select {
	case to <- p:
	case <-ctx.Done():
	}
}

// gathered yields all the parcels that are waiting, and their messages.
func gathered(queue <-chan parcel) iter.Seq2[[]parcel, []inbox.Message] {
	return func(yield func([]parcel, []inbox.Message) bool) {
		for first := range queue {
			parcels, messages := []parcel{first}, slices.Clip(first.messages)
			for range len(queue) {
				next := <-queue
				parcels, messages = append(parcels, next), append(messages, next.messages...)
			}
			if !yield(parcels, messages) {
				return
			}
		}
	}
}

// replyInTurn makes all the replies to one shard's streams. So a shard that is late holds up no other's, and a call
// is repeated before its streams have had so many later keys that its own are forgotten.
func (w *worker) replyInTurn(ctx context.Context) error {
	for parcels, messages := range gathered(w.unanswered) {
		if err := w.reply(ctx, messages); err != nil {
			return err
		}
		for _, p := range parcels {
			pass(ctx, p.from.answered, p)
		}
	}
	return nil
}

func (w *worker) deleteInTurn(ctx context.Context) error {
	for _, messages := range gathered(w.answered) {
		if err := w.delete(ctx, messages); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) next(ctx context.Context, step inbox.Step) (page []inbox.Message, _ error) {
	defer func(began time.Time) {
		if step.Wait > 0 {
			w.stages.reading.note(len(page), began)
		} else {
			w.stages.deleting.note(len(step.Ack), began)
		}
	}(time.Now())
	err := retry(ctx, func() (err error) {
		page, err = w.inbox.Next(ctx, w.consumer, step)
		return err
	})
	return page, err
}

// read hands on every page, having checked that each stream's messages come once and in order.
func (w *worker) read(ctx context.Context, handle func([]inbox.Message) error) error {
	last := map[inbox.StreamID]uint64{}
	var checking errgroup.Group
	checking.SetLimit(filesAtOnce)
	given, givenAt := int64(0), time.Now()
	for step := (inbox.Step{Delete: w.Serial, Shard: w.shard, Wait: readWait}); ; {
		page, err := w.next(ctx, step)
		if err != nil {
			return err
		} else if now := w.given.Add(int64(len(page))); now != given {
			given, givenAt = now, time.Now()
		} else if given > 0 && time.Since(givenAt) >= w.Idle {
			return checking.Wait()
		}
		step.Ack = inbox.Refs(page)
		for _, m := range page {
			if m.Attachment != nil {
				checking.Go(func() error { return w.takeFile(ctx, m) })
			} else if last[m.Stream]++; m.Number != last[m.Stream] || len(m.Body) < len(inbox.StreamID{}) {
				return errors.New("a message is missing, repeated or out of order; the inbox must start empty")
			}
		}
		if err := handle(slices.DeleteFunc(page, func(m inbox.Message) bool { return m.Attachment != nil })); err != nil {
			return err
		}
		if w.Serial { // the next step deletes the files
			if err := checking.Wait(); err != nil {
				return err
			}
		}
	}
}

func (w *worker) takeFile(ctx context.Context, m inbox.Message) error {
	w.files.Add(1)
	if err := retry(ctx, func() error { return checkFile(ctx, w.inbox, m, w.content) }); err != nil {
		return err
	}
	return w.delete(ctx, []inbox.Message{m})
}

// reply forwards messages in several calls at once. All for one stream go in order.
func (w *worker) reply(ctx context.Context, messages []inbox.Message) error {
	parts := make([][]inbox.Outgoing, 2*len(messages)/inbox.MaxPage+1)
	if len(messages) <= inbox.MaxPage {
		parts = parts[:1]
	}
	for _, m := range messages {
		to := inbox.StreamID(m.Body)
		part := &parts[int(to[0])%len(parts)]
		w.replies = max(w.replies+1, uint64(time.Now().UnixMicro())) // about the same in every part
		*part = append(*part, inbox.Outgoing{Stream: to, Body: m.Body, Key: m.ID.String(), Serial: w.replies, Erase: true})
	}
	var calls errgroup.Group
	for _, part := range parts {
		calls.Go(func() error {
			for replies := range slices.Chunk(part, inbox.MaxPage) {
				if err := retry(ctx, func() error {
					defer w.stages.replying.note(len(replies), time.Now())
					results, err := w.inbox.ReplyAll(ctx, replies)
					if i := slices.IndexFunc(results, func(sent inbox.Sent) bool { return sent.Err != nil }); i >= 0 {
						return results[i].Err
					}
					return err
				}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// delete makes several calls at once, since each takes about five round trips between replicas.
func (w *worker) delete(ctx context.Context, messages []inbox.Message) error {
	var calls errgroup.Group
	calls.SetLimit(deletesAtOnce)
	for part := range slices.Chunk(messages, inbox.MaxPage) {
		calls.Go(func() error {
			_, err := w.next(ctx, inbox.Step{Ack: inbox.Refs(part), Delete: true, Shard: w.shard, Limit: 1})
			return err
		})
	}
	return calls.Wait()
}
