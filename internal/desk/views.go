package desk

import (
	"context"
	"fmt"
	"hash/fnv"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/reporter"
)

// longestPoll ends a wait for a change, so that the page hears of a problem too.
const longestPoll = 2 * time.Second

type state struct {
	Version    uint64    `json:"version"`
	Reporter   string    `json:"reporter"`
	Colleagues []string  `json:"colleagues"`
	Looked     bool      `json:"looked"`
	Problem    string    `json:"problem"`
	Overdue    time.Time `json:"overdue,omitzero"` // when the masthead ran out
	Accepted   bool      `json:"accepted"`         // that
	Answers    uint64    `json:"answers"`          // grows as they leave
	Unsent     []string  `json:"unsent"`           // the names of the sources whose answers have failed
}

func (s *Server) getState(_ http.ResponseWriter, r *http.Request) (any, error) {
	if version, changed := s.desk.Version(); r.URL.Query().Get("after") == strconv.FormatUint(version, 10) {
		ctx, cancel := context.WithTimeout(r.Context(), longestPoll)
		defer cancel()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := state{Reporter: s.desk.Name(), Looked: s.looked, Problem: s.problem}
	now.Colleagues = slices.DeleteFunc(s.desk.Colleagues.Names(), func(name string) bool { return name == now.Reporter })
	now.Version, _ = s.desk.Version()
	now.Overdue, now.Accepted = s.desk.Overdue()
	var failed []inbox.StreamID
	failed, now.Answers = s.outbox.summary()
	for _, id := range failed {
		now.Unsent = append(now.Unsent, reporter.NameOf(id))
	}
	return now, nil
}

// row is a source in the list.
type row struct {
	ID         inbox.StreamID `json:"id"`
	Name       string         `json:"name"`
	Preview    string         `json:"preview"`
	Time       time.Time      `json:"time,omitzero"`
	Unread     int            `json:"unread"`
	Owner      string         `json:"owner"`
	Banned     bool           `json:"banned"`
	Mark       string         `json:"mark"`
	Unfinished bool           `json:"unfinished"` // it is still being read
	reporter.Extent
}

type listing struct {
	Rows     []row  `json:"rows"`
	Matching int    `json:"matching"`
	Unread   int    `json:"unread"`   // sources, matching or not
	Unsealed int    `json:"unsealed"` // streams with a message that no reporter can read
	Wordy    int    `json:"wordy"`    // sources that a search has covered only in part, and not found
	Newest   *row   `json:"newest"`   // of the unread
	Watched  string `json:"watched"`  // changes whenever the source that the caller is watching does
}

func rowOf(source reporter.Listed) row {
	id := source.Stream.ID
	return row{id, reporter.NameOf(id), source.Preview, source.Stream.Active, source.Unread(), source.Owner, source.Stream.Banned, source.Mark, source.IsUnfinished(), source.Extent}
}

func (s *Server) getSources(_ http.ResponseWriter, r *http.Request) (any, error) {
	query, me := r.URL.Query(), s.desk.Name()
	words, show, watched := reporter.WordsOf(query.Get("search")), query.Get("show"), query.Get("watch")
	limit, err := strconv.Atoi(query.Get("limit"))
	if err != nil {
		return nil, errMalformed
	}
	list := listing{Unsealed: len(s.desk.Unsealed())}
	sources, _ := s.desk.Sources()
	for _, source := range sources {
		unread := source.Unread() > 0
		if unread {
			if list.Unread++; list.Newest == nil {
				list.Newest = new(rowOf(source))
			}
		}
		if source.Stream.ID.String() == watched && !source.IsUnfinished() {
			sum := fnv.New64()
			fmt.Fprint(sum, inbox.StreamSum(source.Stream), source.Mark, source.Unmarked, source.Words)
			list.Watched = fmt.Sprint(sum.Sum64())
		}
		if show == "unread" && !unread || show == "mine" && source.Owner != me || show == "free" && source.Owner != "" {
			continue
		} else if !source.Matches(words) {
			if source.IsPartlySearched() {
				list.Wordy++
			}
		} else if list.Matching++; len(list.Rows) < limit {
			list.Rows = append(list.Rows, rowOf(source))
		}
	}
	return list, nil
}

// entry is a tip, a reply or a note.
type entry struct {
	Kind     reporter.Kind     `json:"kind"`
	Ref      inbox.Ref         `json:"ref"`
	Time     time.Time         `json:"time"`
	Name     string            `json:"name"`
	Unread   bool              `json:"unread,omitzero"`
	By       string            `json:"by,omitzero"`
	Former   bool              `json:"former,omitzero"`
	Outsider bool              `json:"outsider,omitzero"`
	Text     string            `json:"text,omitzero"`
	File     *inbox.Attachment `json:"file,omitzero"`
	IsCut    bool              `json:"cut,omitzero"`
	Namesake bool              `json:"namesake,omitzero"`
	Hidden   string            `json:"hidden,omitzero"`
	Fate     inbox.Fate        `json:"fate,omitzero"`
	Unshown  bool              `json:"unshown,omitzero"` // by the source's program
	Owner    *string           `json:"owner,omitzero"`   // of a change of hands
}

type thread struct {
	Name     string         `json:"name"`
	Entries  []entry        `json:"entries"`
	Mark     string         `json:"mark"`
	Turn     uint64         `json:"turn"`
	Owner    string         `json:"owner"`
	Readers  []string       `json:"readers"` // the colleagues who get its replies and notes
	Banned   bool           `json:"banned"`
	Withheld map[string]int `json:"withheld"` // how many tips each colleague cannot read
	reporter.Extent
	Lost    uint64 `json:"lost"`
	Problem string `json:"problem"`
}

func (s *Server) getThread(r *http.Request, id inbox.StreamID) (any, error) {
	left := s.outbox.get(id)
	t, history := s.desk.Open(r.Context(), id)
	view := thread{Name: reporter.NameOf(id), Mark: history.Mark(), Extent: history.Extent(), Withheld: t.Withheld()}
	if history.Unread != nil && len(history.Entries) == 0 {
		return nil, history.Unread
	} else if history.Unread != nil {
		view.Problem = explain(history.Unread)
	}
	view.Turn, view.Owner = t.Turn()
	view.Readers, _ = t.Readers(r.Context()) // a reply tells of any failure
	if source := s.desk.Source(id); source != nil {
		view.Banned, view.Lost = source.Stream.Banned, source.Stream.Lost
	}
	reading := s.desk.Reading(id)
	for _, e := range history.Entries {
		shown := entry{Kind: e.Kind, Ref: e.Ref, Name: e.Name, Time: e.Time, By: e.By, Former: e.Former, Outsider: e.Outsider, Text: inert.ShowBytes(inert.Decode(e.Text)), File: e.File}
		shown.IsCut, shown.Namesake = e.IsCut, e.Namesake
		shown.Unread = e.IsNewsTo(s.desk.Name()) && !reading.Has(e.Name)
		if e.Hidden != nil {
			shown.Hidden = explain(e.Hidden)
		}
		if e.Reply != nil {
			shown.Fate, shown.Unshown = e.Reply.Fate, e.Reply.Declined
		} else if e.Kind == reporter.KindTurn || e.Kind == reporter.KindKeys {
			shown.Owner = &e.Note.Owner
		}
		if !e.Repeat && (e.Kind != reporter.KindUnsent || left == nil) { // or else the form tells of it
			view.Entries = append(view.Entries, shown)
		}
	}
	return view, nil
}

// getText returns all of a tip's. The ref of an earlier tip, as after, shortens the search for it.
func (s *Server) getText(r *http.Request, id inbox.StreamID) (any, error) {
	ref, err := inbox.ParseRef(r.PathValue("ref"))
	if err != nil {
		return nil, errMalformed
	}
	after, _ := inbox.ParseRef(r.URL.Query().Get("after")) // or else from the start
	text, err := s.desk.Thread(id).Text(r.Context(), ref, after)
	return map[string]string{"text": inert.ShowBytes(text)}, err
}
