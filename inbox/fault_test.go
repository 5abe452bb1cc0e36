package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// crowd has many sources send through circuits that keep breaking, while fault
// strikes so many times. Then each message must be there once and in order. Between
// faults the service answers, and each reply must arrive likewise.
func crowd(t *testing.T, r *rig, dial message.Dial, faults int, fault func()) {
	const sources = 12
	var (
		stop    atomic.Bool
		saved   atomic.Int64
		sending sync.WaitGroup
		streams [sources]*message.Stream
	)
	text := func(id StreamID, number uint64) string { return fmt.Sprintf("%s %0*d", id, number*37%2000, number) }
	for i := range streams {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(uint64(i), 1))
		sometimes := func([]byte) error {
			mu.Lock()
			defer mu.Unlock()
			if random.IntN(60) == 0 {
				return errCut
			}
			return nil
		}
		stream := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx)
			return exit{conn, sometimes, sometimes}, err
		})
		streams[i] = stream
		id := stream.State().ID()
		check(r.send(stream, text(id, 1)))
		sending.Go(func() {
			for next := uint64(2); !stop.Load(); next += 3 {
				if err := r.send(stream, text(id, next), text(id, next+1), text(id, next+2)); err != nil {
					t.Error(err)
					return
				}
				saved.Add(3)
			}
		})
	}
	for round := 0; round <= faults; round++ {
		for _, stream := range streams {
			id := stream.State().ID()
			r.eventually("a reply is saved", func() bool {
				_, err := r.Reply(r.ctx, id, []byte(text(id, uint64(round+1))), fmt.Sprint(round))
				return err == nil
			})
		}
		goal := saved.Load() + 600
		r.eventually("messages flow", func() bool { return saved.Load() > goal || t.Failed() })
		if round < faults {
			fault()
		}
	}
	stop.Store(true)
	sending.Wait()

	last := map[StreamID]uint64{}
	for _, m := range r.all() {
		if last[m.Stream]++; m.Number != last[m.Stream] || string(m.Body) != text(m.Stream, m.Number) {
			t.Fatalf("message %d is in place %d", m.Number, last[m.Stream])
		}
	}
	for _, stream := range streams {
		state := stream.State()
		if last[state.ID()] != state.Saved.Number {
			t.Fatalf("%d messages have receipts, and %d are stored", state.Saved.Number, last[state.ID()])
		}
		for number := uint64(1); number <= uint64(faults+1); number++ {
			if reply := must(stream.Receive(r.ctx)); string(reply.Body) != text(state.ID(), number) {
				t.Fatalf("reply %d is in place %d", reply.Number, number)
			}
		}
	}
}

// fused is a database whose power can be cut: from then on, no commit returns.
type fused struct {
	kv.DB
	cut *atomic.Bool
}

func (f fused) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	err := f.DB.Update(ctx, change)
	if f.cut.Load() {
		return errCut
	}
	return err
}

func TestPowerLossDropsUnsyncedWrites(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var cut atomic.Bool
	r := newRig(t, func() (kv.DB, error) { return fused{must(onDisk(disk)()), &cut}, nil }, Config{})
	random := rand.New(rand.NewPCG(3, 4))
	crowd(t, r, r.dial, 6, func() {
		cut.Store(true)
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
		check(r.Close())
		cut.Store(false)
		r.start()
	})
}

func TestOldOrEmptyDisk(t *testing.T) {
	for _, old := range []bool{true, false} {
		disk := vfs.NewCrashableMem()
		r := newRig(t, func() (kv.DB, error) { return onDisk(disk)() }, Config{})
		source, reader := r.source(), r.source()
		check(r.send(source, "one"))
		check(r.send(reader, "ask"))
		backup, kept := vfs.NewCrashableMem(), []string(nil)
		if old {
			backup, kept = disk.CrashClone(vfs.CrashCloneCfg{}), []string{"one", "ask"}
		}
		check(r.send(source, "two"))
		must(r.Reply(r.ctx, reader.State().ID(), []byte("first"), ""))
		must(reader.Receive(r.ctx))
		seen := Refs(r.all())
		must(r.Next(r.ctx, "service", Step{Ack: seen}))
		check(errors.Join(source.Close(), reader.Close()))
		disk = givenUp(backup)
		r.restart()

		r.wantError(r.send(r.resume(source.State()), "three"), message.ErrRefused, message.ErrLost)
		if old { // a different reply now has the number of the one that was taken
			must(r.Reply(r.ctx, reader.State().ID(), []byte("second"), ""))
		}
		_, err := r.resume(reader.State()).Receive(r.ctx)
		r.wantError(err, message.ErrLost)
		if status := must(r.Status(r.ctx)); status.LossClaims != 2 {
			t.Errorf("status %+v", status)
		}
		// The service gets the messages that take the lost ones' places, and its old refs delete none of them.
		check(r.send(r.source(), "a", "b", "c", "d"))
		kept = append(kept, "a", "b", "c", "d")
		if page := must(r.Next(r.ctx, "service", Step{Ack: seen[2:], Delete: true})); len(page) != len(kept) {
			t.Errorf("the service was given %v", page)
		}
		r.wantTexts(kept...)
	}
}

func TestFullDiskRefusesAndStillDeletes(t *testing.T) {
	disk, free := vfs.NewMem(), uint64(1<<40)
	r := newRig(t, func() (kv.DB, error) {
		return embedded.Open(roomy{disk, free}, "store", embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	}, Config{})
	source := r.source()
	check(r.send(source, "one"))
	check(source.Close())
	free = defaultReserve - 1
	r.restart()
	r.wantError(r.send(r.resume(source.State()), "two"), message.ErrRefused, ErrFull)
	check(r.Delete(r.ctx, r.all()[0].Ref))
	r.pass(0)
	r.wantEmpty()
}

// copiesIn counts the copies of text in an embedded store's files.
func copiesIn(disk vfs.FS, text []byte) (count int) {
	list := func() []string { return slices.Sorted(slices.Values(must(disk.List("store")))) }
	for names := []string(nil); !slices.Equal(names, list()); { // again if a compaction moved the text meanwhile
		names, count = list(), 0
		for _, name := range names {
			if file, err := disk.Open("store/" + name); err == nil {
				content, _ := io.ReadAll(file)
				count += bytes.Count(content, text)
				file.Close()
			}
		}
	}
	return count
}

func TestDeletedTextLeavesTheFiles(t *testing.T) {
	disk := vfs.NewMem()
	r := newRig(t, onDisk(disk), Config{})
	source, secret := r.source(), noise(40)
	holders := func() int { return copiesIn(disk, secret[10:30]) }
	for _, restart := range []bool{false, true} {
		check(r.send(source, string(secret)))
		check(source.Attach(r.ctx, file(string(secret), append(noise(3<<20), secret...), "")))
		if restart {
			r.restart()
		}
		if holders() == 0 {
			t.Fatal("the text cannot be found even before it is deleted")
		}
		check(r.DeleteStream(r.ctx, source.State().ID()))
		r.pass(time.Hour)
		r.eventually("no file holds the text", func() bool { return holders() == 0 })
	}
}

// The exit swallows the messages, and answers with a replay of a real receipt, with
// one in the clear, or as an inbox of its own.
func TestExitCannotForgeReceipts(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	impostor := newRig(t, onDisk(vfs.NewMem()), Config{})
	impostor.identity = keys.Generate()
	impostor.restart()
	r.wantError(r.send(r.resumeVia(r.newState(), impostor.dial), "secret"), message.ErrRefused, message.ErrWrongInbox)
	impostor.wantTexts()

	for _, replay := range []bool{true, false} {
		state := r.newState()
		chain := message.NewChain(state.Secret, message.AttachmentID{})
		second := chain.Next(chain.Next(message.Position{}, []byte("one")), []byte("two"))
		var lastRecord atomic.Value
		var swallow atomic.Bool
		near, far := net.Pipe()
		upstream := must(r.dial(r.ctx))
		go pump(far, upstream, func(p []byte) bool { lastRecord.Store(p); return true })
		go pump(upstream, far, func([]byte) bool {
			if !swallow.Load() {
				return true
			} else if replay {
				_, _ = far.Write(lastRecord.Load().([]byte))
			} else {
				_ = message.WriteFrames(far, message.Frame{Kind: message.KindReceipt, Fields: second})
			}
			return false
		})
		var dials atomic.Int32
		source := r.resumeVia(state, func(context.Context) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return nil, errCut
			}
			return near, nil
		})
		check(r.send(source, "one"))
		swallow.Store(true)
		must(source.Send(r.ctx, []byte("two")))
		r.eventually("the source leaves the circuit", func() bool { return dials.Load() > 1 })
		r.wantError(source.Close(), message.ErrUnknown)
		check(r.send(r.resume(source.State()), "two"))
	}
	r.wantTexts("one", "two", "one", "two")
}

func pump(to, from net.Conn, pass func([]byte) bool) {
	defer to.Close()
	for {
		buffer := make([]byte, 1<<15)
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if pass(buffer[:n]) {
			_, _ = to.Write(buffer[:n])
		}
	}
}
