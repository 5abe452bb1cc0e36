package page

import (
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"html/template"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
)

var (
	//go:embed web/*.html
	files embed.FS
	//go:embed web/style.css
	style string
	//go:embed web/follow.js
	follow string

	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"text":    inert.Line, // for what others wrote: escaping alone would let it reorder its line
		"rate":    func(kbit uint32) config.Rate { return config.Rate(kbit) * 1000 },
		"rate64":  func(kbit uint64) config.Rate { return config.Rate(kbit) * 1000 },
		"mbit":    func(kbit uint32) string { return strconv.FormatFloat(mbit(kbit), 'f', 2, 64) },
		"percent": percent,
		"utc":     func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") },
		"inc":     func(n int) int { return n + 1 },
	}).ParseFS(files, "web/*.html"))

	policy = "default-src 'none'; style-src 'sha256-" + digest(style) + "'; script-src 'sha256-" + digest(follow) + "'; connect-src 'self'; " +
		"img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.StdEncoding.EncodeToString(sum[:])
}

func mbit[T uint32 | uint64](kbit T) float64 { return float64(kbit) / 1000 }

// percent keeps enough digits for a small relay in a big network.
func percent(share float64) string {
	digits := 1
	for least := 0.01; share > 0 && share < least && digits < 5; least /= 10 {
		digits++
	}
	return strconv.FormatFloat(100*share, 'f', digits, 64) + "%"
}

// view is an answer to a visitor: a redirection, or a template with its data.
type view struct {
	redirect string

	status          int // 0 is OK
	title, template string
	data            any
	search          string   // for the search box
	now             *present // nil before the first consensus
}

func notice(status int, title, text string) view {
	return view{status: status, title: title, template: "notice", data: map[string]string{"Title": title, "Text": text}}
}

func protect(header http.Header) {
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
}

func render(name string, data any) (template.HTML, error) {
	var out strings.Builder
	err := templates.ExecuteTemplate(&out, name, data)
	return template.HTML(out.String()), err
}

// A view is read again twenty times an epoch, within these bounds. The longest lets 600 open tabs share totalRate.
const soonestRefresh, latestRefresh = 3 * time.Second, 30 * time.Second

// reading is when a view was read, and how it stays current.
type reading struct {
	At     time.Time
	Every  time.Duration // 0 if it is paused
	Toggle string        // the link that pauses it, or makes it follow again
}

func (p *Page) reading(r *http.Request, v view) reading {
	out, query := reading{At: p.cfg.Directory.Now()}, r.URL.Query()
	if query.Has("still") {
		query.Del("still")
	} else {
		query.Set("still", "")
		out.Every = soonestRefresh
		if v.now != nil && p.cfg.Live == nil {
			out.Every = min(max(v.now.Length/20, soonestRefresh), latestRefresh)
		}
	}
	out.Toggle = "?" + query.Encode()
	return out
}

// write writes nothing if it returns an error.
func (p *Page) write(w http.ResponseWriter, r *http.Request, v view) error {
	if v.redirect != "" {
		w.Header().Set("Location", v.redirect)
		w.WriteHeader(http.StatusSeeOther)
		return nil
	}
	content, err := render(v.template, v.data)
	if err != nil {
		return err
	}
	whole, err := render("layout", map[string]any{
		"Network": p.cfg.Network, "Title": v.title, "View": v.template, "Search": v.search, "Style": template.CSS(style), "Content": content,
		"Now": v.now, "Reading": p.reading(r, v), "Follow": template.JS(follow), "HasNames": len(p.cfg.Names) > 0,
	})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(whole)))
	w.WriteHeader(cmp.Or(v.status, http.StatusOK))
	_, _ = io.WriteString(w, string(whole)) // fails only if the visitor has left
	return nil
}
