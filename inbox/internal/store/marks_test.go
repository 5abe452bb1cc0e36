package store

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// unplug returns a function that puts a process's marks back as they were at their last sync.
func unplug(p process) (cutPower func()) {
	var mu sync.Mutex
	var durable []byte
	f := &p.log.numbers
	f.syncFile = func(file *os.File) (err error) {
		mu.Lock()
		defer mu.Unlock()
		durable, err = io.ReadAll(file)
		return err
	}
	return func() {
		mu.Lock()
		defer mu.Unlock()
		testkit.Must(0, os.WriteFile(f.path, durable, 0o600))
	}
}

func (m *machines) summary() Summary {
	return testkit.Must(m.running[0].Streams(m.t.Context(), message.StreamID{}, 1))[0]
}

func TestAPowerCutTakesNoMarkOfWhatWasConfirmed(t *testing.T) {
	t.Run("a reply", func(t *testing.T) {
		m := newMachines(t)
		restore := m.begin("only")
		cutPower := unplug(m.running[0])
		m.post("lost")
		cutPower()
		if m.run(restore, "only"); m.summary().RepliesLost != 1 {
			t.Errorf("the stream is %+v", m.summary())
		}
	})
	t.Run("a withdrawal", func(t *testing.T) {
		m := newMachines(t)
		restore := m.begin("only")
		cutPower := unplug(m.running[0])
		m.withdraw()
		got := m.deliver()
		cutPower()
		m.resume(m.run(restore, "only"), got)
	})
	for name, repeated := range map[string]bool{"a download": false, "a download that the cut made its source report again": true} {
		t.Run(name, func(t *testing.T) {
			m := newMachines(t)
			p := m.run(nil, "only")
			p.send(m.ann, []byte("hello"))
			testkit.Must(p.replyFile(m.ann, "file", ""))
			restore := m.db.dump()
			report := Batch{Stream: m.ann.id, Download: m.deliver().Position, Marks: message.Marks{Kept: 1}}
			if repeated {
				testkit.Must(p.Append(t.Context(), report))
				testkit.Must(0, os.Remove(p.log.numbers.path))
			}
			cutPower := unplug(p)
			testkit.Must(p.Append(t.Context(), report))
			cutPower()
			testkit.Must(m.run(restore, "only").Append(t.Context(), Batch{Stream: m.ann.id, First: true}))
			if m.summary().RepliesReceived != 1 {
				t.Errorf("the stream is %+v", m.summary())
			}
		})
	}
}

func TestMarksThatAreHeardAreSyncedAndHoldUpNoNews(t *testing.T) {
	m := newMachines(t)
	restore := m.begin("poster")
	m.run(nil, "poster", "hearer")
	hearer, disk := m.running[1], make(chan struct{})
	cutPower, syncFile := unplug(hearer), hearer.log.numbers.syncFile
	hearer.log.numbers.syncFile = func(file *os.File) error {
		err := syncFile(file)
		<-disk
		return err
	}
	m.post("a", "b", "c")
	close(disk)
	testkit.Must(0, hearer.Close()) // which waits for the syncs that are due, and makes none
	cutPower()
	if m.run(restore, "hearer"); m.summary().RepliesLost != 3 {
		t.Errorf("the stream is %+v", m.summary())
	}
}

func TestASlowFolderHoldsUpOnlyThoseWhoseMarksItSyncs(t *testing.T) {
	m := newMachines(t)
	m.begin("only")
	p, syncing, disk := m.running[0], make(chan struct{}), make(chan struct{})
	defer close(disk)
	begin := sync.OnceFunc(func() { close(syncing) })
	p.log.numbers.syncFile = func(*os.File) error {
		begin()
		<-disk
		return nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	posted := make(chan error, 1)
	go func() {
		_, err := p.Reply(ctx, m.ann.id, []byte("text"), "")
		posted <- err
	}()
	<-syncing
	testkit.Must(p.Append(testkit.Context(t), Batch{Stream: m.ann.id, First: true})) // in the same lane
	cancel()
	if err := <-posted; !errors.Is(err, context.Canceled) {
		t.Errorf("a reply whose mark was not synced gave %v", err)
	}
}
