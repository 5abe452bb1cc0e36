// Package localpage serves a page on loopback to its user alone. The source's page and the reporters' share it.
package localpage

import (
	"bytes"
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

//go:embed static
var shared embed.FS

// Page is what differs between pages.
type Page struct {
	Files    fs.FS // with page.html, page.css and page.js in the folder static
	Refusals []Refusal
	Explain  func(error) string
	// WriteJSON is each page's own, so that the source's small program links only one library for that.
	WriteJSON func(io.Writer, any) error
}

// Call returns what to answer in JSON. Nil is an empty object.
type Call func(http.ResponseWriter, *http.Request) (any, error)

// File is a Call's answer that goes as it is, with its name percent-encoded in the header File-Name.
type File struct {
	Name    string
	Content *bytes.Reader
}

// Refusal is how the API reports some errors.
type Refusal struct {
	status int
	code   string
	causes []error
}

// Refuse gives some errors a status and a code.
func Refuse(status int, code string, causes ...error) Refusal { return Refusal{status, code, causes} }

// Server is a page's port, with its token and its tickets.
type Server struct {
	page      Page
	listener  net.Listener
	token     string
	tickets   sync.Map // the digests of the unused ones
	launchers sync.Map // the paths of those on the disk
}

// Listen takes a free port on loopback. Call ServeWhile or Abandon next.
func Listen(page Page) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	page.Refusals = slices.Concat(page.Refusals, []Refusal{
		Refuse(http.StatusUnauthorized, "unauthorized", errNoToken, errNoTicket), Refuse(http.StatusForbidden, "foreign", errForeign),
	})
	return &Server{page: page, listener: listener, token: rand.Text()}, nil
}

// Abandon frees the port of a server that has not served.
func (s *Server) Abandon() error { return s.listener.Close() }

// URL returns the server's origin.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() }

// ServeWhile serves the page, and some calls that need the token, until work returns. Its context ends if serving fails.
func (s *Server) ServeWhile(ctx context.Context, calls map[string]Call, work func(context.Context)) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{
		Handler: s.guard(s.routes(calls)), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10, ErrorLog: log.New(io.Discard, "", 0),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(s.listener); cancel() }()
	work(ctx)
	cancel()

	lastAnswers, stop := context.WithTimeout(context.Background(), 2*time.Second)
	defer stop()
	if server.Shutdown(lastAnswers) != nil {
		_ = server.Close() // its listener is closed already
	}
	if err = <-served; errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	s.tickets.Clear()
	s.removeLaunchers()
	return err
}

func (s *Server) routes(calls map[string]Call) http.Handler {
	mux := http.NewServeMux()
	serve := func(path string, files fs.FS, name string) {
		mux.HandleFunc("GET /"+path, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "static/"+name) })
	}
	serve("{$}", s.page.Files, "page.html")
	for name, files := range map[string]fs.FS{"page.css": s.page.Files, "page.js": s.page.Files, "shared.css": shared, "shared.js": shared} {
		serve(name, files, name)
	}
	mux.Handle("POST /api/token", s.answer(s.redeem))
	for pattern, do := range calls {
		mux.Handle(pattern, s.answer(s.withToken(do)))
	}
	return mux
}

func (s *Server) refusalOf(err error) Refusal {
	for _, refusal := range s.page.Refusals {
		if slices.ContainsFunc(refusal.causes, func(cause error) bool { return errors.Is(err, cause) }) {
			return refusal
		}
	}
	return Refuse(http.StatusInternalServerError, "failed")
}

func (s *Server) answer(do Call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		result, err := do(w, r)
		if err != nil {
			refusal := s.refusalOf(err)
			w.WriteHeader(refusal.status)
			result = map[string]string{"code": refusal.code, "error": s.page.Explain(err)}
		} else if file, isFile := result.(File); isFile {
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Content-Length", strconv.Itoa(file.Content.Len()))
			w.Header().Set("File-Name", url.PathEscape(strings.ToValidUTF8(file.Name, "\ufffd")))
			_, _ = file.Content.WriteTo(w) // the caller has gone
			return
		} else if result == nil {
			result = struct{}{}
		}
		_ = s.page.WriteJSON(w, result) // the caller has gone
	}
}
