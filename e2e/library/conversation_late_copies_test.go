package library_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// lull is when a connection counts as having sent or delivered all. It decides only how many copies are late, and no outcome.
const lull = 30 * time.Millisecond

// slowPath stands before an inbox. While giveUp is set, it holds all of a new connection but its handshake.
type slowPath struct {
	giveUp atomic.Pointer[context.CancelFunc]
	mu     sync.Mutex
	copies []*lateCopy
}

type lateCopy struct {
	in   net.Conn
	held []byte
}

func (p *post) behindASlowPath() *slowPath {
	path := new(slowPath)
	p.cfg.Inbox = p.Key() + "@" + testkit.Serve(p.t, func(source *net.TCPConn) {
		in, err := net.Dial("tcp", p.place)
		if err != nil {
			return
		}
		var answered atomic.Bool
		go func() {
			_, _ = io.Copy(writerFunc(func(piece []byte) (int, error) { answered.Store(true); return source.Write(piece) }), in)
			source.Close()
		}()
		giveUp, late := path.giveUp.Load(), &lateCopy{in: in}
		if giveUp == nil {
			_, _ = io.Copy(in, source)
			in.Close()
			return
		}
		context.AfterFunc(p.t.Context(), func() { in.Close() })
		path.mu.Lock()
		path.copies = append(path.copies, late)
		path.mu.Unlock()
		_, _ = io.Copy(writerFunc(func(piece []byte) (int, error) {
			if !answered.Load() {
				return in.Write(piece)
			}
			path.mu.Lock()
			defer path.mu.Unlock()
			late.held = append(late.held, piece...)
			time.AfterFunc(lull, *giveUp)
			return len(piece), nil
		}), source)
	})
	return path
}

// deliver lets each connection go on, for as many of its held bytes as part says.
func (s *slowPath) deliver(part func(held int) int) {
	s.mu.Lock()
	for _, late := range s.copies {
		size := part(len(late.held))
		_, _ = late.in.Write(late.held[:size]) // the inbox may have ended the connection
		late.held = late.held[size:]
	}
	s.mu.Unlock()
	time.Sleep(lull)
}

// Flushes and sends are given up while their texts are on the way. Those arrive at any later time, in whole or in part, and letters are cancelled meanwhile.
func TestLateCopiesNeitherDoubleNorReorderLetters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newPost(t).runLateCopies(seed)
		})
	}
}

func (p *post) runLateCopies(seed uint64) {
	random, parts := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	path, padding := p.behindASlowPath(), strings.Repeat(" ", 2000)
	var queued, ids, cancelled []string
	var sent []lanternpost.Letter
	call := func(heldUp bool, do func(context.Context, *lanternpost.Conversation) error) {
		ctx, giveUp := context.WithCancel(testkit.Context(p.t))
		defer giveUp()
		if path.giveUp.Store(nil); heldUp {
			path.giveUp.Store(&giveUp)
		}
		talk := p.open()
		defer talk.Close()
		if err := do(ctx, talk); err != nil && (!heldUp || ctx.Err() == nil) {
			p.t.Fatal(err)
		}
	}
	flush := func(ctx context.Context, talk *lanternpost.Conversation) error { return talk.Flush(ctx) }
	send := func(tip lanternpost.Letter, heldUp bool) {
		call(heldUp, func(ctx context.Context, talk *lanternpost.Conversation) error { return talk.Send(ctx, tip, nil) })
	}
	for range 20 {
		switch step := random.IntN(10); {
		case step < 4 || queued == nil:
			for range 2 {
				queued = append(queued, fmt.Sprint("queued", len(queued)))
				ids = append(ids, queue(p.open(), queued[len(queued)-1]+padding)...)
			}
			call(step > 0, flush)
		case step < 6:
			sent = append(sent, letter("", fmt.Sprint("sent", len(sent), padding)))
			send(sent[len(sent)-1], step == 4)
		case step < 8:
			last := len(ids) - 1 - random.IntN(min(4, len(ids)))
			testkit.Must(p.open().Cancel(p.t.Context(), ids[last]))
			cancelled = append(cancelled, queued[last])
		default:
			path.deliver(func(held int) int { return []int{0, held, parts.IntN(held + 1)}[parts.IntN(3)] })
		}
	}
	for _, tip := range sent {
		send(tip, false)
	}
	call(false, flush)
	path.deliver(func(held int) int { return held })

	got := strings.Fields(strings.Join(p.names(), ""))
	fromOutbox := slices.DeleteFunc(slices.Clone(got), func(text string) bool { return strings.HasPrefix(text, "sent") })
	want := slices.DeleteFunc(queued, func(text string) bool { return slices.Contains(cancelled, text) && !slices.Contains(got, text) })
	if !slices.Equal(fromOutbox, want) || len(got) != len(want)+len(sent) || len(slices.Compact(slices.Sorted(slices.Values(got)))) != len(got) || p.copies() != nil {
		p.t.Errorf("the inbox has %q, for %q and %d sends; left: %q", got, want, len(sent), p.copies())
	}
}
