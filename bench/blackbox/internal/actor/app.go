package actor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/lab/journal"
)

// App is a program on a Conversation, which may be killed at any instant. Several share one Dir.
type App struct {
	Name, Network, Inbox, Dir string
	Until                     time.Time
	OverFile                  string // ends the writing sooner, once it exists
}

// appLife is one run of an App.
type appLife struct {
	App
	talk *lanternpost.Conversation
	log  journal.Log
}

var errDeclined = errors.New("the app could not store it")

// Run writes until a.Until, empties the outbox, and takes replies until ctx ends.
func (a App) Run(ctx context.Context, log journal.Log) error {
	config, err := lanternpost.LoadConfig(a.Network)
	if err = errors.Join(err, os.MkdirAll(filepath.Join(a.Dir, "replies"), 0o700)); err != nil {
		return err
	}
	config.StateDir = filepath.Join(a.Dir, "client")
	client, err := lanternpost.New(config)
	if err != nil {
		return err
	}
	defer client.Close()
	l := &appLife{App: a, log: log}
	l.talk, err = client.OpenConversation(lanternpost.ConversationConfig{
		Path: filepath.Join(a.Dir, "conversation"), Inbox: a.Inbox,
		OnLoss: func(loss *lanternpost.Loss) error {
			l.note(journal.Event{Kind: journal.ToldLost, Text: loss.Error()})
			return nil
		},
		OnSaved: func(part lanternpost.Saved) error {
			l.note(journal.Event{Kind: journal.PartSaved, Name: part.Letter, Number: part.Message, Text: part.Name})
			return nil
		},
	})
	if err != nil {
		return err
	}
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error { return l.writeAll(ctx) })
	work.Go(func() error { l.read(ctx); return nil })
	return work.Wait()
}

func (l *appLife) note(e journal.Event) {
	e.Stream = l.talk.ID()
	l.log.Add(e)
}

func (l *appLife) isOver() bool {
	_, err := os.Stat(l.OverFile)
	return err == nil || time.Now().After(l.Until)
}

// try makes a call for a user who often gives up. It records any other failure, since a call must outlast every fault.
func (l *appLife) try(ctx context.Context, call func(context.Context) error) (succeeded bool) {
	limits := []time.Duration{30 * time.Millisecond, 400 * time.Millisecond, 5 * time.Second, time.Minute, time.Minute}
	ctx, cancel := context.WithTimeout(ctx, rand.N(limits[rand.IntN(len(limits))]))
	defer cancel()
	err := call(ctx)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errDeclined) && !errors.Is(err, lanternpost.ErrLetterCancelled) {
		l.note(journal.Event{Kind: journal.AppFailed, Text: err.Error()})
	}
	return err == nil
}

func (l *appLife) read(ctx context.Context) {
	for pause(ctx, 300*time.Millisecond) {
		options := lanternpost.ReceiveOptions{Has: l.has, Into: filepath.Join(l.Dir, "files"), All: rand.IntN(15) == 0, Follow: !l.isOver() && rand.IntN(3) == 0}
		l.try(ctx, func(ctx context.Context) error { return l.talk.Receive(ctx, options, l.store) })
	}
}

func (l *appLife) pathOf(reply string) string { return filepath.Join(l.Dir, "replies", reply) }

func (l *appLife) has(reply string) (bool, error) {
	_, err := os.Stat(l.pathOf(reply))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err == nil { // a kill may have come before this was recorded
		l.note(journal.Event{Kind: journal.Stored, Key: reply})
	}
	return err == nil, err
}

func (l *appLife) store(reply lanternpost.Received) (err error) {
	if reply.Seen {
		l.note(journal.Event{Kind: journal.HandedAgain, Key: reply.ID})
		return nil
	}
	if reply.Path != "" {
		if reply.Body, err = os.ReadFile(reply.Path); err != nil {
			return fmt.Errorf("a reply's file: %w", err)
		}
	}
	l.note(journal.Event{Kind: journal.Handed, Key: reply.ID, Digest: journal.Digest(reply.Body)})
	if rand.IntN(40) == 0 {
		return errDeclined
	} else if err = os.WriteFile(l.pathOf(reply.ID), nil, 0o600); err == nil {
		l.note(journal.Event{Kind: journal.Stored, Key: reply.ID})
	}
	return err
}
