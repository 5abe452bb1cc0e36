package library_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestADownloadOfAFileThatIsGoneConfirmsOnlyWhatItHasChecked(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(200_000), testkit.Context(t)
	stream, file := offer(t, content)
	withdrawFirst(t, stream)
	earlierRelease := lanternpost.File{Name: file.Name, Size: file.Size, ID: file.ID[:48]}
	zeros := make([]byte, len(content)) // the length has reached the disk, and not the content
	lastByteSpoilt := append(bytes.Clone(content[:len(content)-1]), ^content[len(content)-1])
	for name, test := range map[string]struct {
		file lanternpost.File
		has  []byte
		flag int
		want error
	}{
		"whole":                 {file, content, os.O_RDWR, nil},
		"zeros":                 {file, zeros, os.O_RDWR, lanternpost.ErrRemoved},
		"the last byte spoilt":  {file, lastByteSpoilt, os.O_RDWR, lanternpost.ErrRemoved},
		"open only for writing": {file, zeros, os.O_WRONLY, lanternpost.ErrRemoved},
		"without a digest":      {earlierRelease, zeros, os.O_RDWR, lanternpost.ErrUnchecked},
	} {
		path := filepath.Join(t.TempDir(), "a.pdf")
		testkit.Must(0, os.WriteFile(path, test.has, 0o600))
		to := testkit.Must(os.OpenFile(path, test.flag, 0))
		err := stream.Download(ctx, test.file, to, nil)
		unchecked := errors.Is(test.want, lanternpost.ErrUnchecked)
		if to.Close(); !errors.Is(err, test.want) || errors.Is(err, lanternpost.ErrUnchecked) != unchecked || unchecked && !errors.Is(err, lanternpost.ErrRemoved) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}

	path := filepath.Join(t.TempDir(), "a.pdf")
	testkit.Must(0, os.WriteFile(path, content, 0o600))
	if err := stream.DownloadFile(ctx, earlierRelease, path, nil); err != nil {
		t.Errorf("a finished file without a digest gave %v", err)
	}
	if err := stream.DownloadFile(ctx, file, path, nil); err != nil {
		t.Errorf("a finished file gave %v", err)
	}
	testkit.Must(0, os.WriteFile(path, lastByteSpoilt, 0o600))
	err := stream.DownloadFile(ctx, file, path, nil)
	if left, _ := os.ReadFile(path); !errors.Is(err, lanternpost.ErrRemoved) || !bytes.Equal(left, lastByteSpoilt) {
		t.Errorf("a spoilt file without a mark gave %v, and %d bytes are left", err, len(left))
	}

	failing := unsyncable{testkit.Must(os.Open(path))}
	defer failing.Close()
	if err := stream.Download(ctx, earlierRelease, failing, nil); !errors.Is(err, errUnsynced) || errors.Is(err, lanternpost.ErrUnchecked) {
		t.Errorf("an unchecked copy that cannot be synced gave %v", err)
	}
}

func TestARepeatOfAFinishedDownloadSucceedsThoughItCannotBeChecked(t *testing.T) {
	t.Parallel()
	content, ctx := testkit.Random(200_000), testkit.Context(t)
	stream, file := offer(t, content)
	stored := stream.State()
	to := testkit.Must(os.OpenFile(filepath.Join(t.TempDir(), "a.pdf"), os.O_WRONLY|os.O_CREATE, 0o600))
	defer to.Close()
	testkit.Must(0, errors.Join(stream.Download(ctx, file, to, nil), stream.Close()))
	withdrawFirst(t, stream)
	resumed := testkit.Must(sharedNetwork(t).NewClient(t).ResumeStream(stored))
	if err := resumed.Download(ctx, file, to, nil); err != nil {
		t.Error(err)
	}
	readable := testkit.Must(os.OpenFile(to.Name(), os.O_RDWR, 0))
	defer readable.Close()
	if err := resumed.Download(ctx, lanternpost.File{Name: file.Name, Size: file.Size, ID: file.ID[:48]}, readable, nil); err != nil {
		t.Errorf("without a digest, as a forwarded file is, it gave %v", err)
	}
	testkit.Must(0, to.Truncate(file.Size-1))
	if err := resumed.Download(ctx, file, to, nil); !errors.Is(err, lanternpost.ErrRemoved) {
		t.Errorf("a short copy gave %v", err)
	}
}

var errUnsynced = errors.New("the disk has failed")

type unsyncable struct{ *os.File }

func (unsyncable) Sync() error { return errUnsynced }

func TestADownloadThatWentOnFromAWrongStartFetchesItAgain(t *testing.T) {
	t.Parallel()
	content := testkit.Random(2_500_000)
	for name, has := range map[string][]byte{
		"another file":    bytes.Repeat([]byte("other"), 300_000),
		"room set aside":  make([]byte, len(content)),
		"a damaged start": append([]byte{^content[0]}, content[1:2_200_000]...),
	} {
		stream, file := offer(t, content)
		path := filepath.Join(t.TempDir(), "a.pdf")
		testkit.Must(0, os.WriteFile(path, has, 0o600))
		testkit.Must(0, stream.DownloadFile(testkit.Context(t), file, path, nil))
		if !bytes.Equal(testkit.Must(os.ReadFile(path)), content) {
			t.Errorf("%s: a wrong file was confirmed", name)
		}
	}
}
