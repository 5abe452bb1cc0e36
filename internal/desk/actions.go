package desk

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
)

const (
	// mostJSON has room for the longest text, with every byte escaped.
	mostJSON = 32 << 20
	// mostNote keeps the notes, which every reporter fetches, small.
	mostNote = 16 << 10
	// clearedAtOnce is half of the fewest connections that the inbox's API takes.
	clearedAtOnce = 8
)

func decode[T any](from io.Reader) (given T, _ error) {
	if err := json.UnmarshalRead(io.LimitReader(from, mostJSON), &given, json.RejectUnknownMembers(true)); err != nil {
		return given, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return given, nil
}

// writing is a reply or a note. A repeat has the same key, so that it is saved only once.
type writing struct {
	Key     string   `json:"key"`
	Text    string   `json:"text"`
	Readers []string `json:"readers"` // the colleagues whom the page has named. No other gets it.
}

func (s *Server) postNote(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decode[writing](r.Body)
	if err != nil {
		return nil, err
	} else if given.Key == "" || given.Text == "" {
		return nil, fmt.Errorf("%w: it needs a key and a text", errMalformed)
	} else if len(given.Text) > mostNote {
		return nil, fmt.Errorf("a note has at most %d bytes%.0w", mostNote, inbox.ErrTooLarge)
	}
	return nil, s.desk.Within(reporter.Shown{Readers: given.Readers}).WriteNote(r.Context(), id, given.Key, given.Text)
}

// postSeen takes the names of the entries that have been on the screen.
func (s *Server) postSeen(r *http.Request, id inbox.StreamID) (any, error) {
	names, err := decode[[]string](r.Body)
	if err != nil {
		return nil, err
	}
	var shown reporter.History
	for _, name := range names {
		shown.Entries = append(shown.Entries, reporter.Entry{Name: name})
	}
	s.desk.SetSeen(id, shown)
	_ = s.desk.Save() // the next look tries again, and tells of a failure
	return nil, nil
}

func (s *Server) postUnread(_ *http.Request, id inbox.StreamID) (any, error) {
	s.desk.SetUnread(id)
	return nil, nil
}

// postOverdue takes the reporter's word to write under the masthead that ran out at a time.
func (s *Server) postOverdue(_ http.ResponseWriter, r *http.Request) (any, error) {
	since, err := decode[time.Time](r.Body)
	if err == nil {
		s.desk.AcceptOverdue(since)
	}
	return nil, err
}

func (s *Server) postOwner(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decode[struct {
		Turn  uint64 `json:"turn"`
		Owner string `json:"owner"`
		Mark  string `json:"mark"` // of all that a hand-over may open
	}](r.Body)
	if err != nil {
		return nil, err
	}
	return nil, s.desk.Within(reporter.Shown{Mark: given.Mark}).Assign(r.Context(), id, given.Turn, given.Owner)
}

func (s *Server) postSave(r *http.Request, id inbox.StreamID) (any, error) {
	ref, err := inbox.ParseRef(r.PathValue("ref"))
	if err != nil {
		return nil, errMalformed
	}
	folder, err := s.desk.Folder(id)
	if err != nil {
		return nil, err
	}
	path, err := s.desk.Thread(id).Save(r.Context(), ref, folder)
	return map[string]string{"path": path}, err
}

func (s *Server) deleteReply(r *http.Request, id inbox.StreamID) (any, error) {
	ref, err := inbox.ParseRef(r.PathValue("ref"))
	if err != nil {
		return nil, errMalformed
	} else if err := s.desk.Thread(id).ForReply(r.Context(), ref.Number).Withdraw(r.Context(), id, ref); err != nil {
		return nil, err
	}
	var fate inbox.Fate // or else it is not known
	if replies, _ := s.desk.Remote.Replies(r.Context(), id, ref.Number-1, 1); len(replies) > 0 {
		fate = replies[0].Fate
	}
	return map[string]inbox.Fate{"fate": fate}, nil
}

// postClear deletes or bans some sources, or both, or with neither lifts their bans. It returns why any was left.
func (s *Server) postClear(_ http.ResponseWriter, r *http.Request) (any, error) {
	given, err := decode[struct {
		Marks  map[inbox.StreamID]string `json:"marks"`
		Delete bool                      `json:"delete"`
		Ban    bool                      `json:"ban"`
		// Withdraw goes with Delete.
		Withdraw bool `json:"withdraw"`
	}](r.Body)
	if err != nil {
		return nil, err
	}
	defer s.lookAgain()
	type leftSource struct {
		ID      inbox.StreamID `json:"id"`
		Name    string         `json:"name"`
		Cause   string         `json:"cause"`
		Changed bool           `json:"changed"` // since it was shown
	}
	failures := make(chan leftSource, len(given.Marks))
	ctx := r.Context()
	each := func(ids []inbox.StreamID, do func(id inbox.StreamID, mark string) error) {
		var calls errgroup.Group
		calls.SetLimit(clearedAtOnce)
		for _, id := range ids {
			calls.Go(func() error {
				if err := do(id, given.Marks[id]); err != nil {
					failures <- leftSource{id, reporter.NameOf(id), explain(err), errors.Is(err, reporter.ErrChanged)}
				}
				return nil
			})
		}
		_ = calls.Wait() // each has told of its own failure
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(given.Marks)), reporter.MostClaimed) {
		if !given.Delete {
			each(ids, func(id inbox.StreamID, mark string) error {
				return s.desk.Within(reporter.Shown{Mark: mark}).Ban(ctx, id, given.Ban)
			})
		} else if claim, err := s.desk.Claim(ctx, ids...); err != nil {
			each(ids, func(inbox.StreamID, string) error { return err })
		} else {
			each(ids, func(id inbox.StreamID, mark string) error {
				return claim.Delete(ctx, id, mark, reporter.Also{Ban: given.Ban, Withdraw: given.Withdraw})
			})
			claim.Release(ctx)
		}
	}
	close(failures)
	left := []leftSource{}
	for failure := range failures {
		left = append(left, failure)
	}
	return left, nil
}
