package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// OpenAttachment is [Inbox.OpenAttachment].
func (r *Remote) OpenAttachment(ctx context.Context, ref Ref) (*File, error) {
	try := hasty(ctx)
	open := func() (*http.Response, error) {
		defer func() { try = ctx }()
		return r.open(try, http.MethodGet, fmt.Sprintf("messages/%s/attachment", ref), nil)
	}
	answer, err := open()
	if err != nil {
		return nil, err
	}
	name, err := url.PathUnescape(answer.Header.Get(nameHeader))
	if err != nil || answer.ContentLength < 0 {
		return nil, errors.Join(fmt.Errorf("the server at %s gave no name or no size for the file", r.base), answer.Body.Close())
	}
	return &File{Attachment{name, answer.ContentLength}, &download{ReadCloser: answer.Body, open: open}}, nil
}

// download goes on at another machine when its own fails.
type download struct {
	io.ReadCloser
	open   func() (*http.Response, error)
	read   int64
	breaks int
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	d.read += int64(n)
	for {
		if broken, _ := errors.AsType[message.BrokenOff](err); d.breaks+1 >= broken.Places {
			return n, err
		}
		d.breaks++
		answer, failure := d.open() //nolint:bodyclose // Close does
		if failure != nil {
			return n, failure
		}
		_ = d.Close() // it has failed
		d.ReadCloser = answer.Body
		if _, err = io.CopyN(io.Discard, answer.Body, d.read); err == io.EOF { //nolint:errorlint // one within BrokenOff is tried again
			return n, io.ErrUnexpectedEOF
		}
	}
}

// PostFile is [Inbox.PostFile]. If the content is an [io.Seeker], the call outlives the machine that it goes to.
func (r *Remote) PostFile(ctx context.Context, reply Outgoing, file Attachment, content io.Reader) (ref Ref, _ error) {
	seeker, seeks := content.(io.Seeker)
	var start int64
	if seeks {
		var err error
		start, err = seeker.Seek(0, io.SeekCurrent)
		seeks = err == nil // a pipe is an *os.File too
	}
	if !seeks && r.pin == nil { // so that only the failure of the service's own machine ends it
		ctx = withTarget(ctx, anyShard)
	}
	for tries := 1; ; tries++ {
		try := ctx
		if seeks && tries == 1 {
			try = hasty(ctx)
		}
		ref, err := r.postFileOnce(try, reply, file, content)
		if broken, _ := errors.AsType[message.BrokenOff](err); !seeks || tries >= broken.Places {
			return ref, err
		} else if _, failure := seeker.Seek(start, io.SeekStart); failure != nil {
			return ref, errors.Join(err, failure)
		}
	}
}

func (r *Remote) postFileOnce(ctx context.Context, reply Outgoing, file Attachment, content io.Reader) (Ref, error) {
	body, query := &sizedBody{content: content, size: file.Size}, url.Values{"name": {file.Name}}
	switch {
	case reply.lacksKey():
		return Ref{}, errNoKey
	case len(reply.Body) > 0 || reply.File != nil:
		return Ref{}, errTwoContents
	case file.Size < 0:
		return Ref{}, fmt.Errorf("%w: a file needs a size", errBadRequest)
	case file.Size == 0:
		if _, err := io.Copy(io.Discard, body); err != nil {
			return Ref{}, err
		}
		return whileOutdated(func() (Ref, error) { return r.post(ctx, reply, "files", query, nil) })
	}
	if r.pin == nil { // a refusal would bring the horizon too, but without TLS a proxy may have taken the content by then
		if _, err := get[any](ctx, r, "horizon?stream=%s", reply.Stream); err != nil {
			return Ref{}, err
		}
	}
	return whileOutdated(func() (Ref, error) {
		lent := lend(body)
		ref, err := r.post(ctx, reply, "files", query, lent)
		if unread := lent.takeBack(ctx); errors.Is(err, store.ErrOutdated) && !unread {
			err = errors.New("a deletion or a withdrawal came while the file was on its way, so it was not saved: post it again if you still want it sent")
		}
		return ref, err
	})
}
