package page

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lanternpost"
	"lanternpost/internal/codename"
	"lanternpost/internal/conversation"
	"lanternpost/internal/localpage"
)

// longestPoll ends a wait for the next view before a caller's own timeout does.
const longestPoll = 25 * time.Second

// calls lists all that needs the token.
func (s *Server) calls() map[string]localpage.Call {
	return map[string]localpage.Call{
		"GET /api/state":                s.getState,
		"POST /api/open":                s.postOpen,
		"POST /api/invitation":          s.postInvitation,
		"DELETE /api/invitation":        s.deleteInvitation,
		"POST /api/codename":            s.postCodename,
		"POST /api/codename/begin":      s.withWords(s.beginCodename),
		"POST /api/codename/return":     s.withWords(s.returnByCodename),
		"GET /api/replies/{id}/file":    s.getFile,
		"POST /api/letters":             s.postLetter,
		"DELETE /api/letters/{id}":      s.deleteLetter,
		"DELETE /api/attempts/{name}":   s.deleteAttempt,
		"POST /api/attempts/{name}/end": s.endAttempt,
		"POST /api/overdue/accept":      func(http.ResponseWriter, *http.Request) (any, error) { return nil, s.acceptOverdue() },
		"POST /api/replies/{id}/seen": func(_ http.ResponseWriter, r *http.Request) (any, error) {
			return nil, s.board.acknowledgeReply(r.PathValue("id"))
		},
		"POST /api/replies/{id}/fetch": func(_ http.ResponseWriter, r *http.Request) (any, error) {
			return s.fetchFile(r.Context(), r.PathValue("id"))
		},
		"POST /api/losses/{number}/seen": numbered(s.acknowledgeLoss),
		"POST /api/fetch": func(http.ResponseWriter, *http.Request) (any, error) {
			return nil, s.whileSaving(func() error { s.fetching.wake(); return nil })
		},
		"POST /api/forget": func(http.ResponseWriter, *http.Request) (any, error) {
			err := s.forget()
			return s.board.since(0), err
		},
	}
}

func numbered(do func(uint64) error) localpage.Call {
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
		if err != nil {
			return err
		}
		letter, err = a.make(func() (entry, error) { return s.queue(r.Context(), a.wanted, u) })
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

func (s *Server) endAttempt(_ http.ResponseWriter, r *http.Request) (any, error) {
	a, err := s.attempts.named(r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return map[string]bool{"queued": a.end() != ""}, nil
}

var refusals = []localpage.Refusal{
	localpage.Refuse(http.StatusBadRequest, "malformed", errMalformed),
	localpage.Refuse(http.StatusBadRequest, "no_reporter", lanternpost.ErrNoReporter),
	localpage.Refuse(http.StatusForbidden, "wrong_passphrase", lanternpost.ErrWrongPassphrase),
	localpage.Refuse(http.StatusBadRequest, "mistyped", codename.ErrMistyped),
	localpage.Refuse(http.StatusForbidden, "wrong_words", errStranger, errNotDrawn),
	localpage.Refuse(http.StatusGone, "ended", errBanned, errExpired),
	localpage.Refuse(http.StatusServiceUnavailable, "unanswered", errUnanswered),
	localpage.Refuse(http.StatusRequestEntityTooLarge, "no_room", conversation.ErrNoRoom),
	localpage.Refuse(http.StatusNotFound, "not_found", errNotQueued, errNoReply, errNoLoss),
	localpage.Refuse(http.StatusConflict, "wrong_phase", errNotOpen, errOpen, errTaken, errUninvited, errInvited, errNoFolder, errHasFolder),
	localpage.Refuse(http.StatusConflict, "new_reporters", errNewReporters),
	localpage.Refuse(http.StatusConflict, "other_inbox", lanternpost.ErrOtherInbox),
	localpage.Refuse(http.StatusConflict, "stopped", errStopped),
	localpage.Refuse(http.StatusRequestEntityTooLarge, "too_large", lanternpost.ErrTooLarge),
	localpage.Refuse(http.StatusTooManyRequests, "outbox_full", lanternpost.ErrOutboxFull),
}
