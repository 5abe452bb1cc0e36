package library_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func streamID(stream *lanternpost.Stream) (id inbox.StreamID) {
	testkit.Must(0, id.UnmarshalText([]byte(stream.ID())))
	return id
}

// offer has the service send a file to a new stream.
func offer(t *testing.T, content []byte) (*lanternpost.Stream, lanternpost.File) {
	network, ctx := sharedNetwork(t), testkit.Context(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	testkit.Must(stream.Send(ctx, []byte("ask")))
	testkit.Must(0, stream.Flush(ctx))
	testkit.Must(network.Inbox.ReplyFile(ctx, streamID(stream), inbox.Attachment{Name: "a.pdf", Size: int64(len(content))}, bytes.NewReader(content), ""))
	return stream, *testkit.Must(stream.Receive(ctx)).File
}

func withdrawFirst(t *testing.T, stream *lanternpost.Stream) {
	in, ctx := sharedNetwork(t).Inbox, testkit.Context(t)
	testkit.Must(0, in.Withdraw(ctx, streamID(stream), testkit.Must(in.Replies(ctx, streamID(stream), 0, 1))[0].Ref))
}

// expectFolder checks that a folder holds nothing but a file with that content, or for nil, nothing.
func expectFolder(t *testing.T, path string, content []byte) {
	t.Helper()
	got, _ := os.ReadFile(path)
	if left := testkit.Must(os.ReadDir(filepath.Dir(path))); !bytes.Equal(got, content) || len(left) != min(len(content), 1) {
		t.Errorf("the file has %d bytes, and the folder holds %v", len(got), left)
	}
}

func TestOverlappingDownloadsKeepTheFile(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(100_000), testkit.Context(t)
	stream, file := offer(t, content)
	testkit.Must(0, sharedNetwork(t).Inbox.DeleteStream(ctx, streamID(stream))) // so the file goes once it is taken
	path := filepath.Join(t.TempDir(), strings.Repeat("n", 255))

	// The second call begins as the first is about to write its last piece.
	second := make(chan error, 1)
	testkit.Must(0, stream.DownloadFile(ctx, file, path, func(have int64) {
		if have < file.Size {
			go func() { second <- stream.DownloadFile(ctx, file, path, nil) }()
		}
	}))
	if err := <-second; !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second call gave %v", err)
	}
	expectFolder(t, path, content)
}

// undigested returns a file as it is offered once an earlier release has sent it on from a source.
func undigested(file lanternpost.File) lanternpost.File {
	file.ID = file.ID[:48]
	return file
}

func TestNoOtherContentPassesForADownloadOrIsOverwritten(t *testing.T) {
	t.Parallel()
	ctx := testkit.Context(t)
	stream, file := offer(t, testkit.Random(100))
	refuses := func() {
		for _, size := range []int64{1, file.Size, file.Size + 1} {
			path, zeros := filepath.Join(t.TempDir(), "a.pdf"), make([]byte, size)
			testkit.Must(0, os.WriteFile(path, zeros, 0o600))
			for _, file := range []lanternpost.File{file, undigested(file)} {
				if err := stream.DownloadFile(ctx, file, path, nil); !errors.Is(err, fs.ErrExist) {
					t.Errorf("%d zeros gave %v", size, err)
				}
			}
			expectFolder(t, path, zeros)
		}
	}
	refuses()
	finished := filepath.Join(t.TempDir(), "a.pdf")
	testkit.Must(0, stream.DownloadFile(ctx, file, finished, nil))
	withdrawFirst(t, stream)
	refuses()
	testkit.Must(0, os.WriteFile(finished, make([]byte, file.Size), 0o600))
	if err := stream.DownloadFile(ctx, file, finished, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("zeros in place of the finished download gave %v", err)
	}
}

func TestADownloadThatGoesOnFromASpoiltPartFetchesItAgain(t *testing.T) {
	t.Parallel()
	content := testkit.Random(2_500_000)
	for name, has := range map[string][]byte{
		"another file":    bytes.Repeat([]byte("other"), 300_000),
		"room set aside":  make([]byte, len(content)),
		"a damaged start": append([]byte{^content[0]}, content[1:2_200_000]...),
	} {
		stream, file := offer(t, content)
		path := filepath.Join(t.TempDir(), "a.pdf")
		ctx, interrupt := context.WithCancel(testkit.Context(t))
		err := stream.DownloadFile(ctx, file, path, func(int64) { interrupt() })
		interrupt()
		parts := testkit.Must(filepath.Glob(filepath.Join(filepath.Dir(path), ".*.part")))
		if !errors.Is(err, context.Canceled) || len(parts) != 1 {
			t.Fatalf("the download gave %v, and left %q", err, parts)
		}
		testkit.Must(0, os.WriteFile(parts[0], has, 0o600))
		if err := stream.DownloadFile(testkit.Context(t), file, path, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if !bytes.Equal(testkit.Must(os.ReadFile(path)), content) {
			t.Errorf("%s: a wrong file was confirmed", name)
		}
	}
}

func TestAnInterruptedDownloadHasNoNameAndGoesOnOnlyFromItsOwnPart(t *testing.T) {
	t.Parallel()
	content := testkit.Random(2_500_000)
	for _, then := range []string{"again", "another file", "withdrawn", "closed"} {
		stream, file := offer(t, content)
		file, path, want := undigested(file), filepath.Join(t.TempDir(), "a.pdf"), content
		ctx, interrupt := context.WithCancel(testkit.Context(t))
		err := stream.DownloadFile(ctx, file, path, func(have int64) {
			if have > 1<<20 {
				interrupt()
			}
		})
		interrupt()
		if _, missing := os.Stat(path); !errors.Is(err, context.Canceled) || missing == nil {
			t.Fatalf("the part has its name, or the download gave %v", err)
		}
		least, wantErr := file.Size, error(nil)
		switch then {
		case "another file":
			want = testkit.Random(1000)
			testkit.Must(sharedNetwork(t).Inbox.ReplyFile(t.Context(), streamID(stream), inbox.Attachment{Size: 1000}, bytes.NewReader(want), ""))
			file = undigested(*testkit.Must(stream.Receive(testkit.Context(t))).File)
		case "withdrawn":
			withdrawFirst(t, stream)
			want, wantErr = nil, lanternpost.ErrRemoved
		case "closed":
			testkit.Must(0, stream.Close())
			want, wantErr = nil, lanternpost.ErrStreamClosed
		}
		err = stream.DownloadFile(testkit.Context(t), file, path, func(have int64) { least = min(least, have) })
		if !errors.Is(err, wantErr) || then == "again" && least <= 1<<20 {
			t.Errorf("%s: it went on from %d, and gave %v", then, least, err)
		}
		testkit.Must(0, stream.Close())
		expectFolder(t, path, want)
	}
}
