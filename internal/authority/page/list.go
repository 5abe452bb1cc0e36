package page

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"lanternpost/internal/base/keys"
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
	case f.Position != "" && f.Position != r.Side.String(), f.Tier != 0 && f.Tier != r.TierNumber(), f.Family != 0 && f.Family != r.Family:
		return false
	case strings.HasPrefix(r.Key, text), strings.HasPrefix(strings.ToLower(r.Name), text):
		return true
	}
	return strings.HasPrefix(strings.TrimPrefix(r.Address, "["), text) || strings.HasPrefix(strings.TrimPrefix(r.Address6, "["), text)
}

func (f filter) pick(rows []*row) (found []*row) {
	text := strings.TrimPrefix(strings.ToLower(f.Text), "[")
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
	Rows                 []*row
	AlsoGone             []*row // relays that have left and match a search
	First, Last, Matches int    // First and Last count from 1
	Previous, Next       string
	Sides                []string
	Tiers                int
}

func (p *Page) list(s *snapshot, r *http.Request) view {
	query := r.URL.Query()
	f := filter{Text: strings.TrimSpace(query.Get("q")), Position: query.Get("side"), Gone: query.Has("gone")}
	if len(f.Text)+len(f.Position) > maxSearch {
		return notice(http.StatusBadRequest, "That search is too long", fmt.Sprintf("A search has at most %d bytes. Give a relay's key or address, or the start of one.", maxSearch))
	}
	if id, err := keys.ParseID(f.Text); err == nil {
		return view{redirect: "/relay/" + id.String()}
	}
	family, _ := strconv.ParseUint(query.Get("family"), 10, 32) // here and below, what is no number is as good as absent
	f.Family = uint32(family)
	f.Tier, _ = strconv.Atoi(query.Get("tier"))
	page, _ := strconv.Atoi(query.Get("page"))

	var found, alsoGone []*row
	if f.Gone {
		found = f.pick(s.gone())
	} else if found = f.pick(s.ranked); f.Text != "" {
		alsoGone = f.pick(s.gone())
	}
	pages := max(1, (len(found)+rowsPerPage-1)/rowsPerPage)
	page = min(max(page, 1), pages)
	from, to := (page-1)*rowsPerPage, min(page*rowsPerPage, len(found))
	l := list{
		filter: f, Epoch: s.Epoch, Rows: found[from:to], AlsoGone: alsoGone[:min(len(alsoGone), rowsPerPage)],
		First: from + 1, Last: to, Matches: len(found), Tiers: len(s.TierShares),
		Sides: []string{consensus.Entry.String(), consensus.Exit.String(), consensus.MiddleOnly.String()},
	}
	if page > 1 {
		l.Previous = f.link(page - 1)
	}
	if page < pages {
		l.Next = f.link(page + 1)
	}
	return view{title: "Relays", template: "list", data: l, search: f.Text}
}
