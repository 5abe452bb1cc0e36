package page

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"lanternpost"
)

// longestPoll ends a wait for the next view before a caller's own timeout does.
const longestPoll = 25 * time.Second

// call returns what to answer in JSON. Nil is an empty object.
type call func(http.ResponseWriter, *http.Request) (any, error)

// calls lists all that needs the token.
func (s *Server) calls() map[string]call {
	return map[string]call{
		"GET /api/state":              s.getState,
		"POST /api/open":              s.postOpen,
		"POST /api/letters":           s.postLetter,
		"DELETE /api/letters/{id}":    s.deleteLetter,
		"DELETE /api/attempts/{name}": s.deleteAttempt,
		"POST /api/replies/{id}/seen": func(_ http.ResponseWriter, r *http.Request) (any, error) {
			return nil, s.board.acknowledgeReply(r.PathValue("id"))
		},
		"POST /api/replies/{id}/fetch": func(_ http.ResponseWriter, r *http.Request) (any, error) {
			return s.fetchFile(r.Context(), r.PathValue("id"))
		},
		"POST /api/losses/{number}/seen": numbered(s.acknowledgeLoss),
		"POST /api/fetch": func(http.ResponseWriter, *http.Request) (any, error) {
			return nil, s.whileOpen(func() error { s.fetching.wake(); return nil })
		},
		"POST /api/forget": func(http.ResponseWriter, *http.Request) (any, error) {
			err := s.forget()
			return s.board.since(0), err
		},
	}
}

func numbered(do func(uint64) error) call {
	return func(_ http.ResponseWriter, r *http.Request) (any, error) {
		number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
		if err != nil {
			return nil, malformed("the path needs a number")
		}
		return nil, do(number)
	}
}

func (s *Server) getState(_ http.ResponseWriter, r *http.Request) (any, error) {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
	if err != nil {
		return nil, malformed("after must be the version of an earlier answer")
	}
	ctx, cancel := context.WithTimeout(r.Context(), longestPoll)
	defer cancel()
	_ = s.board.await(ctx, func(v *view) bool { return v.Version > after }) // or else the same version is the answer
	return s.board.since(after), nil
}

func (s *Server) postOpen(_ http.ResponseWriter, r *http.Request) (any, error) {
	var given struct {
		Passphrase string `json:"passphrase"`
	}
	if err := decode(r.Body, &given); err != nil {
		return nil, err
	}
	passphrase := strings.TrimSpace(given.Passphrase) // as the commands do
	if passphrase == "" && given.Passphrase != "" || strings.ContainsAny(passphrase, "\r\n") {
		return nil, malformed("a passphrase is one line, with more than spaces in it")
	}
	return nil, s.answerPrompt(passphrase)
}

func (s *Server) postLetter(w http.ResponseWriter, r *http.Request) (any, error) {
	wait, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("wait"), "true"))
	if err != nil {
		return nil, malformed("wait must be true or false")
	}
	a, err := s.attempts.named(r.URL.Query().Get("attempt"))
	if err != nil {
		return nil, err
	}
	var letter entry
	err = s.whileOpen(func() error {
		cutShort := func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) }
		defer context.AfterFunc(s.life, cutShort)() // neither forgetting nor stopping waits for an upload
		defer context.AfterFunc(a.wanted, cutShort)()
		u, err := readUpload(r.Header.Get("Content-Type"), r.Body)
		if err == nil {
			letter, err = a.make(func() (entry, error) { return s.queue(u.Letter, func() []file { return u.files }) })
		}
		return err
	})
	if a.wanted.Err() != nil {
		if w.Header().Set("Connection", "close"); letter.Letter == "" { // the deadline has spoilt the connection
			err = errStopped
		}
	}
	if err != nil {
		return nil, err
	} else if wait {
		letter = s.awaitReceipt(r.Context(), letter)
	}
	if letter.Status != statusSaved {
		w.WriteHeader(http.StatusAccepted)
	}
	return letter, nil
}

func (s *Server) deleteLetter(_ http.ResponseWriter, r *http.Request) (any, error) {
	return nil, s.whileNothingLeaves(r.Context(), func(ctx context.Context) error { return s.takeBack(ctx, r.PathValue("id")) })
}

func (s *Server) deleteAttempt(_ http.ResponseWriter, r *http.Request) (any, error) {
	a, err := s.attempts.named(r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return s.stopAttempt(r.Context(), a)
}

var refusals = []struct {
	status int
	code   string
	causes []error
}{
	{http.StatusBadRequest, "malformed", []error{errMalformed}},
	{http.StatusBadRequest, "no_reporter", []error{lanternpost.ErrNoReporter}},
	{http.StatusUnauthorized, "unauthorized", []error{errNoToken, errNoTicket}},
	{http.StatusForbidden, "foreign", []error{errForeign}},
	{http.StatusForbidden, "wrong_passphrase", []error{lanternpost.ErrWrongPassphrase}},
	{http.StatusNotFound, "not_found", []error{errNotQueued, errNoReply, errNoLoss}},
	{http.StatusConflict, "wrong_phase", []error{errNotOpen, errOpen, errTaken}},
	{http.StatusConflict, "stopped", []error{errStopped}},
	{http.StatusRequestEntityTooLarge, "too_large", []error{lanternpost.ErrTooLarge}},
	{http.StatusTooManyRequests, "outbox_full", []error{lanternpost.ErrOutboxFull}},
}

func refusalOf(err error) (status int, code string) {
	for _, refusal := range refusals {
		for _, cause := range refusal.causes {
			if errors.Is(err, cause) {
				return refusal.status, refusal.code
			}
		}
	}
	return http.StatusInternalServerError, "failed"
}

func (s *Server) answer(do call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		result, err := do(w, r)
		if err != nil {
			status, code := refusalOf(err)
			w.WriteHeader(status)
			result = map[string]string{"code": code, "error": s.Explain(err)}
		} else if result == nil {
			result = struct{}{}
		}
		_ = json.MarshalWrite(w, result, jsontext.AllowInvalidUTF8(true)) // the caller has gone
	}
}
