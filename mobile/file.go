package mobile

import (
	"errors"
	"io"

	"lanternpost"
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

// Attach sends content, and returns once all of it is saved. Store State afterwards.
// With the same resumeKey, even after a restart, it sends only what the inbox lacks,
// and the service gets the file once. progress may be null.
func (s *Stream) Attach(scope *Scope, name string, content Content, resumeKey string, progress ProgressListener) error {
	attachment := lanternpost.Attachment{Name: name, ResumeKey: resumeKey, Progress: reporter(progress)}
	if content != nil { // the library refuses an attachment without any
		attachment.Content, attachment.Size = contentReader{content}, content.Size()
	}
	return s.inner.Attach(scope.context(), attachment)
}

// AttachFile is Attach for the file at path.
func (s *Stream) AttachFile(scope *Scope, name, path, resumeKey string, progress ProgressListener) error {
	return s.inner.AttachFile(scope.context(), path, lanternpost.Attachment{Name: name, ResumeKey: resumeKey, Progress: reporter(progress)})
}

// RemoteFile is a file that the service has sent. Store its fields to download it later.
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

// Download fetches what the file at path lacks of remote, and returns once all is on
// disk. Use one path for each RemoteFile. progress may be null.
func (s *Stream) Download(scope *Scope, remote *RemoteFile, path string, progress ProgressListener) error {
	if remote == nil {
		return errors.New("the reply is no file")
	}
	return s.inner.DownloadFile(scope.context(), lanternpost.File{Name: remote.Name, Size: remote.Size, ID: remote.Handle}, path, reporter(progress))
}
