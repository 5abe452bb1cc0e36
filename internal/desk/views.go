package desk

import (
	"context"
	"fmt"
	"hash/fnv"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/reporter"
)

// longestPoll ends a wait for a change, so that the page hears of a problem too.
const longestPoll = 2 * time.Second

type state struct {
	Version    uint64   `json:"version"`
	Reporter   string   `json:"reporter"`
	Colleagues []string `json:"colleagues"`
	Looked     bool     `json:"looked"`
	Problem    string   `json:"problem"`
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
	version, _ := s.desk.Version()
	me := s.desk.Name()
	return state{version, me, slices.DeleteFunc(s.desk.Colleagues.Names(), func(name string) bool { return name == me }), s.looked, s.problem}, nil
}

// row is a source in the list.
type row struct {
	ID      inbox.StreamID `json:"id"`
	Name    string         `json:"name"`
	Preview string         `json:"preview"`
	Time    time.Time      `json:"time,omitzero"`
	Unread  int            `json:"unread"`
	Owner   string         `json:"owner"`
	Banned  bool           `json:"banned"`
	Mark    string         `json:"mark"`
}

type listing struct {
	Rows     []row  `json:"rows"`
	Matching int    `json:"matching"`
	Unread   int    `json:"unread"`   // sources, matching or not
	Unsealed int    `json:"unsealed"` // streams with a message that no reporter can read
	Newest   *row   `json:"newest"`   // of those
	Watched  string `json:"watched"`  // changes whenever the source that the caller is watching does
}

func rowOf(source reporter.Listed) row {
	id := source.Stream.ID
	return row{id, reporter.NameOf(id), source.Preview, source.Stream.Active, source.Unread(), source.Owner, source.Stream.Banned, source.Mark}
}

func (s *Server) getSources(_ http.ResponseWriter, r *http.Request) (any, error) {
	query, me := r.URL.Query(), s.desk.Name()
	words, show, watched := strings.Fields(strings.ToLower(query.Get("search"))), query.Get("show"), query.Get("watch")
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
		if source.Stream.ID.String() == watched {
			sum := fnv.New64()
			fmt.Fprint(sum, inbox.StreamSum(source.Stream), source.Owner, source.News, source.Words)
			list.Watched = fmt.Sprint(sum.Sum64())
		}
		if show == "unread" && !unread || show == "mine" && source.Owner != me || show == "free" && source.Owner != "" || !matches(source, words) {
			continue
		} else if list.Matching++; len(list.Rows) < limit {
			list.Rows = append(list.Rows, rowOf(source))
		}
	}
	return list, nil
}

func matches(source reporter.Listed, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool {
		return !strings.Contains(source.Words, word) && !strings.Contains(strings.ToLower(reporter.NameOf(source.Stream.ID)), word)
	})
}

// entry is a tip, a reply or a note.
type entry struct {
	Kind    reporter.Kind     `json:"kind"`
	Ref     inbox.Ref         `json:"ref"`
	Time    time.Time         `json:"time"`
	By      string            `json:"by,omitzero"`
	Text    string            `json:"text,omitzero"`
	File    *inbox.Attachment `json:"file,omitzero"`
	Hidden  string            `json:"hidden,omitzero"`
	Fate    inbox.Fate        `json:"fate,omitzero"`
	Unshown bool              `json:"unshown,omitzero"` // by the source's program
	Owner   *string           `json:"owner,omitzero"`   // of a change of hands
}

type thread struct {
	Name    string   `json:"name"`
	Entries []entry  `json:"entries"`
	Mark    string   `json:"mark"`
	Turn    uint64   `json:"turn"`
	Owner   string   `json:"owner"`
	Readers []string `json:"readers"` // the colleagues who get its replies and notes
	Banned  bool     `json:"banned"`
	Lost    uint64   `json:"lost"`
	Problem string   `json:"problem"`
}

// getThread marks what it returns as read, if the caller says that the reporter is looking.
func (s *Server) getThread(r *http.Request, id inbox.StreamID) (any, error) {
	t := s.desk.Thread(id)
	history := t.History(r.Context())
	view := thread{Name: reporter.NameOf(id), Mark: history.Mark()}
	if history.Unread != nil && len(history.Entries) == 0 {
		return nil, history.Unread
	} else if history.Unread != nil {
		view.Problem = explain(history.Unread)
	}
	view.Turn, view.Owner = t.Turn()
	var err error
	if view.Readers, err = t.Readers(r.Context()); err != nil {
		_, view.Readers = t.Sharers() // who are the most that a reply could have
	}
	if source := s.desk.Source(id); source != nil {
		view.Banned, view.Lost = source.Stream.Banned, source.Stream.Lost
	}
	for _, e := range history.Entries {
		shown := entry{Kind: e.Kind, Ref: e.Ref, Time: e.Time, By: e.By, Text: inert.Decode(e.Text), File: e.File}
		if e.Hidden != nil {
			shown.Hidden = explain(e.Hidden)
		}
		if e.Reply != nil {
			shown.Fate, shown.Unshown = e.Reply.Fate, e.Reply.Declined
		} else if e.Note != nil && e.Note.Turn > 0 {
			shown.Owner = &e.Note.Owner
		}
		if !e.Repeat {
			view.Entries = append(view.Entries, shown)
		}
	}
	if r.URL.Query().Get("seen") == "true" {
		s.desk.SetSeen(id, history)
	}
	return view, nil
}
