// Package page serves one conversation on loopback, as a web page and as the JSON API on which that runs. docs/page-api.md describes the API.
//
// It stores nothing of its own. What the conversation tells only once, a reply or a loss, stays untold until a caller has acknowledged it.
package page

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	"lanternpost"
	"lanternpost/internal/base/program"
	"lanternpost/internal/conversation"
)

// Config describes what a Server serves.
type Config struct {
	Client *lanternpost.Client
	// Conversation needs a Path and an Invitation. The server sets its Passphrase and its callbacks.
	Conversation lanternpost.ConversationConfig
	// Passphrase, unless it is empty, opens or locks the conversation at once.
	Passphrase string
	// Explain puts an error in words for the user.
	Explain func(error) string
	// EraseState closes the client, and erases what that has kept.
	EraseState func() error
}

var (
	errNotOpen = errors.New("the conversation is not open")
	errOpen    = errors.New("the conversation has been opened already")
)

// session keeps a conversation's calls running, and a board of what they tell.
type session struct {
	Config
	folder string // for the replies' files
	board  *board
	life   context.Context
	end    context.CancelFunc

	sending, receiving, fetching *job
	jobs                         sync.WaitGroup

	watching    context.Context // outlasts life, since a closed page may still hold a draft
	endWatching context.CancelFunc
	watcher     sync.WaitGroup

	looking sync.Mutex         // puts looks at the outbox and the file in order
	file    *conversation.File // is only read
	losses  uint32             // how many of the file's the board has taken in

	mu      sync.RWMutex // is read for as long as a request uses talk
	talk    *lanternpost.Conversation
	opened  conversation.File // as it was then, with the reporters that the board names
	created bool              // by this run
	erased  bool              // by another program
}

// newSession opens the conversation if it exists, and needs no passphrase from the user.
func newSession(cfg Config) (*session, error) {
	folder, err := folderOf(cfg.Conversation.Path)
	if err != nil {
		return nil, err
	}
	s := &session{Config: cfg, folder: folder, board: newBoard(), sending: newJob("sending"), receiving: newJob("receiving"), fetching: newJob("fetching")}
	s.fetching.once = true // a later try would save files that the user has not asked for
	s.life, s.end = context.WithCancel(context.Background())
	s.watching, s.endWatching = context.WithCancel(context.Background())
	invited, isNew := cfg.Conversation.Invitation, s.isNew()
	s.board.set(func(v *view) {
		v.Phase, v.Fingerprint, v.Reporters, v.Folder = phaseLocked, invited.Fingerprint(), invited.Reporters(), s.folder
		if isNew {
			v.Phase = phaseNew
		}
	})
	if isNew && cfg.Passphrase == "" {
		return s, nil
	}
	err = s.open(cfg.Passphrase)
	if cfg.Passphrase == "" && errors.Is(err, lanternpost.ErrWrongPassphrase) {
		err = nil
	}
	return s, err
}

func (s *session) isNew() bool {
	_, err := os.Stat(s.Conversation.Path)
	return errors.Is(err, fs.ErrNotExist)
}

func (s *session) open(passphrase string) error {
	if phase := s.board.phase(); phase != phaseNew && phase != phaseLocked { // so as not to wait for an upload
		return errOpen
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.talk != nil || s.life.Err() != nil {
		return errOpen
	}
	cfg, isNew := s.Conversation, s.isNew()
	cfg.Passphrase = func(isNew bool) (string, error) {
		if passphrase == "" && !isNew {
			return "", lanternpost.ErrWrongPassphrase
		}
		return passphrase, nil
	}
	cfg.OnLoss, cfg.OnSaved, cfg.OnProgress = s.tellLoss, s.takeReceipt, s.board.tellProgress
	cfg.OnHoldup = func(holdup lanternpost.Holdup) {
		s.board.set(func(v *view) { v.Awaits = holdup.Awaits })
		s.report("waiting", holdup.Problem)
	}
	talk, err := s.Client.OpenConversation(cfg)
	if err != nil {
		return err
	}
	if s.file, err = conversation.Open(cfg.Path, func() (string, error) { return passphrase, nil }); err != nil {
		return errors.Join(err, talk.Close())
	}
	s.talk, s.losses = talk, s.file.State.Losses
	s.created, s.opened = isNew, *s.file
	s.report(s.sending.name, s.lookAtOutbox(nil))
	s.board.set(func(v *view) { v.Phase = phaseOpen })
	for j, work := range map[*job]func(context.Context) error{s.sending: s.flush, s.receiving: s.follow, s.fetching: s.fetchFiles} {
		s.jobs.Go(func() { j.run(s.life, work, s.report) })
	}
	s.watcher.Go(s.watchOthers)
	if s.opened.Used() { // the inbox hears of a conversation only with its first letter
		s.sending.wake()
		s.receiving.wake()
	}
	return nil
}

// report shows why some work has failed, or for nil, that it no longer does.
func (s *session) report(work string, err error) {
	words := ""
	if err != nil && !errors.Is(err, errUnacknowledged) {
		words = s.Explain(err)
	}
	s.board.tellProblem(work, words)
}

// whileOpen keeps the conversation from being erased during do.
func (s *session) whileOpen(do func() error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.talk == nil || s.life.Err() != nil {
		return errNotOpen
	}
	return do()
}

// stop ends all use of the conversation, and then runs last.
func (s *session) stop(last func() error) error {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs.Wait(); s.talk != nil {
		_ = s.talk.Close() // it cannot fail
	}
	return last()
}

// close leaves no file for someone who has only looked.
func (s *session) close() error {
	s.endWatching()
	defer s.watcher.Wait()
	return s.stop(func() (err error) {
		if s.created && !s.isNew() {
			_, err = s.talk.ForgetIfUnused()
		}
		return err
	})
}

// forget may be called again if it has failed.
func (s *session) forget() error {
	return s.stop(func() (err error) {
		s.board.clear(phaseForgetting)
		err = s.eraseOwn()
		if err = errors.Join(err, s.EraseState()); err == nil {
			s.board.clear(phaseForgotten)
		}
		return err
	})
}

// eraseOwn spares a file that is, or may be, a later conversation's.
func (s *session) eraseOwn() error {
	if s.talk != nil && !s.isNew() {
		if err := s.opened.Another().Reload(); s.erased || errors.Is(err, conversation.ErrReplaced) {
			return nil
		} else if errors.Is(err, conversation.ErrGone) {
			return errors.New("another program has locked or replaced the conversation's file: to erase that too, run " + program.Command("forget"))
		}
	}
	_, err := Erase(s.Conversation.Path)
	return err
}
