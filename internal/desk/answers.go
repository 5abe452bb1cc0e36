package desk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"os"
	"slices"
	"sync"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/reporter"
)

var errStillSending = errors.New("your last answer to this source is still on its way, so wait for that")

// answer is a text and some files. As it leaves, it loses each part that is saved.
type answer struct {
	writing
	Files []string `json:"files"` // their names
}

// unsent is what is left of an answer. It outlasts the page that sent it, so that a reload can tell of it.
type unsent struct {
	answer
	Sending bool   `json:"sending"`
	Problem string `json:"problem"`
	Code    string `json:"code"`
}

// outbox has each source's last answer, until all of it is saved or the reporter gives it up.
type outbox struct {
	mu      sync.Mutex
	unsent  map[inbox.StreamID]unsent
	changes uint64
}

func (o *outbox) get(id inbox.StreamID) *unsent {
	o.mu.Lock()
	defer o.mu.Unlock()
	if left, has := o.unsent[id]; has {
		return &left
	}
	return nil
}

// summary returns the sources whose answers have failed, and a number that grows with each change.
func (o *outbox) summary() (failed []inbox.StreamID, changes uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, left := range o.unsent {
		if !left.Sending {
			failed = append(failed, id)
		}
	}
	slices.SortFunc(failed, func(a, b inbox.StreamID) int { return slices.Compare(a[:], b[:]) })
	return failed, o.changes
}

// set fails while an answer is leaving, unless that itself is the caller. Nil leaves none.
func (o *outbox) set(id inbox.StreamID, left *unsent, isSender bool) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unsent[id].Sending && !isSender {
		return errStillSending
	} else if o.changes++; left == nil {
		delete(o.unsent, id)
	} else {
		o.unsent[id] = *left
	}
	return nil
}

// postAnswer takes an answer and then its files, as the parts of a form. Nothing leaves until the
// program has all of them, and it then goes on without the page. It returns what is left, if anything.
func (s *Server) postAnswer(r *http.Request, id inbox.StreamID) (any, error) {
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	head, err := parts.NextPart()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	given, err := decode[answer](head)
	if err != nil {
		return nil, err
	}
	left := unsent{answer: given, Sending: true}
	if err := s.outbox.set(id, &left, false); err != nil {
		return nil, err
	}
	err = s.send(s.life, id, &left.answer, nextOf(parts), func() { _ = s.outbox.set(id, &left, true) })
	if left.Sending = false; err == nil {
		return nil, s.outbox.set(id, nil, true)
	}
	left.Problem, left.Code = explain(err), codeOf(err)
	return map[string]unsent{"unsent": left}, s.outbox.set(id, &left, true)
}

func nextOf(parts *multipart.Reader) func() (io.Reader, error) {
	return func() (io.Reader, error) { return parts.NextPart() }
}

var errCutOff = errors.New("the page was closed or reloaded before it had passed on all of the files, or one could not be read")

// codeOf names the failures after which the page does more than to tell of them.
func codeOf(err error) string {
	for code, cause := range map[string]error{"cut_off": errCutOff, "deleted": reporter.ErrDeleted, "overdue": reporter.ErrOverdue, "banned": inbox.ErrBanned} {
		if errors.Is(err, cause) {
			return code
		}
	}
	return ""
}

// getAnswer asks nothing of the inbox, which may be why an answer is left.
func (s *Server) getAnswer(_ *http.Request, id inbox.StreamID) (any, error) {
	return map[string]*unsent{"unsent": s.outbox.get(id)}, nil
}

func (s *Server) deleteAnswer(_ *http.Request, id inbox.StreamID) (any, error) {
	return nil, s.outbox.set(id, nil, false)
}

func (s *Server) postReply(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decode[writing](r.Body)
	if err != nil {
		return nil, err
	}
	return nil, s.send(r.Context(), id, &answer{writing: given}, nil, func() {})
}

func (s *Server) postFile(r *http.Request, id inbox.StreamID) (any, error) {
	given := answer{writing{Key: r.URL.Query().Get("key")}, []string{r.URL.Query().Get("name")}}
	return nil, s.send(r.Context(), id, &given, func() (io.Reader, error) { return r.Body, nil }, func() {})
}

// send takes each part out of an answer once it is saved, and tells of that.
func (s *Server) send(ctx context.Context, id inbox.StreamID, a *answer, nextFile func() (io.Reader, error), saved func()) (err error) {
	if a.Key == "" || a.Text == "" && len(a.Files) == 0 {
		return fmt.Errorf("%w: it needs a key, and a text or a file", errMalformed)
	} else if slices.ContainsFunc(a.Files, func(name string) bool { return len(name) > message.MaxNameSize }) {
		return fmt.Errorf("%w: a file's name has at most %d bytes", errMalformed, message.MaxNameSize)
	}
	spool, files, err := s.spool(*a, nextFile)
	if spool != nil {
		defer func() { err = errors.Join(err, spool.Close()) }()
	}
	if err != nil {
		return err
	}
	desk := s.desk.Within(reporter.Shown{Readers: a.Readers})
	desk.Announce(ctx, id, files)
	if a.Text != "" {
		if err := desk.Thread(id).Reply(ctx, a.Key, []byte(a.Text)); err != nil {
			return err
		}
		a.Text = ""
		saved()
	}
	for _, file := range files {
		if err := desk.SendFile(ctx, id, file); err != nil {
			return err
		}
		a.Files = a.Files[1:]
		saved()
	}
	return nil
}

// spool puts an answer's files on disk, one after another.
func (s *Server) spool(a answer, nextFile func() (io.Reader, error)) (spool *reporter.Spool, files []*reporter.Enclosure, err error) {
	if len(a.Files) == 0 {
		return nil, nil, nil
	} else if spool, err = s.desk.Spool(); err != nil {
		return nil, nil, err
	}
	for _, name := range a.Files {
		var copied io.ReaderAt
		var size int64
		content, err := nextFile()
		if err == nil {
			copied, size, err = spool.Add(content)
		}
		if err != nil && !errors.As(err, new(*os.PathError)) {
			return spool, nil, errCutOff
		} else if err != nil {
			return spool, nil, err
		}
		files = append(files, &reporter.Enclosure{Attachment: inbox.Attachment{Name: name, Size: size}, Key: a.Key, Content: copied})
	}
	return spool, files, nil
}
