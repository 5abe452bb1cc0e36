package library_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// Two computers share a conversation. Calls are stopped and letters cancelled, reporters change, uploads are removed, and the inbox goes back to any backup.
func TestEveryLetterArrivesOnceAndItsOutcomeIsTrue(t *testing.T) {
	for seed := range *historySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) { newModel(p, rand.New(rand.NewPCG(seed, 78))).play(30) })
		})
	}
}

// model knows each text and file by its words or its name.
type model struct {
	*post
	random    *rand.Rand
	editor    *editor // nil unless it is sealed
	letters   []lanternpost.Letter
	computers [2]*computer
	backups   []func()

	mu   sync.Mutex
	had  map[string]inbox.Ref       // by the present copy of the store, deleted or not
	ids  map[string]inbox.MessageID // in any
	told map[string]bool            // the parts that the present call was told are lost
}

type computer struct {
	path   string
	queued map[string]lanternpost.Letter // by ID
	saved  map[string]lanternpost.Saved  // the parts with receipts, that no loss has named since
	named  lanternpost.Loss              // since the inbox last got anything
}

func newModel(p *post, random *rand.Rand) *model {
	m := &model{post: p, random: random, had: map[string]inbox.Ref{}, ids: map[string]inbox.MessageID{}}
	if p.cfg.Invitation != nil {
		m.editor = newEditor()
		p.invite(m.editor.sign(time.Hour, alice))
	}
	for i := range 6 {
		m.letters = append(m.letters, p.onDisk(fmt.Sprint("text ", i), []int{1 + i, 2<<20 + i}[:i%3]...))
	}
	testkit.Must(0, meetLoss(testkit.Context(p.t), p.open())) // which begins the stream
	for i := range m.computers {
		home := p.t.TempDir()
		testkit.Must(0, os.CopyFS(home, os.DirFS(p.home)))
		m.computers[i] = &computer{path: filepath.Join(home, "conversation.toml"), queued: map[string]lanternpost.Letter{}, saved: map[string]lanternpost.Saved{}}
	}
	m.backUp()
	return m
}

func partsOf(l lanternpost.Letter) []string {
	parts := []string{string(l.Text)}
	for _, file := range l.Files {
		parts = append(parts, filepath.Base(file.Path))
	}
	return parts
}

// look takes in what the inbox has saved.
func (m *model) look() {
	thread := m.threadOf(alice)
	for _, held := range m.held() {
		part := string(held.Body)
		if m.editor != nil {
			if tip := testkit.Must(thread.Open(m.t.Context(), held)); tip.File != nil {
				part = tip.File.Name
			} else {
				part = string(tip.Text)
			}
		} else if held.Attachment != nil {
			part = held.Attachment.Name
		}
		if ref, had := m.had[part]; had && ref != held.Ref {
			m.t.Errorf("%s has arrived twice", part)
		} else if id, known := m.ids[part]; known && id != held.ID {
			m.t.Errorf("%s has another ID", part)
		} else if !had {
			m.computers[0].named, m.computers[1].named = lanternpost.Loss{}, lanternpost.Loss{}
		}
		m.had[part], m.ids[part] = held.Ref, held.ID
	}
}

func (m *model) has(part string) bool { _, had := m.had[part]; return had }

func (m *model) backUp() {
	backup := m.t.TempDir()
	m.copyTo(backup)
	m.look()
	had := maps.Clone(m.had)
	m.backups = append(m.backups, func() {
		restored := m.t.TempDir()
		testkit.Must(0, os.CopyFS(restored, os.DirFS(backup)))
		testkit.Must(0, filepath.WalkDir(restored, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
		m.restoreFrom(restored)
		m.had, m.computers[0].named, m.computers[1].named = maps.Clone(had), lanternpost.Loss{}, lanternpost.Loss{}
	})
}

func (m *model) onLoss(c *computer, loss *lanternpost.Loss) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.look(); !loss.Within(c.named).Harmless() || loss.UncheckedMessages != nil || loss.UncheckedFiles != nil {
		m.t.Errorf("it is told %v, after %v", loss, &c.named)
	}
	c.named = lanternpost.Loss{Messages: c.named.Messages.With(loss.Messages), Files: c.named.Files.With(loss.Files)}
	for part, receipt := range c.saved {
		if named := loss.Within(lanternpost.Loss{Messages: message.RunsOf(receipt.Message), Files: message.RunsOf(receipt.File)}); named.Harmless() {
			continue
		} else if m.has(part) {
			m.t.Errorf("the inbox has %s, and it is told %v", part, loss)
		}
		m.told[part] = true
		delete(c.saved, part)
	}
	return nil
}

// call stops after some receipts and steps of progress, and returns the call's error. text is that of a Send.
func (m *model) call(c *computer, steps int, text []byte, do func(context.Context, *lanternpost.Conversation) error) error {
	ctx, stop := context.WithCancel(testkit.Context(m.t))
	defer stop()
	cfg := m.cfg
	cfg.Path, m.told = c.path, map[string]bool{}
	step := func() {
		if steps--; steps == 0 {
			stop()
		}
	}
	cfg.OnLoss = func(loss *lanternpost.Loss) error { return m.onLoss(c, loss) }
	cfg.OnProgress = func(lanternpost.Progress) { m.mu.Lock(); defer m.mu.Unlock(); step() }
	cfg.OnSaved = func(saved lanternpost.Saved) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		part := saved.Name
		if saved.File == 0 && saved.Letter == "" {
			part = string(text)
		} else if saved.File == 0 {
			part = string(c.queued[saved.Letter].Text)
		}
		if c.saved[part] = saved; m.told[part] {
			m.t.Errorf("one call has named %s as lost, and saved it", part)
		}
		step()
		return ctx.Err()
	}
	talk := testkit.Must(m.client.OpenConversation(cfg))
	defer talk.Close()
	err := do(ctx, talk)
	if ctx.Err() != nil { // so that nothing arrives late
		m.restoreFrom(m.dir)
	} else if err != nil && !errors.Is(err, lanternpost.ErrUnreadable) && !errors.Is(err, lanternpost.ErrBanned) {
		m.t.Fatal(err)
	}
	m.look()
	return err
}

func (m *model) expectOutcome(l lanternpost.Letter, err error) {
	for _, part := range partsOf(l) {
		if err == nil && !m.has(part) || errors.Is(err, lanternpost.ErrRefused) && m.has(part) {
			m.t.Errorf("the outcome of %s is %v", part, err)
		}
	}
}

func (m *model) send(c *computer, steps int, l lanternpost.Letter) {
	m.expectOutcome(l, m.call(c, steps, l.Text, func(ctx context.Context, talk *lanternpost.Conversation) error { return talk.Send(ctx, l, nil) }))
}

func (m *model) cancelAll(c *computer) {
	_ = m.call(c, 0, nil, func(ctx context.Context, talk *lanternpost.Conversation) error {
		for _, l := range testkit.Must(talk.Outbox()) {
			testkit.Must(talk.Cancel(ctx, l.ID))
		}
		return nil
	})
}

func (m *model) step() {
	c, l, steps := m.computers[m.random.IntN(2)], m.letters[m.random.IntN(len(m.letters))], m.random.IntN(5)
	kind := m.random.IntN(16)
	m.t.Logf("step %d on computer %d, with %s and %d steps", kind, slices.Index(m.computers[:], c), l.Text, steps)
	switch kind {
	case 0, 1, 2:
		m.send(c, steps, l)
	case 3, 4, 5, 6:
		if m.call(c, steps, nil, func(ctx context.Context, talk *lanternpost.Conversation) error {
			c.queued[testkit.Must(talk.Queue(l))] = l
			return talk.Flush(ctx)
		}) == nil {
			m.expectOutcome(l, nil)
		}
	case 7:
		m.cancelAll(c)
	case 8:
		_ = m.call(c, 0, nil, meetLoss)
	case 9, 10:
		m.backUp()
	case 11, 12:
		m.backups[m.random.IntN(len(m.backups))]()
	case 13: // which also removes its unfinished uploads
		if err := m.DeleteStream(m.t.Context(), m.id()); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			m.t.Fatal(err)
		}
	case 14:
		if m.Ban(m.t.Context(), m.id(), true) == nil {
			m.send(c, 0, l)
			testkit.Must(0, m.Ban(m.t.Context(), m.id(), false))
		}
	default:
		if m.editor != nil {
			m.publish(m.editor.sign(time.Hour, []*seal.Key{alice, bob}[:1+m.random.IntN(2)]...))
		}
	}
}

func (m *model) play(steps int) {
	for range steps {
		m.step()
	}
	for _, c := range m.computers {
		m.cancelAll(c)
		testkit.Must(0, m.call(c, 0, nil, meetLoss))
		for part := range c.saved {
			if !m.has(part) {
				m.t.Errorf("%s has had a receipt and is gone, and no loss has named it", part)
			}
		}
	}
	for i, l := range m.letters {
		m.send(m.computers[i%2], 0, l)
	}
}
