package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// memory is a database that several stores may take turns at.
type memory struct {
	turn sync.Mutex
	// beforeCommit, if set, is called with a transaction's turn held.
	beforeCommit atomic.Pointer[func(kv.Changes)]

	mu   sync.Mutex
	rows map[string][]byte
}

func newMemory() *memory { return &memory{rows: map[string][]byte{}} }

func memories(count int) (dbs []kv.DB) {
	for range count {
		dbs = append(dbs, newMemory())
	}
	return dbs
}

func (m *memory) Get(_ context.Context, keys ...[]byte) (values [][]byte, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, k := range keys {
		values = append(values, m.rows[string(k)])
	}
	return values, nil
}

func (m *memory) Scan(_ context.Context, from, to []byte, limit int) (pairs []kv.Pair, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for k, value := range m.rows {
		if k >= string(from) && k < string(to) {
			pairs = append(pairs, kv.Pair{Key: []byte(k), Value: value})
		}
	}
	slices.SortFunc(pairs, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	return pairs[:min(len(pairs), limit)], nil
}

func (m *memory) Update(_ context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	m.turn.Lock()
	defer m.turn.Unlock()
	changes, err := change(kv.Tx{Reader: m})
	if hook := m.beforeCommit.Load(); hook != nil {
		(*hook)(changes)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, pair := range changes.Writes {
		if m.rows[string(pair.Key)] = bytes.Clone(pair.Value); pair.Value == nil {
			delete(m.rows, string(pair.Key))
		}
	}
	return err
}

func (*memory) Free() (int64, error)          { return math.MaxInt64, nil }
func (*memory) Reclaim(context.Context) error { return nil }
func (*memory) Close() error                  { return nil }

func (m *memory) copy() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.rows)
}

// restore puts a copy in place of the rows, and leaves that copy as it is. It begins a new era, as resuming does, so that later marks hold nothing.
func (m *memory) restore(backup map[string][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rows = maps.Clone(backup)
	m.changeHeader(func(h *header) { h.Era = randomID() })
}

func (m *memory) changeHeader(change func(*header)) {
	if row := m.rows[string(in(tableHeader))]; len(row) > 0 && row[0] >= oldestInPlace {
		found := testkit.Must(decode[header](row))
		change(&found)
		m.rows[string(in(tableHeader))] = encode(&found)
	}
}

// size returns the rows, and their bytes, in the given tables, or else in all.
func (m *memory) size(tables ...byte) (rows int, size int64) {
	for k, value := range m.copy() {
		if len(tables) == 0 || slices.Contains(tables, k[0]) {
			rows, size = rows+1, size+int64(len(k)+len(value))
		}
	}
	return rows, size
}

// process is a store whose clock a test can move.
type process struct {
	*Store
	t        testing.TB
	passed   *atomic.Int64
	cluster  *machinetest.Cluster
	machines []*Store // its own, and then any that hold its replicas
}

// eraseBytes lets a small body have leftovers.
const eraseBytes = 8 << 20

var roomy = Limits{erased: eraseBytes, Quota: 1 << 40, Capacity: math.MaxInt64, Retention: math.MaxInt64, Burst: 1 << 20}

func start(t testing.TB, db kv.DB, limits Limits) process { return startOn(t, []kv.DB{db}, limits) }

func startOn(t testing.TB, dbs []kv.DB, limits Limits) process { return startAt(t, dbs, limits, 0) }

// startAt starts a process whose clock is wrong.
func startAt(t testing.TB, dbs []kv.DB, limits Limits, wrongBy time.Duration) process {
	p, system := process{t: t, passed: new(atomic.Int64), cluster: new(machinetest.Cluster)}, SystemClocks()
	options := Options{Limits: limits, Logger: slog.New(slog.DiscardHandler), Clocks: Clocks{
		Now:    func() time.Time { return system.Now().Add(wrongBy + time.Duration(p.passed.Load())) },
		Uptime: func() time.Duration { return system.Uptime() + time.Duration(p.passed.Load()) },
	}}
	if p.machines = p.replicasInPlaceOf(dbs, options); p.machines == nil {
		p.machines = []*Store{testkit.Must(Open(t.Context(), dbs, options))}
	}
	p.Store = p.machines[0]
	t.Cleanup(func() { p.Close() })
	return p
}

// asLeader makes an idle store queue its reads and lease its spools, as the leader of replicas does.
func (p process) asLeader() process {
	for _, s := range p.shards {
		s.private = false
	}
	return p
}

func (p process) pass(d time.Duration) {
	p.passed.Add(int64(d))
	p.cluster.Calm.Store(true)
	defer p.cluster.Calm.Store(false)
	for _, machine := range p.machines {
		testkit.Must(machine.Sweep(p.t.Context()))
	}
}

func (p process) shardOf(id message.StreamID) *shard { return p.shards[p.of(id)] }

func (p process) status() Status { return testkit.Must(p.Status(p.t.Context())) }

// trimAll deletes every message, and every reply as soon as it is taken.
func (p process) trimAll() {
	ctx := p.t.Context()
	for _, summary := range testkit.Must(p.Streams(ctx, message.StreamID{}, math.MaxInt32)) {
		p.onLeader(summary.ID, func(leader *shard) error {
			return leader.update(ctx, summary.ID, operation{}, func(t *txn, s *stream) error {
				t.dismiss(s, s.Replies.Count)
				return nil
			})
		})
	}
	p.readAll(true)
}

// entries returns all that the store holds, as a new consumer gets it.
func (p process) entries() []Entry { return p.readAll(false) }

func (p process) readAll(deletes bool) (entries []Entry) {
	name := MessageID(randomID()).String()
	for step := (Step{Delete: deletes}); ; {
		page := testkit.Must(p.Next(p.t.Context(), name, step))
		if step.Ack, entries = nil, append(entries, page...); len(page) == 0 {
			testkit.Must(0, p.DropConsumer(p.t.Context(), name))
			return entries
		}
		for _, entry := range page {
			step.Ack = append(step.Ack, entry.Ref())
		}
	}
}

// source is what a stream's own end knows.
type source struct {
	id     message.StreamID
	saved  message.Position
	marks  message.MarkSet
	replay uint64
	message.Had
}

func newSource(number int) *source {
	return &source{id: message.StreamID{0: 1, 14: byte(number >> 8), 15: byte(number)}}
}

func chained(last message.Position, bodies ...[]byte) (messages []Incoming) {
	for _, body := range bodies {
		sum := sha256.Sum256(append(last.Hash[:], body...))
		last = message.Position{Number: last.Number + 1, Hash: message.Hash(sum[:])}
		messages = append(messages, Incoming{Position: last, Body: body})
	}
	return messages
}

func (s *source) batch(bodies ...[]byte) Batch {
	return Batch{Stream: s.id, After: s.saved, Shown: s.marks, Had: s.Had, Messages: chained(s.saved, bodies...)}
}

// show appends a batch with a source's marks, which the answer then replaces.
func (p process) show(s *source, batch Batch) Outcome {
	batch.Stream, batch.Shown = s.id, s.marks
	outcome := testkit.Must(p.Append(p.t.Context(), batch))
	if outcome.Checked {
		s.marks = s.marks.Replace(batch.Shown, outcome.Mark)
	}
	return outcome
}

func (p process) send(s *source, bodies ...[]byte) Outcome {
	outcome := p.show(s, s.batch(bodies...))
	s.saved = outcome.Saved
	return outcome
}

// uploadOf returns the batch of a file of at most one chunk, which is not empty. Its hello is never stale.
func uploadOf(id message.AttachmentID, content []byte) Batch {
	chunks := chained(message.Position{}, message.Encode(nil, int64(len(content))), content)
	return Batch{Attachment: id, Messages: chunks, Age: message.Age{Reached: math.MaxUint64}}
}

func (p process) attach(s *source, id message.AttachmentID, content []byte) Outcome {
	return p.show(s, uploadOf(id, content))
}

func (p process) reply(s *source, body []byte, key string) (number uint64, _ error) {
	ref, err := p.Reply(p.t.Context(), Draft{Stream: s.id, Body: body, Key: key})
	return ref.Number, err
}

func (p process) replyFile(s *source, content, key string) (number uint64, _ error) {
	ref, err := p.ReplyFile(p.t.Context(), Draft{Stream: s.id, Key: key}, "plan.txt", int64(len(content)), strings.NewReader(content))
	return ref.Number, err
}

// replyNumbered returns the reply that has a number now.
func (p process) replyNumbered(s *source, number uint64) Reply {
	return testkit.Must(p.Replies(p.t.Context(), s.id, number-1, 1))[0]
}

func (p process) withdraw(s *source, number uint64) error {
	return p.Withdraw(p.t.Context(), s.id, p.replyNumbered(s, number).Ref(), "")
}

// pending returns the replies that follow those that a source has taken, and gives it their mark.
func (p process) pending(s *source, limit int) []Reply {
	replies, newest, err := p.Pending(p.t.Context(), s.id, s.marks, s.Taken.Number, s.replay, limit)
	s.marks = s.marks.Replace(s.marks, testkit.Must(newest, err).Mark)
	return replies
}

// take fetches and keeps all of a source's replies, with their files.
func (p process) take(s *source) []Reply {
	replies := p.pending(s, math.MaxInt)
	for i, reply := range replies {
		s.Taken, s.Kept = reply.Position, reply.Number
		if reply.InPieces {
			replies[i].Body = testkit.Must(p.Piece(p.t.Context(), s.id, reply.Position, 0))
		}
		if reply.File {
			p.show(s, Batch{Download: reply.Position, Had: message.Had{Kept: 1}})
		}
	}
	p.send(s)
	return replies
}

func repeated(count int, body string) [][]byte { return slices.Repeat([][]byte{[]byte(body)}, count) }
