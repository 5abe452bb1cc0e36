package page

import (
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"
)

//go:embed static
var static embed.FS

// Server is the page and its API.
type Server struct {
	*session
	listener net.Listener
	token    string
	attempts attempts
	tickets  sync.Map      // from each unused one's digest, to what runs at its end
	linger   time.Duration // lets other tabs hear that all is forgotten
}

// Listen takes a free port on loopback. Call Serve next.
func Listen(cfg Config) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	session, err := newSession(cfg)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &Server{session: session, listener: listener, token: rand.Text(), linger: time.Second}, nil
}

// URL returns the server's origin.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() }

// Serve returns once ctx has ended, or the user has had everything forgotten.
func (s *Server) Serve(ctx context.Context) (forgotten bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{
		Handler: s.guard(s.routes()), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10, ErrorLog: log.New(io.Discard, "", 0),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(s.listener); cancel() }()
	forgotten = s.board.await(ctx, func(v *view) bool { return v.Phase == phaseForgotten }) == nil
	select {
	case <-ctx.Done():
	case <-time.After(s.linger):
	}
	cancel()

	lastAnswers, stop := context.WithTimeout(context.Background(), 2*time.Second)
	defer stop()
	if server.Shutdown(lastAnswers) != nil {
		_ = server.Close() // its listener is closed already
	}
	if err = <-served; errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	for digest := range s.tickets.Range {
		s.endTicket(digest)
	}
	return forgotten, errors.Join(err, s.close())
}

// Unsaved returns how many letters are waiting to be sent.
func (s *Server) Unsaved() int {
	v := s.board.since(0)
	return v.unsaved()
}

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	for path, name := range map[string]string{"/{$}": "page.html", "/page.css": "page.css", "/page.js": "page.js"} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, static, "static/"+name) })
	}
	mux.Handle("POST /api/token", s.answer(s.redeem))
	for pattern, do := range s.calls() {
		mux.Handle(pattern, s.answer(s.withToken(do)))
	}
	return mux
}
