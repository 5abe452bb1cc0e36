package desk

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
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

func decode[T any](r *http.Request) (given T, _ error) {
	if err := json.UnmarshalRead(io.LimitReader(r.Body, mostJSON), &given, json.RejectUnknownMembers(true)); err != nil {
		return given, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return given, nil
}

// writing is a reply or a note. A repeat has the same key, so that it is saved only once.
type writing struct {
	Key  string `json:"key"`
	Text string `json:"text"`
}

func decodeWriting(r *http.Request) (writing, error) {
	given, err := decode[writing](r)
	if err == nil && (given.Key == "" || given.Text == "") {
		err = fmt.Errorf("%w: it needs a key and a text", errMalformed)
	}
	return given, err
}

func (s *Server) postReply(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decodeWriting(r)
	if err != nil {
		return nil, err
	}
	return nil, s.desk.Thread(id).Reply(r.Context(), given.Key, []byte(given.Text))
}

func (s *Server) postNote(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decodeWriting(r)
	if err != nil {
		return nil, err
	} else if len(given.Text) > mostNote {
		return nil, fmt.Errorf("a note has at most %d bytes%.0w", mostNote, inbox.ErrTooLarge)
	}
	return nil, s.desk.WriteNote(r.Context(), id, given.Key, given.Text)
}

// postFile holds the file on disk meanwhile, since sealing reads it several times.
func (s *Server) postFile(r *http.Request, id inbox.StreamID) (_ any, err error) {
	key, name := r.URL.Query().Get("key"), r.URL.Query().Get("name")
	if key == "" || len(name) > message.MaxNameSize {
		return nil, fmt.Errorf("%w: a file needs a key, and a name of at most %d bytes", errMalformed, message.MaxNameSize)
	}
	spool, err := s.desk.Spool()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, spool.Close(), config.Erase(spool.Name())) }()
	size, err := io.Copy(spool, r.Body)
	if err != nil {
		return nil, err
	}
	return nil, s.desk.ReplyFile(r.Context(), id, key, inbox.Attachment{Name: name, Size: size}, spool)
}

func (s *Server) postUnread(_ *http.Request, id inbox.StreamID) (any, error) {
	s.desk.SetSeen(id, reporter.History{})
	return nil, nil
}

func (s *Server) postOwner(r *http.Request, id inbox.StreamID) (any, error) {
	given, err := decode[struct {
		Turn  uint64 `json:"turn"`
		Owner string `json:"owner"`
	}](r)
	if err != nil {
		return nil, err
	}
	return nil, s.desk.Assign(r.Context(), id, given.Turn, given.Owner)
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
	}](r)
	if err != nil {
		return nil, err
	}
	defer s.lookAgain()
	type leftSource struct {
		ID    inbox.StreamID `json:"id"`
		Name  string         `json:"name"`
		Cause string         `json:"cause"`
	}
	failures := make(chan leftSource, len(given.Marks))
	var calls errgroup.Group
	calls.SetLimit(clearedAtOnce)
	for id, mark := range given.Marks {
		calls.Go(func() (err error) {
			if given.Delete {
				err = s.desk.Delete(r.Context(), id, mark, given.Ban)
			} else {
				err = s.desk.Ban(r.Context(), id, given.Ban)
			}
			if err != nil {
				failures <- leftSource{id, reporter.NameOf(id), explain(err)}
			}
			return nil
		})
	}
	_ = calls.Wait() // each has told of its own failure
	close(failures)
	left := []leftSource{}
	for failure := range failures {
		left = append(left, failure)
	}
	return left, nil
}
