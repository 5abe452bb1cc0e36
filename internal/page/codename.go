package page

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"lanternpost"
	"lanternpost/internal/codename"
	"lanternpost/internal/conversation"
	"lanternpost/internal/localpage"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

// rejoinTime ends the wait for an inbox to say whether it knows a codename.
const rejoinTime = 45 * time.Second

var (
	errNotDrawn = errors.New("those are not the words that were drawn for you, so look at them again, and check their order")
	errStranger = errors.New("this newsroom has no conversation under these words, so check each word and their order, and that this is the right invitation. " +
		"If all is right, then nothing that you sent under them was saved, or the newsroom has lost it: get a new codename, and send it again")
	errUnanswered = errors.New("the newsroom's inbox has not answered, so your words could not be checked. They may well be right. Try again in a while")
	errBanned     = errors.New("your words are right, but the newsroom has blocked this conversation, so you can neither write nor read its replies")
	errExpired    = errors.New("your words are right, but the conversation has expired after a year without use, so get a new codename")
	errNoFolder   = errors.New("with a codename, the program saves no files: get each from /api/replies/ID/file")
	errHasFolder  = errors.New("without a codename, the program saves files in its folder: use /api/replies/ID/fetch")
)

// had counts what the inbox had had from a codename when its source returned.
type had struct {
	Messages uint64 `json:"messages"`
	Files    uint64 `json:"files"`
}

func (s *Server) postCodename(http.ResponseWriter, *http.Request) (any, error) {
	if err := s.checkUndecided(); err != nil {
		return nil, err
	}
	return map[string][]string{"words": s.drawn().Words()}, nil
}

// withWords makes a call of one that takes a codename.
func (s *Server) withWords(do func(context.Context, codename.Codename) error) localpage.Call {
	return func(_ http.ResponseWriter, r *http.Request) (any, error) {
		var given struct {
			Words string `json:"words"`
		}
		if err := s.checkUndecided(); err != nil {
			return nil, err
		} else if decode(r.Body, &given) != nil { // whose error may quote the words
			return nil, malformed(`the request must be {"words": "…"}`)
		}
		name, err := codename.Parse(given.Words)
		if err != nil {
			return nil, err
		}
		return nil, do(r.Context(), name)
	}
}

func (s *session) checkUndecided() error {
	switch s.board.phase() {
	case phaseNew:
		return nil
	case phaseInvitation:
		return errUninvited
	}
	return errOpen
}

// beginCodename takes only this run's words, so that nobody chooses weak ones, and no mistake begins a conversation.
func (s *session) beginCodename(_ context.Context, name codename.Codename) error {
	if name != s.drawn() {
		return errNotDrawn
	}
	return s.openCodename(name, nil)
}

// returnByCodename opens a conversation only once the inbox has said that it has had something of it.
func (s *session) returnByCodename(ctx context.Context, name codename.Codename) error {
	ctx, cancel := context.WithTimeout(ctx, s.rejoinPatience)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	return s.openCodename(name, func(talk *lanternpost.Conversation) error {
		var stranger conversation.Stranger
		switch err := rig.Rejoin(ctx, talk); {
		case err == nil:
			return nil
		case errors.As(err, &stranger) && len(stranger.Setbacks) > 0:
			return fmt.Errorf("%w. %s", errStranger, strings.TrimSuffix(conversation.DescribeSetbacks(stranger.Setbacks, true), "."))
		case errors.Is(err, message.ErrStranger):
			return errStranger
		case errors.Is(err, lanternpost.ErrBanned):
			return errBanned
		case errors.Is(err, lanternpost.ErrStreamExpired):
			return errExpired
		default:
			return fmt.Errorf("%w. Details: %s", errUnanswered, s.Explain(err))
		}
	})
}

// openCodename takes a nil rejoin for a new conversation.
func (s *session) openCodename(name codename.Codename, rejoin func(*lanternpost.Conversation) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.talk != nil || s.life.Err() != nil {
		return errOpen
	}
	client, err := s.Connect(s.Conversation.Invitation, false)
	if err != nil {
		return err
	}
	opened, file, err := rig.OpenCodename(client, s.withCallbacks(s.Conversation), name.Secret())
	if err != nil {
		return err
	}
	talk, known := opened.(*lanternpost.Conversation), new(had)
	if rejoin != nil {
		err = rejoin(talk)
	}
	if err = cmp.Or(err, file.Reload()); err == nil {
		known.Messages, known.Files, err = file.Had()
	}
	if err != nil {
		client.Sleep() // whoever only looks at the page must not show on a watched network
		return errors.Join(err, talk.Close())
	}
	s.talk, s.file, s.opened = talk, file, *file
	s.showReporters()
	s.board.set(func(v *view) {
		if v.Codename, v.Folder, v.Stored = true, "", false; rejoin != nil {
			v.Had, v.CatchingUp = known, true
			v.WentBack = conversation.DescribeSetbacks(file.SetbacksToldSince(new(conversation.Conversation)), true)
		}
	})
	s.start()
	return nil
}

// isUnknown needs s.mu.
func (s *session) isUnknown() bool {
	file := s.opened.Another()
	return file.InMemory() && file.Reload() == nil && !file.Answered()
}

// followByCodename waits for no caller, since the inbox keeps every reply. Nothing shows which were read before this visit, so those count as seen.
func (s *session) followByCodename(ctx context.Context, options lanternpost.ReceiveOptions) error {
	options.Has = s.board.hasShown
	return s.talk.Receive(ctx, options, func(reply lanternpost.Received) error {
		s.board.set(func(v *view) {
			reply.Seen = reply.Seen || v.CatchingUp
			v.takeReply(entryOf(reply))
		})
		return nil
	})
}

// getFile passes a reply's file through memory to the caller.
func (s *Server) getFile(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	var reply conversation.Reply
	err := s.whileOpen(func() (err error) {
		if !s.opened.InMemory() {
			return errHasFolder
		}
		done, err := s.opened.TakeTurn(ctx, savingLock) // which bounds the memory
		if err != nil {
			return err
		}
		defer done()
		s.board.set(func(v *view) { v.Fetching = true })
		reply, err = rig.ReadFile(ctx, s.talk, r.PathValue("id"))
		s.board.set(func(v *view) { v.Fetching, v.Download = false, progress{}; v.takeRead(reply) })
		return err
	})
	if errors.Is(err, lanternpost.ErrRemoved) {
		return nil, fmt.Errorf("the newsroom's inbox does not have that file, so ask the newsroom to send it again%.0w", errNoReply)
	} else if err != nil {
		return nil, err
	}
	return localpage.File{Name: reply.File.Name, Content: bytes.NewReader(reply.Body)}, nil
}

// takeRead shows what only the fetching of a reply's file tells.
func (v *view) takeRead(reply conversation.Reply) {
	e := v.find("", reply.ID)
	switch {
	case e == nil:
		return
	case reply.Rejected != nil:
		e.Rejected, e.Files = reply.Rejected.Error(), nil
	case reply.Withdrawn:
		e.Withdrawn = true
	case reply.File != nil:
		e.From, e.Written, e.Files = reply.From, reply.Written.UTC(), []file{{Name: reply.File.Name, Size: reply.File.Size}}
	}
	e.version = v.Version
}
