package page

import (
	"errors"
	"net/http"

	"lanternpost"
)

var (
	errUninvited = errors.New("the program needs an invitation first")
	errInvited   = errors.New("the program has an invitation already")
)

// postInvitation opens no conversation that the folder may hold, since its user may have come with a codename.
func (s *Server) postInvitation(_ http.ResponseWriter, r *http.Request) (any, error) {
	var given struct {
		Text string `json:"text"`
	}
	if s.board.phase() != phaseInvitation { // so as not to wait for an upload
		return nil, errInvited
	} else if err := decode(r.Body, &given); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.board.phase() != phaseInvitation || s.life.Err() != nil {
		return nil, errInvited
	}
	invited, err := s.ParseInvitation(given.Text)
	if err != nil {
		return nil, malformed("that cannot be used: %v", err)
	}
	s.Conversation.Invitation = invited
	s.board.set(func(v *view) { v.invite(invited, phaseNew); v.Stored = !s.isNew() })
	return nil, nil
}

// deleteInvitation asks for another, as long as no conversation has been opened.
func (s *Server) deleteInvitation(http.ResponseWriter, *http.Request) (any, error) {
	if err := s.checkUndecided(); err != nil { // so as not to wait for an upload
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.talk != nil || s.life.Err() != nil {
		return nil, errOpen
	}
	s.board.set(func(v *view) { v.Phase, v.Fingerprint, v.Reporters, v.Stored = phaseInvitation, "", nil, false })
	return nil, nil
}

func (v *view) invite(invited *lanternpost.Invitation, phase string) {
	v.Phase, v.Fingerprint, v.Reporters = phase, invited.Fingerprint(), invited.Reporters()
}
