package library_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// record is all that a chat app stores, in one transaction.
type record struct {
	Secret  string            // the state
	Outbox  map[uint64]string // by the message's number
	Last    uint64            // the number of the last message that it has put there
	Replies []string
}

// chatApp follows the steps in the comment of Stream.State, with goroutines that send, wait and receive.
type chatApp struct {
	stream     *lanternpost.Stream
	crash      context.CancelFunc
	deliveries sync.Map // by the message's number

	mu sync.Mutex
	record
	State   lanternpost.StreamState
	disk    []byte
	commits int // that are left before it crashes
}

// commit makes a change, and stores the state with it if that is safe.
func (a *chatApp) commit(change func()) (done bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.commits--; a.commits < 0 {
		a.crash()
		return false
	}
	time.Sleep(time.Millisecond) // in which receipts and replies arrive
	change()
	a.saveState()
	a.disk = testkit.Must(json.Marshal(a.record))
	return true
}

func (a *chatApp) saveState() {
	state, problem := a.stream.State(), a.stream.Status().Problem
	leapt := errors.Is(problem, lanternpost.ErrForked) || errors.Is(problem, lanternpost.ErrInboxLost)
	if leapt {
		state = a.stream.State()
	}
	if state.Received() != uint64(len(a.Replies)) || state == a.State {
		return
	}
	outbox, next := map[uint64]string{}, state.Saved()+1
	for _, number := range slices.Sorted(maps.Keys(a.Outbox)) {
		if delivery, sent := a.deliveries.Load(number); leapt && (!sent || delivery.(*lanternpost.Delivery).Wait(context.Background()) != nil) || !leapt && number > state.Saved() {
			outbox[next], next = a.Outbox[number], next+1
		}
	}
	if leapt {
		a.deliveries.Clear() // their numbers are no longer the outbox's
	}
	a.State, a.Secret, a.Outbox, a.Last = state, state.Export(), outbox, next-1
}

func (a *chatApp) run(ctx context.Context, total uint64) {
	var running sync.WaitGroup
	defer running.Wait()
	next, last, have := a.State.Saved()+1, a.Last, uint64(len(a.Replies))
	running.Go(func() {
		for ; have < total; have++ {
			reply, err := a.stream.Receive(ctx)
			if err != nil || !a.commit(func() { a.Replies = append(a.Replies, string(reply.Body)) }) {
				return
			}
			a.stream.Keep(reply.Number)
		}
	})
	for ; next <= total; next++ {
		text := fmt.Sprint("text ", next)
		if next <= last {
			a.mu.Lock()
			text = a.Outbox[next]
			a.mu.Unlock()
		} else if !a.commit(func() { a.Outbox[next], a.Last = text, next }) {
			return
		}
		delivery := testkit.Must(a.stream.Send(context.WithoutCancel(ctx), []byte(text)))
		a.deliveries.Store(next, delivery)
		running.Go(func() {
			if delivery.Wait(ctx) == nil {
				a.commit(func() {})
			}
		})
	}
}

func TestTheOutboxStepsLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	const total = 60
	network, ctx, random := sharedNetwork(t), testkit.Context(t), rand.New(rand.NewPCG(1, 2))
	client := network.NewClient(t)
	stream := openStream(t, client, network.InboxAddress)
	disk := testkit.Must(json.Marshal(record{Secret: stream.State().Export(), Outbox: map[uint64]string{}}))
	testkit.Must(stream.Waiting(ctx))
	stream.Close()
	var want []string
	for number := range total {
		want = append(want, fmt.Sprint("text ", number+1))
		testkit.Must(network.Inbox.Reply(ctx, streamID(stream), []byte(want[number]), ""))
	}
	for done := false; !done; {
		app := &chatApp{disk: disk, commits: 1 + random.IntN(30)}
		testkit.Must(0, json.Unmarshal(disk, &app.record))
		app.State = testkit.Must(lanternpost.ParseStreamState(app.Secret))
		done = app.State.Saved() == total && len(app.Replies) == total
		if !slices.Equal(app.Replies, want[:len(app.Replies)]) || ctx.Err() != nil {
			t.Fatalf("the app has %d receipts, and the replies %q", app.State.Saved(), app.Replies)
		}
		var life context.Context
		life, app.crash = context.WithCancel(ctx)
		app.stream = testkit.Must(client.ResumeStream(app.State))
		testkit.Must(app.stream.Waiting(ctx))
		app.run(life, total)
		app.stream.Close()
		disk = app.disk
	}
	var got []string
	for _, m := range received(ctx, stream) {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, want) {
		t.Errorf("the inbox has %q", got)
	}
}

func TestTheOutboxStepsHoldWhenAStreamEndsWithAReplyInHand(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	for _, end := range []error{lanternpost.ErrStreamClosed, lanternpost.ErrForked} {
		other := openStream(t, client, network.InboxAddress)
		app := &chatApp{State: other.State(), record: record{Outbox: map[uint64]string{1: "own"}, Last: 1}, commits: 1}
		testkit.Must(0, testkit.Must(other.Send(ctx, []byte("other"))).Wait(ctx))
		testkit.Must(network.Inbox.Reply(ctx, streamID(other), []byte("reply"), ""))
		other.Close()

		app.stream = testkit.Must(client.ResumeStream(app.State))
		reply, want := testkit.Must(app.stream.Receive(ctx)), map[uint64]string{1: "own"}
		if errors.Is(end, lanternpost.ErrForked) {
			delivery := testkit.Must(app.stream.Send(ctx, []byte("own")))
			app.deliveries.Store(uint64(1), delivery)
			<-delivery.Done()
			want = map[uint64]string{2: "own"}
		}
		app.stream.Close()
		app.commit(func() { app.Replies = append(app.Replies, string(reply.Body)) })
		if app.State.Received() != 1 || !maps.Equal(app.Outbox, want) {
			t.Errorf("after %v, the state has %d replies, and the outbox is %v", end, app.State.Received(), app.Outbox)
		}
	}
}
