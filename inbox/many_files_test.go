package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// manyFiles returns files of uneven sizes, from empty to large, that are named by their places.
func manyFiles(random *rand.Rand, count int) (files []message.Attachment, contents [][]byte) {
	for i := range count {
		content := noise(random.IntN(1 + []int{0, 100, 100, 5000, 5000, 20_000, 3 * message.ChunkSize}[random.IntN(7)]))
		if i%100 == 50 {
			content = noise(message.SmallFile + i)
		}
		files, contents = append(files, file(fmt.Sprint(i), content, fmt.Sprint(i))), append(contents, content)
	}
	return files, contents
}

// cutEvery breaks whichever connection carries each so many-th byte.
func cutEvery(bytes int64) func([]byte) error {
	var total atomic.Int64
	return func(p []byte) error {
		if total.Add(int64(len(p)))%bytes < int64(len(p)) {
			return errCut
		}
		return nil
	}
}

func TestManyFilesArriveOnceAndInOrderThroughBrokenCircuits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, onDisk(vfs.NewMem()), Config{})
		files, contents := manyFiles(random, 300)
		cut := cutEvery(300_000 + random.Int64N(500_000))
		source := r.resumeVia(r.newState(), r.via(cut, cut))
		interrupted, stop := context.WithCancel(r.ctx)
		_, err := source.AttachAll(interrupted, files, func([]message.Item) { stop() })
		r.wantError(err, context.Canceled)
		if saved := must(source.AttachAll(r.ctx, files, nil)); saved != len(files) || len(r.all()) != len(files) {
			t.Fatalf("seed %d: %d were called saved, and %d are", seed, saved, len(r.all()))
		}
		var downloads sync.WaitGroup
		for i, m := range r.all() {
			content := must(io.ReadAll(must(r.OpenAttachment(r.ctx, m.Ref))))
			if m.Attachment.Name != files[i].Name || !bytes.Equal(content, contents[i]) {
				t.Fatalf("seed %d: file %d is %+v", seed, i, m.Attachment)
			}
			must(r.ReplyFile(r.ctx, m.Stream, *m.Attachment, bytes.NewReader(content), ""))
			reply, to := must(source.Receive(r.ctx)), destination(t)
			downloads.Go(func() {
				if err := source.Download(r.ctx, *reply.File, to, nil); err != nil || !bytes.Equal(must(os.ReadFile(to.Name())), content) {
					t.Errorf("seed %d: file %d did not come back whole: %v", seed, i, err)
				}
			})
		}
		if downloads.Wait(); slices.Contains(r.takenReplies(source.State().ID()), false) {
			t.Errorf("seed %d: a file is not taken", seed)
		}
	}
}

func TestNoFileIsSavedBehindOneThatFails(t *testing.T) {
	t.Parallel()
	for want, second := range map[error]message.Attachment{
		message.ErrQuota:  file("second", noise(2<<20), ""),
		message.ErrForked: file("earlier", []byte("changed"), "key"),
		io.EOF:            {Name: "second", Content: bytes.NewReader(nil), Size: 1},
	} {
		r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 1 << 20})
		source := r.source()
		check(source.Attach(r.ctx, file("earlier", []byte("initial"), "key")))
		saved, err := source.AttachAll(r.ctx, []message.Attachment{file("first", nil, ""), second, file("third", nil, "")}, nil)
		r.wantError(err, message.ErrRefused, want)
		r.eventually("the transfer ends", func() bool { return r.connections(source) <= 1 })
		if saved != 1 || len(r.all()) != 2 {
			t.Errorf("at %v, %d were called saved, and the inbox holds %q", want, saved, r.contents())
		}
	}
}

func TestSmallFilesShareAConnectionAndNotARefusal(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 1 << 20})
	var dials atomic.Int32
	source := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) { dials.Add(1); return r.dial(ctx) })
	last, open, outcome := file("last", noise(10), ""), make(chan struct{}), make(chan error)
	last.Content = gated{last.Content, open} // so the connection is never idle
	go func() { outcome <- source.Attach(r.ctx, last) }()
	r.eventually("it connects", func() bool { return r.connections(source) == 2 })
	var uploads sync.WaitGroup
	for i := range 100 {
		size, want := 100, error(nil)
		if i%10 == 0 {
			size, want = message.SmallFile, message.ErrQuota
		}
		uploads.Go(func() {
			if err := source.Attach(r.ctx, file(fmt.Sprint(i), noise(size), "")); !errors.Is(err, want) {
				t.Errorf("a file of %d bytes: %v", size, err)
			}
		})
	}
	uploads.Wait()
	close(open)
	if check(<-outcome); dials.Load() != 2 || len(r.all()) != 91 {
		t.Errorf("%d files arrived over %d connections", len(r.all()), dials.Load())
	}
}

func TestMoreFilesThanAnInboxRemembersGoInOneCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	must(source.AttachAll(r.ctx, slices.Repeat([]message.Attachment{file("empty", nil, "")}, 3*beyondMemory), nil))
	if count := r.summary(source.State().ID()).Messages; count != 3*beyondMemory {
		t.Errorf("the stream has %d", count)
	}
}

func TestARestoreInAListOfFilesIsTold(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.resume(r.asker())
	r.backUp()
	files, open := []message.Attachment{file("lost", noise(10), "1"), file("next", noise(10), "2")}, make(chan struct{})
	files[1].Content = gated{files[1].Content, open}
	ledger := message.NewLedger()
	saved, err := source.AttachAll(r.ctx, files, func(items []message.Item) { must(ledger.NoteFiles(items)); r.restore(); close(open) })
	loss := must(ledger.Lacks(must(r.resume(stored(source)).List(r.ctx, message.Tally{})), source.Verdict()))
	if saved != 1 || !errors.Is(err, message.ErrWentBack) || summaryOf(*loss) != (lossTold{Files: 1}) || len(r.all()) != 1 {
		t.Errorf("%d were called saved, the inbox holds %q, and the source was told: %v, %v", saved, r.contents(), err, loss)
	}
}

// The inbox answers or refuses whatever follows a transfer's hello, and then serves another source.
func FuzzSteps(f *testing.F) {
	var seed bytes.Buffer
	check(message.WriteFrames(&seed,
		message.Frame{Kind: message.KindPiece, Fields: message.Piece{Attachment: message.AttachmentID{1}}, Payload: message.Encode(nil, int64(1))},
		message.Frame{Kind: message.KindPiece, Fields: message.Piece{Attachment: message.AttachmentID{1}, After: message.Position{Number: 1}, Follows: true, Ends: true}, Payload: []byte("x")},
		message.Frame{Kind: message.KindFetch, Fields: message.Fetch{Reply: message.Position{Number: 1}, Count: 255}}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newRig(t, onDisk(vfs.NewMem()), Config{})
		state := r.newState()
		state.Attachment, state.Saved = message.ManyFiles, message.Position{}
		conn := r.rawHello(state)
		_, _ = conn.Write(input)
		check(r.send(r.source(), "next"))
	})
}

func TestAnOlderProgramNamesItsDownloadInItsHello(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source, file := r.offer(noise(message.ChunkSize + 1))
	state := source.State()
	state.Hello = message.Hello{Version: message.Version, Download: file.Reply}
	conn := r.helloWith(state, showing())
	for chunks, taken := 0, false; !taken; {
		kind, body, err := message.ReadFrame(conn, anyFrame)
		if check(err); kind == message.KindReply {
			chunks++
			check(message.WriteFrames(conn, message.Frame{Kind: message.KindProgress, Fields: message.Progress{Kept: uint64(chunks), Confirm: true}}))
		}
		welcome, _, _ := message.Decode[message.Welcome](body)
		taken = kind == message.KindWelcome && welcome.Kept == 2
	}
	if !r.takenReplies(state.ID())[0] {
		t.Error("the file still waits")
	}
}
