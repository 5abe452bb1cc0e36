package main

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// BenchmarkATextBehindAFile times a conversation's text once a few megabytes of 50 have gone the same way, on each line of BenchmarkWaysIn.
func BenchmarkATextBehindAFile(b *testing.B) {
	video := load{pieces: 1, size: 50_000_000, contents: [][]byte{testkit.Random(50_000_000)}}
	for _, line := range grid() {
		b.Run(line.String(), func(b *testing.B) {
			network := lanterntest.New(b)
			for b.Loop() {
				b.StopTimer()
				newTrial(b, network, line).textBehind(video)
				b.StartTimer()
			}
			b.ReportMetric(float64(b.Elapsed()/time.Millisecond)/float64(b.N), "ms/op")
		})
	}
}

// textBehind runs the timer from the text's queueing or posting until its receipt or its handler.
func (t *trial) textBehind(video load) {
	ctx, stop := context.WithCancel(t.Context())
	moving, arrived := make(chan struct{}), make(chan struct{}, 2)
	move := sync.OnceFunc(func() { close(moving) })
	talk := testkit.Must(t.client().OpenConversation(lanternpost.ConversationConfig{
		Path: t.dir + "/conversation.toml", Inbox: t.network.InboxAddress, OnLoss: func(loss *lanternpost.Loss) error { return loss },
		OnSaved: func(lanternpost.Saved) error { arrived <- struct{}{}; return nil },
		OnProgress: func(file lanternpost.Progress) {
			if file.Done > 2<<20 {
				move()
			}
		},
	}))
	text := func() lanternpost.Letter { return lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello")} }
	testkit.Must(0, talk.Send(ctx, text(), nil))
	<-arrived
	t.saved()
	ended, write := make(chan error), func() { testkit.Must(talk.Queue(text())) }
	if t.line.Way == "up" {
		testkit.Must(talk.Queue(lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{{Content: bytes.NewReader(video.contents[0])}}}))
		go func() { ended <- talk.Flush(ctx) }()
	} else {
		t.post(video)
		write = func() { t.post(load{isText: true, contents: [][]byte{text().Text}}) }
		go func() {
			ended <- talk.Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: t.dir}, func(lanternpost.Received) error { arrived <- struct{}{}; return nil })
		}()
	}
	<-moving
	t.StartTimer()
	write()
	<-arrived
	t.StopTimer()
	if stop(); !errors.Is(<-ended, context.Canceled) {
		t.Error("the file was across before the text")
	}
	testkit.Must(0, talk.Close())
	t.saved()
}
