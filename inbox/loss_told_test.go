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

	"lanternpost/internal/message"
)

func (r *rig) awaitEnd(source *message.Stream) {
	r.eventually("the stream ends", func() bool {
		status, _ := source.Status()
		return status.Ended
	})
}

func (r *rig) contents() (contents []string) {
	for _, m := range r.all() {
		contents = append(contents, contentOf(m))
	}
	return contents
}

func TestAStatePassesALossOnlyOnceACallHasReturnedIt(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	r.backUp()
	check(r.send(source, "the tip"))
	r.restore()
	r.awaitEnd(source)
	r.wantError(source.Close(), message.ErrLost)
	untold := stored(source)

	for name, call := range map[string]func(*message.Stream) error{
		"Flush":   func(s *message.Stream) error { return s.Flush(r.ctx) },
		"Send":    func(s *message.Stream) error { _, err := s.Send(r.ctx, nil); return err },
		"Receive": func(s *message.Stream) error { _, err := s.Receive(r.ctx); return err },
		"Attach":  func(s *message.Stream) error { return s.Attach(r.ctx, file("a.pdf", noise(10), "")) },
	} {
		source = r.resume(untold)
		if r.awaitEnd(source); stored(source) != untold {
			t.Fatal("the state has moved with no call")
		}
		if err := call(source); !errors.Is(err, message.ErrWentBack) || source.State().Losses != 1 {
			t.Fatalf("%s told of %v", name, err)
		}
		k := r.keeperOf(untold)
		k.ledger.CarryOn(untold, message.EarlierRecords{})
		loss := must(k.ledger.Lacks(must(r.resume(stored(source)).List(r.ctx, message.Tally{})), source.Verdict()))
		if summaryOf(*loss) != (lossTold{FirstMessage: 2, LastMessage: 2}) {
			t.Fatalf("%s told of %v", name, loss)
		}
	}
	check(r.send(r.resume(stored(source)), "three"))
	r.wantTexts("one", "three")
}

// gated is content that cannot be read until open is closed.
type gated struct {
	io.ReaderAt
	open <-chan struct{}
}

func (g gated) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > 1 { // more than a look at whether it is empty
		<-g.open
	}
	return g.ReaderAt.ReadAt(p, offset)
}

func TestUploadsUnderWayHideNoLostFile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	var own atomic.Value // the context of the stream's own dials, which come late as an idle stream's do
	uploaded := make(chan struct{})
	source := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) {
		if !own.CompareAndSwap(nil, ctx) && own.Load() == ctx {
			select {
			case <-uploaded:
			case <-ctx.Done():
			}
		}
		return r.dial(ctx)
	})
	must(source.Welcome(r.ctx))
	open, outcomes := make(chan struct{}), make(chan error)
	for i := range 4 {
		upload := file(fmt.Sprint("late", i), noise(message.SmallFile+1), "") // so each has its own connection and marks
		upload.Content = gated{upload.Content, open}
		go func() { outcomes <- source.Attach(r.ctx, upload) }()
	}
	r.eventually("the uploads have their marks", func() bool {
		return r.sessionsThat(func(s *session) bool { return s.out.welcomed }) >= 5
	})
	check(source.Attach(r.ctx, file("kept.pdf", noise(10), "")))
	r.backUp() // with the uploads' starts
	check(errors.Join(source.Attach(r.ctx, file("lost1", noise(10), "")), source.Attach(r.ctx, file("lost2", noise(10), ""))))
	r.restore()
	close(open)
	for range 4 {
		check(<-outcomes) // they began before the lost files, so the store knows their marks
	}
	close(uploaded)
	_, loss := r.comeBack(stored(source))
	if held := r.contents(); len(held) != 5 || loss != (lossTold{Files: 2}) {
		t.Errorf("the inbox holds %q, and the source was told %+v", held, loss)
	}
}

// Many files travel at once, and the restore falls at random among them.
func TestEveryFileThatWasCalledSavedIsThereOrToldLost(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeeds {
		random, r := rand.New(rand.NewPCG(seed, 5)), newRestorable(t)
		source, ledger := r.source(), message.NewLedger()
		check(source.Attach(r.ctx, file("first", noise(10), "")))
		r.backUp()
		const count = 24
		var uploads sync.WaitGroup
		saved, items := make(chan string, count), make(chan []message.Item, count)
		for i := range count {
			upload := file(fmt.Sprint("file", i), noise(random.IntN(3*message.ChunkSize)), "")
			uploads.Go(func() {
				if _, err := source.AttachAll(r.ctx, []message.Attachment{upload}, func(item []message.Item) { items <- item }); err == nil {
					saved <- upload.Name
				}
			})
		}
		before := 1 + random.IntN(count/2)
		r.eventually("some are saved", func() bool { return len(saved) >= before })
		r.restore()
		uploads.Wait()
		close(saved)
		_ = source.Close()
		for len(items) > 0 {
			must(ledger.NoteFiles(<-items))
		}
		source, _ = r.comeBack(stored(source))
		held, gone := r.contents(), uint64(0)
		for name := range saved {
			if !slices.Contains(held, name) {
				gone++
			}
		}
		if loss := must(ledger.Lacks(must(source.List(r.ctx, message.Tally{})), message.Verdict{})); loss.Files.Count() != gone {
			t.Errorf("seed %d: %d files are gone, and the source was told: %v", seed, gone, loss)
		}
		check(r.Close())
	}
}

// applied returns a shared file's state, once a command has stored its change.
func applied(file, before, after message.State) message.State {
	if err := file.Apply(before, after); !errors.Is(err, message.ErrOvertaken) {
		check(err)
	}
	return must(message.ParseState(file.Text()))
}

// Two commands share a conversation. One saves a file that is then lost, and the other saves two in the restored store.
func TestMergingStatesHidesNoLostFile(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		r := newRestorable(t)
		first := r.source()
		check(r.send(first, "hello"))
		start := stored(first)
		r.backUp()
		check(errors.Join(first.Attach(r.ctx, file("a", noise(10), "")), first.Close()))
		if restored {
			r.restore()
		}
		second := r.resume(start)
		check(errors.Join(second.Attach(r.ctx, file("b", noise(10), "")), second.Attach(r.ctx, file("c", noise(10), ""))))

		source, loss := r.comeBack(applied(stored(first), start, stored(second)))
		if told := loss != (lossTold{}); told != restored {
			t.Errorf("restored: %v, and the source was told %+v", restored, loss)
		}
		if _, loss := r.comeBack(stored(source)); loss != (lossTold{}) {
			t.Errorf("the source was told again: %+v", loss)
		}
	}
}

// A command with an older copy of the state meets the loss, while another has sent more.
func TestMergingStatesWidensNoLoss(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	r.backUp()
	check(r.send(source, "two"))
	older := stored(source)
	check(errors.Join(r.send(source, "three"), source.Attach(r.ctx, file("a", noise(10), "")), source.Close()))
	r.restore()
	slow := r.resume(older)
	_, err := slow.Welcome(r.ctx)
	r.wantError(err, message.ErrLost)

	for want, merged := range map[lossTold]message.State{
		{FirstMessage: 2, LastMessage: 3, Files: 1}: applied(stored(source), older, stored(slow)),
		{FirstMessage: 3, LastMessage: 3, Files: 1}: applied(stored(slow), older, stored(source)),
	} {
		if _, loss := r.comeBack(merged); loss != want {
			t.Errorf("the source was then told %+v, want %+v", loss, want)
		}
	}
}

// Both ends have gone back, and the source has sent other messages. Then the first store returns.
func TestMessagesOfAnotherHistoryAreNotTakenForTheSourcesOwn(t *testing.T) {
	t.Parallel()
	const many = message.MaxRecent + 10
	for _, test := range []struct {
		theirs, own int
		want        lossTold
	}{
		{1, 2, lossTold{FirstMessage: 2, LastMessage: 3}},
		{4, 2, lossTold{FirstMessage: 2, LastMessage: 3}},
		{many - 1, many, lossTold{FirstMessage: 2, LastMessage: many + 1}},
		{1, many, lossTold{FirstMessage: 2, LastMessage: many + 1}},
	} {
		r := newRestorable(t)
		source := r.source()
		check(r.send(source, "one"))
		early, goBack := stored(source), r.snapshot()
		check(errors.Join(r.send(source, slices.Repeat([]string{"x"}, test.theirs)...), source.Close()))
		r.backUp()
		goBack()
		source = r.resume(early)
		check(errors.Join(r.send(source, slices.Repeat([]string{"own"}, test.own)...), source.Close()))
		k := r.keeperOf(stored(source))
		source, _ = k.connect()
		check(source.Close())
		r.restore()
		source, loss := k.connect()
		if r.sendAfterFork(source, "next"); summaryOf(loss) != test.want {
			t.Errorf("with %d others in the place of %d, the source was told %+v", test.theirs, test.own, loss)
		}
	}
}

func TestATransferDoesNotTakeItsStreamsError(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	content, scan := noise(3*message.ChunkSize), file("scan.pdf", noise(3*message.ChunkSize), "key")
	source, answer := r.offer(content)
	old := stored(source)
	check(errors.Join(r.send(source, "text"), source.Attach(r.ctx, scan)))

	forked := r.resume(old)
	r.wantError(r.send(forked, "another text"), message.ErrForked)
	if err := forked.Attach(r.ctx, scan); err != nil || len(r.all()) != 3 {
		t.Errorf("an unchanged file gave %v, and the inbox holds %q", err, r.contents())
	}

	r.backUp()
	check(errors.Join(r.send(source, "lost"), source.Attach(r.ctx, file("lost.pdf", noise(10), "")), source.Close()))
	r.restore()
	source = r.resume(stored(source))
	r.awaitEnd(source)
	var got bytes.Buffer
	to := destination(t)
	if err := source.Download(r.ctx, answer, to, nil); err != nil {
		t.Fatalf("a file that is still there gave %v", err)
	}
	must(got.ReadFrom(io.NewSectionReader(to, 0, answer.Size)))
	if _, loss := r.comeBack(stored(source)); !bytes.Equal(got.Bytes(), content) || loss != (lossTold{FirstMessage: 3, LastMessage: 3, Files: 1}) {
		t.Errorf("the download has %d bytes, and the source was then told %+v", got.Len(), loss)
	}
}

func TestALossCoversTheMessagesThatAnOldCopyLeaptOver(t *testing.T) {
	t.Parallel()
	for _, leapt := range []int{1, 2} {
		r := newRestorable(t)
		old := r.asker()
		r.backUp()
		check(r.send(r.resume(old), slices.Repeat([]string{"other"}, leapt)...))
		forked := r.resume(old)
		r.wantError(r.send(forked, "own"), message.ErrForked)
		r.restore()
		beside := old
		beside.Replay++ // so that it takes in the change, and not the whole state
		for _, state := range []message.State{stored(forked), applied(beside, old, stored(forked))} {
			if _, loss := r.comeBack(state); loss.FirstMessage != 2 || loss.LastMessage != uint64(1+leapt) {
				t.Errorf("after a leap over %d, it was told %+v", leapt, loss)
			}
		}
	}
}

func TestASecondSmallLossIsExactToo(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	for _, counts := range [][2]int{{31, 5}, {110, 1}} {
		check(r.send(source, slices.Repeat([]string{"kept"}, counts[0])...))
		r.backUp()
		check(errors.Join(r.send(source, slices.Repeat([]string{"lost"}, counts[1])...), source.Close()))
		r.restore()
		var loss lossTold
		if source, loss = r.comeBack(stored(source)); loss.FirstMessage == 0 || loss.Gaps {
			t.Errorf("it was told %+v", loss)
		}
	}
}
