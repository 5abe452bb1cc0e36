package page

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

const (
	rowsPerPage = 50
	maxSearch   = 200 // bytes
)

// filter picks relays. Its zero value picks all.
type filter struct {
	Text, Position string
	Tier           int
	Family         uint32
	Gone           bool // pick from the relays that have left, in place of those that are listed
}

func (f filter) matches(r *row, text string) bool {
	switch {
	case f.Position != "" && f.Position != r.Position().String(), f.Tier != 0 && f.Tier != r.TierNumber(), f.Family != 0 && f.Family != r.Family:
		return false
	case strings.HasPrefix(strings.ToLower(r.Name), text):
		return true
	}
	return directory.Sighting{ID: r.ID, Addr: r.Addr, Addr6: r.Addr6}.Matches(text)
}

// prefix is the text as it is matched.
func (f filter) prefix() string { return strings.TrimPrefix(strings.ToLower(f.Text), "[") }

func (f filter) pick(rows []*row) (found []*row) {
	text := f.prefix()
	for _, r := range rows {
		if f.matches(r, text) {
			found = append(found, r)
		}
	}
	return found
}

func (f filter) link(page int) string {
	query := url.Values{"page": {strconv.Itoa(page)}}
	for name, value := range map[string]any{"q": f.Text, "side": f.Position, "tier": f.Tier, "family": f.Family} {
		if text := fmt.Sprint(value); text != "" && (text != "0" || name == "q") {
			query.Set(name, text)
		}
	}
	if f.Gone {
		query.Set("gone", "1")
	}
	return "/relays?" + query.Encode()
}

type list struct {
	filter
	Epoch                uint64
	Rows                 []row
	AlsoGone, Newcomers  []row // that match a search: relays that have left, and those that no epoch on record lists
	First, Last, Matches int   // First and Last count from 1
	Previous, Next       string
	Sides                []string
	Tiers                int
}

func (p *Page) list(s *present, r *http.Request) view {
	query := r.URL.Query()
	f := filter{Text: strings.TrimSpace(query.Get("q")), Position: query.Get("side"), Gone: query.Has("gone")}
	if len(f.Text)+len(f.Position) > maxSearch {
		return notice(http.StatusBadRequest, "That search is too long", fmt.Sprintf("A search has at most %d bytes. Give a relay's key or address, or the start of one.", maxSearch))
	}
	key, _, _ := strings.Cut(f.Text, "@") // as in KEY@HOST:PORT
	if id, err := keys.ParseID(key); err == nil {
		return view{redirect: "/relay/" + id.String()}
	}
	family, _ := strconv.ParseUint(query.Get("family"), 10, 32) // here and below, what is no number is as good as absent
	f.Family = uint32(family)
	f.Tier, _ = strconv.Atoi(query.Get("tier"))
	page, _ := strconv.Atoi(query.Get("page"))

	var found, alsoGone, newcomers []*row
	if f.Gone {
		found = f.pick(s.gone())
	} else if found = f.pick(s.ranked); f.Text != "" {
		alsoGone, newcomers = f.pick(s.gone()), f.pick(p.newcomers(s.snapshot, f.prefix()))
	}
	pages := max(1, (len(found)+rowsPerPage-1)/rowsPerPage)
	page = min(max(page, 1), pages)
	from, to := (page-1)*rowsPerPage, min(page*rowsPerPage, len(found))
	l := list{
		filter: f, Epoch: s.Epoch, Rows: s.marked(found[from:to]),
		AlsoGone: p.explained(first(alsoGone, rowsPerPage)), Newcomers: p.explained(first(newcomers, rowsPerPage)),
		First: from + 1, Last: to, Matches: len(found), Tiers: len(s.TierShares),
		Sides: []string{consensus.Entry.String(), consensus.Exit.String(), consensus.MiddleOnly.String()},
	}
	if f.Gone {
		l.Rows = p.explained(found[from:to])
	}
	if page > 1 {
		l.Previous = f.link(page - 1)
	}
	if page < pages {
		l.Next = f.link(page + 1)
	}
	return view{title: "Relays", template: "list", data: l, search: f.Text}
}

// newcomers returns the relays that no epoch on record lists, and that have a name or that the authorities find by text.
func (p *Page) newcomers(s *snapshot, text string) (rows []*row) {
	var sightings []directory.Sighting
	if p.cfg.Unlisted != nil {
		sightings = p.cfg.Unlisted(text)
	}
	for id, name := range p.cfg.Names {
		isAuthority := slices.ContainsFunc(p.cfg.Authorities, func(a consensus.Authority) bool { return a.ID == id })
		if !isAuthority && strings.HasPrefix(strings.ToLower(name), text) && !s.history.lists(id) {
			sightings = append(sightings, directory.Sighting{ID: id})
		}
	}
	for _, seen := range directory.FirstSightings(sightings) {
		if !s.history.lists(seen.ID) {
			rows = append(rows, newRow(p.cfg, &consensus.Relay{ID: seen.ID, Addr: seen.Addr, Addr6: seen.Addr6}))
		}
	}
	return rows
}

// explained returns copies of unlisted relays' rows that say why the authorities leave them out.
func (p *Page) explained(rows []*row) []row {
	out := make([]row, len(rows))
	var asking sync.WaitGroup
	for i, r := range rows {
		if out[i] = *r; p.cfg.Explain != nil {
			asking.Go(func() {
				standing := p.cfg.Explain(r.ID)
				if out[i].Why = standing.HeldBy; standing.Listed {
					out[i].Why = "the next epoch lists it"
				}
			})
		}
	}
	asking.Wait()
	return out
}
