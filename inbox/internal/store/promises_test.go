package store

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// receipted is a message or a file in a recent list.
type receipted struct {
	message.Item
	id    MessageID
	marks message.MarkSet // the state's, once it had the receipt
}

// appState follows a source's rules for marks. It also has what the application believes to be saved.
type appState struct {
	source
	base     message.MarkSet
	recent   []receipted
	believed map[MessageID]bool
}

func (a appState) clone() appState {
	a.recent, a.believed = slices.Clone(a.recent), maps.Clone(a.believed)
	return a
}

// history is one stream in a real store, which goes back and forth.
type history struct {
	*rapid.T
	p          process
	db         *memory
	app        appState
	listLength int
	open       *message.MarkSet // the set of the stream's own connection, while it has one
	late       []func()         // uploads and their answers that are held up
	restored   bool
	forgot     bool
}

// held returns the IDs in the log, from which nothing is deleted.
func (h *history) held() map[MessageID]bool {
	ids := map[MessageID]bool{}
	for k, value := range h.db.copy() {
		if k[0] == tableLog {
			ids[testkit.Must(decode[entryRecord](value)).ID] = true
		}
	}
	return ids
}

func (h *history) append(batch Batch) Outcome {
	batch.Stream = h.app.id
	return testkit.Must(h.p.Append(h.p.t.Context(), batch))
}

func (h *history) note(item message.Item, id MessageID) {
	a := &h.app
	a.believed[id], a.recent = true, append(a.recent, receipted{item, id, a.marks})
	if len(a.recent) > h.listLength {
		a.base, a.recent = a.recent[0].marks, a.recent[1:]
	}
}

// connect opens the stream's own connection. From then on the application must believe in nothing that is gone.
func (h *history) connect() {
	a := &h.app
	hello := a.batch()
	hello.First = true
	outcome := h.append(hello)
	if outcome.Refusal == message.ErrRecall {
		hello.Recent = &message.Recent{Base: a.base}
		for _, entry := range a.recent {
			hello.Recent.Items = append(hello.Recent.Items, entry.Item)
		}
		h.tellLoss(h.append(hello))
		hello.Shown, hello.Recent = a.marks, nil
		outcome = h.append(hello)
	}
	if outcome.Refusal != 0 {
		h.Fatalf("a hello gave %v", outcome.Refusal)
	}
	a.marks, h.open = a.marks.Replace(hello.Shown, outcome.Mark), new(message.SetOf(outcome.Mark))
	held := h.held()
	for id := range a.believed {
		if !held[id] {
			h.Fatalf("%v has a receipt and is gone, and its source was not told", id)
		}
	}
}

func (h *history) tellLoss(outcome Outcome) {
	if outcome.Refusal != message.ErrLost || !h.restored && !h.forgot {
		h.Fatalf("a recent list gave %v, and the store has gone back: %v", outcome.Refusal, h.restored)
	}
	a, held, vouched := &h.app, h.held(), map[MessageID]bool{}
	var left []receipted
	for i, entry := range a.recent {
		if outcome.Remains.Has[i] {
			left, vouched[entry.id] = append(left, entry), true
		} else if delete(a.believed, entry.id); held[entry.id] && !h.forgot {
			h.Fatalf("%+v is called lost, and the store has it", entry.Item)
		}
	}
	a.marks, a.recent = message.SetOf(outcome.Remains.Mark), left
	if !outcome.Remains.HasBase { // which warns of all that is older
		a.base, a.believed = a.marks, vouched
	}
}

// send uses few texts, so that a source which has gone back both repeats and forks.
func (h *history) send(t *rapid.T) {
	if h.open == nil {
		h.connect()
	}
	a := &h.app
	batch := a.batch(repeated(rapid.IntRange(1, 3).Draw(t, "messages"), rapid.SampledFrom([]string{"yes", "no"}).Draw(t, "text"))...)
	batch.Shown = *h.open
	outcome := h.append(batch)
	if h.open = nil; !outcome.Checked || rapid.IntRange(0, 5).Draw(t, "answer lost") == 5 {
		return
	}
	a.marks = a.marks.Replace(batch.Shown, outcome.Mark)
	for _, sent := range batch.Messages[:outcome.Saved.Number-batch.After.Number] {
		h.note(message.MessageItem(sent.Position), sent.idIn(a.id))
	}
	if a.saved = outcome.Held; outcome.Refusal == 0 {
		a.saved, h.open = outcome.Saved, new(message.SetOf(outcome.Mark))
	}
}

// attach uses few keys and contents, so that files are sent again and edited.
func (h *history) attach(t *rapid.T) {
	batch := uploadOf(message.AttachmentID{rapid.ByteRange(1, 4).Draw(t, "key")}, []byte{rapid.ByteRange(0, 1).Draw(t, "content")})
	batch.First, batch.Shown = true, h.app.marks
	last := batch.Messages[1].Position
	h.soonerOrLater(func() {
		outcome := h.append(batch)
		h.soonerOrLater(func() {
			if outcome.Checked {
				h.app.marks = h.app.marks.Replace(batch.Shown, outcome.Mark)
			}
			if outcome.File != 0 && outcome.Held.Hash == last.Hash {
				h.note(fileItem(outcome), newMessageID(h.app.id, batch.Attachment, last))
			}
		})
	})
}

func (h *history) soonerOrLater(step func()) {
	if rapid.IntRange(0, 3).Draw(h.T, "held up") == 3 {
		h.late = append(h.late, step)
	} else {
		step()
	}
}

func (h *history) arrive(t *rapid.T) {
	if len(h.late) > 0 {
		i := rapid.IntRange(0, len(h.late)-1).Draw(t, "late")
		step := h.late[i]
		h.late = slices.Delete(h.late, i, i+1)
		step()
	}
}

// forget has another copy of the state push the stream's marks, or its messages' hashes, out of the store's memory.
func (h *history) forget(t *rapid.T) {
	twin := &source{id: h.app.id}
	switch rapid.IntRange(0, 9).Draw(t, "forgotten") {
	case 8:
		h.p.addMarks(twin, marksKept+markPage)
	case 9:
		twin.saved = h.p.send(twin).Held
		twin.saved.Number += remembered + trailPage
		h.p.send(twin, []byte("twin"))
	default:
		return
	}
	h.forgot = true
	h.p.hello(twin)
	h.p.hello(twin)
}

// A source with a receipt for something that the store lacks is told at its next connection, whichever backups are restored
// in whatever order. Forgetting can cause a needless warning, but never hides a loss. Nothing else causes one.
func TestEveryLossIsToldAndNoneWithoutACause(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		h := &history{T: t, db: newMemory(), listLength: rapid.SampledFrom([]int{0, 1, 2, message.MaxRecent}).Draw(t, "list")}
		h.p, h.app = start(test, h.db, roomy), appState{source: *newSource(1), believed: map[MessageID]bool{}}
		defer func() { h.p.Close() }()
		backups, states := []map[string][]byte{{}}, []appState{h.app.clone()}
		t.Repeat(map[string]func(*rapid.T){
			"send": h.send, "attach": h.attach, "attach another": h.attach, "arrive": h.arrive, "forget": h.forget,
			"connect": func(*rapid.T) { h.connect() },
			"reply":   func(*rapid.T) { h.p.ReplyAll(test.Context(), []Draft{{Stream: h.app.id}}) },
			"back up": func(*rapid.T) { backups, states = append(backups, h.db.copy()), append(states, h.app.clone()) },
			"restore": func(t *rapid.T) {
				backups = append(backups, h.db.copy()) // so that a later restore can go forwards
				h.db.restore(backups[rapid.IntRange(0, len(backups)-1).Draw(t, "backup")])
				if h.restored = true; rapid.Bool().Draw(t, "restart") {
					testkit.Must(0, h.p.Close())
					h.p, h.open = start(test, h.db, roomy), nil
				}
			},
			"crash": func(t *rapid.T) {
				if back := rapid.IntRange(0, 2*len(states)).Draw(t, "states back"); back > 0 && back <= len(states) {
					h.app, h.late = states[len(states)-back].clone(), nil
				}
				h.open = nil
			},
		})
		if h.connect(); !h.restored && h.p.status().LossClaims != 0 {
			t.Fatal("a loss was claimed of a store that never went back")
		}
	})
}
