package library_test

import (
	"context"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func fallAsleep(ctx context.Context, t *testing.T, client *lanternpost.Client, stream *lanternpost.Stream) {
	t.Helper()
	client.Sleep()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for status := range stream.Watch(ctx) {
		if status.Connection == lanternpost.Sleeping {
			return
		}
	}
	t.Fatal("the stream stays awake")
}

func TestAPhoneFetchesKeepsAndSleepsAgain(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	stream := openStream(t, client, network.InboxAddress)
	testkit.Must(stream.Waiting(ctx))
	fallAsleep(ctx, t, client, stream)
	for round := range uint64(2) {
		testkit.Must(network.Inbox.Reply(ctx, streamID(stream), []byte("answer"), ""))
		client.Wake()
		if waiting := testkit.Must(stream.Waiting(ctx)); waiting != 1 {
			t.Errorf("after Wake, %d replies wait", waiting)
		}
		reply := testkit.Must(stream.Receive(ctx))
		if round == 1 { // a thread that was still storing
			fallAsleep(ctx, t, client, stream)
		}
		stream.Keep(reply)
		if fallAsleep(ctx, t, client, stream); !testkit.Must(network.Inbox.Replies(ctx, streamID(stream), round, 1))[0].Taken {
			t.Errorf("round %d: the stream sleeps, and the inbox has not heard of Keep", round)
		}
	}

	delivery := testkit.Must(stream.Send(ctx, []byte("goodbye")))
	client.Sleep()
	if testkit.Must(0, delivery.Wait(ctx)); client.Status().State != lanternpost.Asleep {
		t.Errorf("after Send and Sleep the client is %s", client.Status().State)
	}
}

func TestAFlushThatIsUnderWayDoesNotUndoSleep(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.cfg.OnSaved = func(saved lanternpost.Saved) error {
		if saved.Message != 0 {
			p.client.Sleep()
		}
		return nil
	}
	talk := p.open()
	testkit.Must(p.stream.Waiting(testkit.Context(t)))
	testkit.Must(talk.Queue(letter("", "caption", "photo")))
	p.flushAndExpect(talk, "caption photo")
	for status := range p.stream.Watch(testkit.Context(t)) {
		if status.Connection == lanternpost.Sleeping {
			return
		}
	}
	t.Error("the client stays awake")
}
