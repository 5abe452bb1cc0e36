package page

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"time"

	"lanternpost/internal/localpage"
)

//go:embed static
var static embed.FS

// Server is the page and its API.
type Server struct {
	*session
	*localpage.Server
	attempts attempts
	linger   time.Duration // lets other tabs hear that all is forgotten
}

// Listen takes a free port on loopback. Call Serve next.
func Listen(cfg Config) (*Server, error) {
	local, err := localpage.Listen(localpage.Page{Files: static, Refusals: refusals, Explain: cfg.Explain, WriteJSON: writeJSON})
	if err != nil {
		return nil, err
	}
	session, err := newSession(cfg)
	if err != nil {
		return nil, errors.Join(err, local.Abandon())
	}
	return &Server{session: session, Server: local, linger: time.Second}, nil
}

func writeJSON(to io.Writer, answer any) error {
	if v, isView := answer.(view); isView { // whose empty lists must not be null
		v.Entries, v.Reporters = append([]entry{}, v.Entries...), append([]string{}, v.Reporters...)
		answer = v
	}
	encoder := json.NewEncoder(to)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(answer)
}

// Serve returns once ctx has ended, or the user has had everything forgotten.
func (s *Server) Serve(ctx context.Context) (forgotten bool, err error) {
	err = s.ServeWhile(ctx, s.calls(), func(ctx context.Context) {
		forgotten = s.board.await(ctx, func(v *view) bool { return v.Phase == phaseForgotten }) == nil
		select {
		case <-ctx.Done():
		case <-time.After(s.linger):
		}
	})
	return forgotten, errors.Join(err, s.close())
}

// HasCodename reports whether the conversation has been one in memory.
func (s *Server) HasCodename() bool { return s.board.since(0).Codename }

// IsUnknown reports whether the inbox may have had nothing under its codename, whose words then do not work.
func (s *Server) IsUnknown() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isUnknown()
}

// Unsaved returns how many letters are waiting to be sent.
func (s *Server) Unsaved() int {
	v := s.board.since(0)
	return v.unsaved()
}
