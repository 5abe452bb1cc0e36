package mobile

import (
	"errors"
	"io"
	"math"

	"lanternpost"
	"lanternpost/internal/base/steady"
)

// ProgressListener is told how many bytes of a file are across, on the thread that moves it.
type ProgressListener interface{ OnProgress(bytes int64) }

func reporter(listener ProgressListener) func(int64) {
	if listener == nil {
		return nil
	}
	return listener.OnProgress
}

// Content is a file to send that has no path, such as one from a content provider.
type Content interface {
	Size() int64
	// Read returns length bytes from offset, or fewer only at the end.
	Read(offset int64, length int) ([]byte, error)
}

type contentReader struct{ Content }

func (c contentReader) ReadAt(p []byte, offset int64) (int, error) {
	data, err := c.Read(offset, len(p))
	n := copy(p, data)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

const unlimited = math.MaxInt64

// wholeContent fails unless it ends at its size, so that no part of a file passes for all of it.
type wholeContent struct {
	content Content
	size    int64
}

func (c wholeContent) ReadAt(p []byte, offset int64) (int, error) {
	n, err := contentReader{c.content}.ReadAt(p, offset)
	if end := offset + int64(n); end > c.size || end < c.size && errors.Is(err, io.EOF) {
		return 0, errors.New("a file's content does not have the size that it gives")
	}
	return n, err
}

// Attach sends content, and once all of it is saved, returns the number by which a Loss names it.
// With the same resumeKey, it sends only what the inbox lacks,
// and the service gets the file once. progress may be null.
func (s *Stream) Attach(scope *Scope, name string, content Content, resumeKey string, progress ProgressListener) (int64, error) {
	attachment := lanternpost.Attachment{Name: name, ResumeKey: resumeKey, Progress: reporter(progress)}
	if content != nil { // the library refuses an attachment without any
		attachment.Content, attachment.Size = contentReader{content}, content.Size()
	}
	number, err := s.inner.Attach(scope.context(), attachment)
	return int64(number), err
}

// AttachFile is Attach for the file at path.
func (s *Stream) AttachFile(scope *Scope, name, path, resumeKey string, progress ProgressListener) (int64, error) {
	number, err := s.inner.AttachFile(scope.context(), path, lanternpost.Attachment{Name: name, ResumeKey: resumeKey, Progress: reporter(progress)})
	return int64(number), err
}

// FileList is files to send in order. It is not safe for several threads.
type FileList struct {
	files   []lanternpost.Attachment
	paths   []string
	numbers []uint64 // of those that are saved
}

// NewFileList returns an empty one.
func NewFileList() *FileList { return new(FileList) }

// Add appends a file, with the arguments of AttachFile.
func (l *FileList) Add(name, path, resumeKey string, progress ProgressListener) {
	l.files, l.paths = append(l.files, lanternpost.Attachment{Name: name, ResumeKey: resumeKey, Progress: reporter(progress)}), append(l.paths, path)
}

// Saved is how many of the first files AttachAll knows to be saved.
func (l *FileList) Saved() int { return len(l.numbers) }

// Number is that by which a Loss names the file at an index, from 0. It is 0 unless the file is saved.
func (l *FileList) Number(index int) int64 {
	if index < 0 || index >= len(l.numbers) {
		return 0
	}
	return int64(l.numbers[index])
}

// AttachAll sends the files of a list that are not yet saved, in about the time of one file of their total size.
// A failure is that of the first which is left.
func (s *Stream) AttachAll(scope *Scope, list *FileList) error {
	if list == nil {
		return errors.New("the list is null")
	}
	for list.Saved() < len(list.files) {
		if err := s.attachSome(scope, list); err != nil {
			return err
		}
	}
	return nil
}

// attachSome sends as many files as it can open.
func (s *Stream) attachSome(scope *Scope, list *FileList) error {
	var opened []lanternpost.Attachment
	for i := list.Saved(); i < len(list.files); i++ {
		file, err := steady.Open(list.paths[i])
		if err != nil && opened == nil { // the library knows what that means for a key that was used before
			number, err := s.inner.AttachFile(scope.context(), list.paths[i], list.files[i])
			if err == nil {
				list.numbers = append(list.numbers, number)
			}
			return err
		} else if err != nil {
			break
		}
		defer file.Close()
		next := list.files[i]
		next.Content, next.Size = file, file.Size()
		opened = append(opened, next)
	}
	saved, err := s.inner.AttachAll(scope.context(), opened...)
	list.numbers = append(list.numbers, saved...)
	return err
}

// RemoteFile is a file that the service has sent.
type RemoteFile struct {
	// Name is the service's choice, so do not use it as a path.
	Name   string
	Size   int64
	Handle string
}

func newRemoteFile(file *lanternpost.File) *RemoteFile {
	if file == nil {
		return nil
	}
	return &RemoteFile{file.Name, file.Size, file.ID}
}

// Download makes a new file at path, and returns once all of remote is on disk there.
// If it is interrupted, the next call goes on. progress may be null.
func (s *Stream) Download(scope *Scope, remote *RemoteFile, path string, progress ProgressListener) error {
	if remote == nil {
		return errors.New("the reply is no file")
	}
	return s.inner.DownloadFile(scope.context(), lanternpost.File{Name: remote.Name, Size: remote.Size, ID: remote.Handle}, path, reporter(progress))
}
