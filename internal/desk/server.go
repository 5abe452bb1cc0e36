// Package desk is the reporters' page, which shows a reporter.Desk in the reporter's own browser.
package desk

import (
	"context"
	"embed"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/localpage"
	"lanternpost/internal/reporter"
)

//go:embed static
var static embed.FS

const (
	// The page asks the inbox again after restPerWork times as long as the last look took, within these bounds.
	leastRest, mostRest = 3 * time.Second, 15 * time.Second
	restPerWork         = 20
)

var errMalformed = errors.New("malformed request")

var refusals = []localpage.Refusal{
	localpage.Refuse(http.StatusBadRequest, "malformed", errMalformed, reporter.ErrNoColleague, reporter.ErrRevoked, reporter.ErrUnanswerable),
	localpage.Refuse(http.StatusForbidden, "forbidden", inbox.ErrForbidden),
	localpage.Refuse(http.StatusNotFound, "not_found", inbox.ErrNotFound),
	localpage.Refuse(http.StatusConflict, "overtaken", reporter.ErrOvertaken, reporter.ErrChanged, errStillSending),
	localpage.Refuse(http.StatusConflict, "overdue", reporter.ErrOverdue),
	localpage.Refuse(http.StatusRequestEntityTooLarge, "too_large", inbox.ErrTooLarge),
}

// Server is the page and its API.
type Server struct {
	*localpage.Server
	desk   *reporter.Desk
	wake   chan struct{}
	life   context.Context // ends with Serve
	outbox outbox

	mu      sync.Mutex
	looked  bool // a look has run to its end since the start
	problem string
}

// Listen takes a free port on loopback. Call Serve next.
func Listen(desk *reporter.Desk) (*Server, error) {
	local, err := localpage.Listen(localpage.Page{Files: static, Refusals: refusals, Explain: explain, WriteJSON: writeJSON})
	return &Server{Server: local, desk: desk, wake: make(chan struct{}, 1), outbox: outbox{unsent: map[inbox.StreamID]unsent{}}}, err
}

func explain(err error) string {
	if errors.Is(err, inbox.ErrForbidden) {
		return "the inbox has refused it. To withdraw, delete or ban, you need a token with --may-delete from its operator. Details: " + inert.Line(err.Error())
	} else if errors.Is(err, inbox.ErrBanned) {
		return "this source is banned, so lift the ban first"
	} else if errors.Is(err, reporter.ErrDeleted) {
		return "this was saved by an earlier try, and has since been withdrawn"
	}
	return inert.Line(err.Error())
}

// Serve keeps the desk up to date and serves its page, until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	s.life = ctx
	return errors.Join(s.ServeWhile(ctx, s.calls(), s.follow), s.desk.Save())
}

func (s *Server) follow(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		left, err := s.desk.Look(ctx)
		rest := min(max(leastRest, restPerWork*time.Since(start)), mostRest)
		err = errors.Join(err, s.desk.Save())
		s.mu.Lock()
		if s.looked, s.problem = s.looked || left.Streams == 0, ""; err != nil {
			s.problem = explain(err)
		}
		s.mu.Unlock()
		if left.Streams > 0 {
			continue
		}
		select {
		case <-time.After(rest):
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

// lookAgain has the inbox asked at once.
func (s *Server) lookAgain() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// routeSeen is the one frequent call that changes nothing in the inbox.
const routeSeen = "POST /api/sources/{id}/seen"

// onSource is a call about the source in its path.
type onSource func(r *http.Request, id inbox.StreamID) (any, error)

func (s *Server) calls() map[string]localpage.Call {
	calls := map[string]localpage.Call{
		"GET /api/state": s.getState, "GET /api/sources": s.getSources, "POST /api/clear": s.postClear, "POST /api/overdue": s.postOverdue,
	}
	for pattern, do := range map[string]onSource{
		"GET /api/sources/{id}":                  s.getThread,
		routeSeen:                                s.postSeen,
		"GET /api/sources/{id}/answer":           s.getAnswer,
		"POST /api/sources/{id}/answer":          s.postAnswer,
		"DELETE /api/sources/{id}/answer":        s.deleteAnswer,
		"POST /api/sources/{id}/unread":          s.postUnread,
		"POST /api/sources/{id}/replies":         s.postReply,
		"POST /api/sources/{id}/files":           s.postFile,
		"POST /api/sources/{id}/notes":           s.postNote,
		"POST /api/sources/{id}/owner":           s.postOwner,
		"GET /api/sources/{id}/texts/{ref}":      s.getText,
		"POST /api/sources/{id}/save/{ref}":      s.postSave,
		"DELETE /api/sources/{id}/replies/{ref}": s.deleteReply,
	} {
		calls[pattern] = func(_ http.ResponseWriter, r *http.Request) (any, error) {
			var id inbox.StreamID
			if id.UnmarshalText([]byte(r.PathValue("id"))) != nil {
				return nil, errMalformed
			} else if r.Method != http.MethodGet && pattern != routeSeen {
				defer s.lookAgain()
			}
			return do(r, id)
		}
	}
	return calls
}

func writeJSON(to io.Writer, answer any) error {
	return json.MarshalWrite(to, answer, jsontext.AllowInvalidUTF8(true))
}
