package inbox

import (
	"bytes"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// offer sends a new source a file, and returns how that source knows it.
func (r *rig) offer(content []byte) (*message.Stream, message.File) {
	source := r.source()
	check(r.send(source, "ask"))
	must(r.ReplyFile(r.ctx, source.State().ID(), Attachment{"draft.pdf", int64(len(content))}, bytes.NewReader(content), ""))
	return source, *must(source.Receive(r.ctx)).File
}

func destination(t *testing.T) *os.File {
	file := must(os.Create(filepath.Join(t.TempDir(), "download")))
	t.Cleanup(func() { file.Close() })
	return file
}

func TestAWholeDownloadIsNeverCalledRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	for _, size := range []int{0, 100, 3 * message.ChunkSize} {
		content, to := noise(size), destination(t)
		source, file := r.offer(content)
		id := source.State().ID()
		check(r.DeleteStream(r.ctx, id)) // so the file goes the moment that it is taken
		check(source.Download(r.ctx, file, to, func(have int64) {
			for have == file.Size && !must(r.Replies(r.ctx, id, 0, 0))[0].Withdrawn {
				time.Sleep(time.Millisecond)
			}
		}))
		// An app that crashed before it noted the success tries again.
		check(source.Download(r.ctx, file, to, nil))
		if !bytes.Equal(must(os.ReadFile(to.Name())), content) {
			t.Errorf("the file of %d bytes is not whole", size)
		}
		if size > 0 {
			r.wantError(source.Download(r.ctx, file, destination(t), nil), message.ErrRemoved)
		}
	}
}

func TestADownloadThatWasWholeButUnconfirmedIsTakenAtTheNextTry(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	content, to := noise(1000), destination(t)
	source, file := r.offer(content)
	must(to.Write(content))
	check(source.Download(r.ctx, file, to, nil))
	if reply := must(r.Replies(r.ctx, source.State().ID(), 0, 0))[0]; !reply.Taken {
		t.Error("the inbox still waits for the source")
	}
}

func TestABanOrAWithdrawalEndsADownload(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	for want, end := range map[error]func(StreamID) error{
		ErrBanned:          func(id StreamID) error { return r.Ban(r.ctx, id, true) },
		message.ErrRemoved: func(id StreamID) error { return r.Withdraw(r.ctx, id, must(r.Replies(r.ctx, id, 0, 1))[0].Ref) },
	} {
		source, file := r.offer(make([]byte, 3*message.WindowBytes))
		id, ended := source.State().ID(), false
		err := source.Download(r.ctx, file, destination(t), func(int64) {
			if !ended {
				ended = true
				check(end(id))
				time.Sleep(50 * time.Millisecond) // word of it has no other sign
			}
		})
		r.wantError(err, want)
	}
}

func TestNamesAndKeysThatAreNotUTF8AreKeptOrRefused(t *testing.T) {
	t.Parallel()
	const name, token = "caf\xe9.pdf", "0123456789abcdef"
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	server := httptest.NewServer(r.Handler(token))
	defer server.Close()
	remote, source := NewRemote(server.URL, token), r.source()
	defer remote.Close()
	check(source.Attach(r.ctx, file(name, nil, "")))
	id := source.State().ID()
	must(remote.ReplyFile(r.ctx, id, Attachment{Name: name}, bytes.NewReader(nil), "key"))
	for _, got := range []string{
		must(remote.Next(r.ctx, "desk", Step{}))[0].Attachment.Name, must(remote.Replies(r.ctx, id, 0, 0))[0].Attachment.Name, must(source.Receive(r.ctx)).File.Name,
	} {
		if got != name {
			t.Errorf("the name became %q", got)
		}
	}
	// JSON would make these two keys one, and the second reply a repeat.
	if _, err := remote.ReplyAll(r.ctx, []Outgoing{{Stream: id, Key: "\xfe"}, {Stream: id, Key: "\xff"}}); !errors.Is(err, errBadRequest) {
		t.Errorf("got %v", err)
	}
}
