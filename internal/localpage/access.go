package localpage

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
)

var (
	errForeign  = errors.New("only this page's own address and origin are served")
	errNoToken  = errors.New("the token is missing or wrong")
	errNoTicket = errors.New("this link has been used already")
)

// headers go with every answer.
var headers = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cache-Control":                "no-store",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "same-origin", // with none at all, a browser may send its own Origin as null
	"X-Content-Type-Options":       "nosniff",
}

// guard refuses a name that was pointed at loopback, and all that another origin asks for, but for going to the page.
func (s *Server) guard(next http.Handler) http.Handler {
	refuse := s.answer(func(http.ResponseWriter, *http.Request) (any, error) { return nil, errForeign })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range headers {
			w.Header().Set(name, value)
		}
		origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
		visit := r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"
		if "http://"+r.Host != s.URL() || origin != "" && origin != s.URL() || site != "" && site != "same-origin" && !visit {
			refuse(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// Token returns what every call needs. It is no cookie, since a browser would send that to other users' ports too.
func (s *Server) Token() string { return s.token }

func (s *Server) withToken(do Call) Call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
			return nil, errNoToken
		}
		return do(w, r)
	}
}

// Link returns an address of the page with a ticket, which buys the token once. So a browser's history holds nothing of use.
// Other users can read a process's arguments, so never put it there.
func (s *Server) Link() string {
	ticket := rand.Text()
	s.tickets.Store(sha256.Sum256([]byte(ticket)), nil)
	return s.URL() + "/#" + ticket
}

// Launcher writes a file that leads a browser to a Link, and that only this user can read. It is removed once any link is used, or ServeWhile returns.
func (s *Server) Launcher(folder string) (path string, _ error) {
	path = filepath.Join(folder, "page-"+rand.Text()+".html")
	s.launchers.Store(path, nil)
	link := s.Link()
	return path, os.WriteFile(path, fmt.Appendf(nil, `<!doctype html><title>Local page</title><meta http-equiv="refresh" content="0;url=%s"><a href="%[1]s">Continue</a>`, link), 0o600)
}

// removeLaunchers keeps a program that is killed later from leaving a trace.
func (s *Server) removeLaunchers() {
	for path := range s.launchers.Range {
		_ = os.Remove(path.(string)) // it is of no use by now
		s.launchers.Delete(path)
	}
}

func (s *Server) redeem(_ http.ResponseWriter, r *http.Request) (any, error) {
	if _, found := s.tickets.LoadAndDelete(sha256.Sum256([]byte(r.Header.Get("Ticket")))); !found {
		return nil, errNoTicket
	}
	s.removeLaunchers()
	return map[string]string{"token": s.token}, nil
}
