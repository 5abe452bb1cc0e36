// Package page serves one conversation on loopback, as a web page and as the JSON API on which that runs. docs/page-api.md describes the API.
//
// It stores only the replies' files, with their labels. What the conversation tells only once, a reply or a loss, stays untold until a caller has acknowledged it.
package page

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/program"
	"lanternpost/internal/codename"
	"lanternpost/internal/conversation"
)

// Config describes what a Server serves.
type Config struct {
	// Connect returns the client for a conversation, once the user has chosen one. Without mayKeep, that must write nothing to the disk.
	Connect func(_ *lanternpost.Invitation, mayKeep bool) (*lanternpost.Client, error)
	// Conversation needs a Path. The server sets its Passphrase and its callbacks.
	Conversation lanternpost.ConversationConfig
	// ParseInvitation takes what the user gives, if Conversation has no Invitation.
	ParseInvitation func(text string) (*lanternpost.Invitation, error)
	// Passphrase, unless it is empty, opens or locks the conversation at once.
	Passphrase string
	// Explain puts an error in words for the user.
	Explain func(error) string
	// EraseState closes the client, and erases what that has kept.
	EraseState func() error
}

var (
	errNotOpen = errors.New("the conversation is not open")
	errTaken   = errors.New("the locked conversation is no longer there")
	errOpen    = errors.New("the conversation has been opened already")
)

// adviceOnFormerKey names the page's buttons, which the library's words do not know.
const adviceOnFormerKey = "the first waiting message is sealed for a key that the newsroom has revoked, so it can never be sent, and it holds up any later ones. " +
	"Press “Stop sending” on it, and then “Write it again”"

// adviceOnNoReader is also read by callers of the API, who choose their own keys.
const adviceOnNoReader = adviceOnFormerKey + ". That sends it under a new key, which it needs, since no present reporter can open what is saved of it"

// adviceOnOverdue goes with the state's reporter_news.
const adviceOnOverdue = "your messages are held back, since the newsroom has not confirmed its reporters in time. They leave once it has, or you agree to send them all the same"

// adviceOnBan is the same for sending and receiving.
const adviceOnBan = "the newsroom has blocked this conversation, so it takes no messages and gives no replies. Keep your own copy of all that is not shown as saved"

// session keeps a conversation's calls running, and a board of what they tell.
type session struct {
	Config
	folder string // for the replies' files
	board  *board
	life   context.Context
	end    context.CancelFunc

	sending, receiving, fetching *job
	jobs                         sync.WaitGroup
	stopPatience                 time.Duration // for another run to make way
	rejoinPatience               time.Duration
	learningPatience             time.Duration
	drawn                        func() codename.Codename // the one that this run offers

	watching    context.Context // outlasts life, since a closed page may still hold a draft
	endWatching context.CancelFunc
	watcher     sync.WaitGroup

	looking sync.Mutex         // puts looks at the outbox and the file in order
	file    *conversation.File // is only read
	losses  uint32             // how many of the file's the board has taken in
	records int                // likewise, while a letter is lost
	unshown atomic.Int32       // counts the first letters that are queued, and may yet be taken back

	mu      sync.RWMutex // is read for as long as a request uses talk
	talk    *lanternpost.Conversation
	opened  conversation.File // as it was then, with the reporters that the board names
	labels  labels
	home    conversation.Home
	share   *config.Share // which each run has while it has the conversation open
	created bool          // by this run, or one beside it
	closed  bool          // since it can no longer open the file
	erased  bool          // by another program
}

// newSession opens the conversation if it exists, and needs no passphrase from the user.
func newSession(cfg Config) (*session, error) {
	folder, err := folderOf(cfg.Conversation.Path)
	if err != nil {
		return nil, err
	}
	s := &session{Config: cfg, folder: folder, board: newBoard(), sending: newJob("sending"), receiving: newJob("receiving"), fetching: newJob("fetching")}
	s.stopPatience, s.rejoinPatience, s.learningPatience, s.drawn = stoppingTime/2, rejoinTime, learningTime, sync.OnceValue(codename.Draw)
	s.fetching.once = true // a later try would save files that the user has not asked for
	s.life, s.end = context.WithCancel(context.Background())
	s.watching, s.endWatching = context.WithCancel(context.Background())
	invited, isNew := cfg.Conversation.Invitation, s.isNew()
	startedIn, _ := os.Getwd() // or else the page names no folder
	s.board.set(func(v *view) {
		switch v.StartedIn, v.Folder = startedIn, s.folder; {
		case invited == nil:
			v.Phase = phaseInvitation
		case isNew:
			v.invite(invited, phaseNew)
		default:
			v.invite(invited, phaseLocked)
		}
	})
	if invited != nil && (!isNew || cfg.Passphrase != "") {
		err = s.open(cfg.Passphrase, false)
	}
	if err != nil && (cfg.Passphrase != "" || !errors.Is(err, lanternpost.ErrWrongPassphrase)) {
		return nil, errors.Join(err, s.close())
	}
	s.watcher.Go(s.watchOthers)
	return s, nil
}

func (s *session) isNew() bool { return config.IsMissing(s.Conversation.Path) }

// answerPrompt does only what the user was offered, so unlocking neither begins a conversation nor locks one.
func (s *session) answerPrompt(passphrase string) error {
	shown := s.board.since(math.MaxUint64)
	if err := s.checkUndecided(); err != nil && shown.Phase != phaseLocked { // so as not to wait for an upload
		return err
	}
	err := s.open(passphrase, shown.Phase == phaseLocked)
	if errors.Is(err, errTaken) {
		s.loseFile()
	} else if errors.Is(err, lanternpost.ErrWrongPassphrase) && shown.Stored {
		s.board.set(func(v *view) {
			if v.Phase == phaseNew {
				v.Phase = phaseLocked
			}
		})
	}
	return err
}

func (s *session) open(passphrase string, onlyUnlock bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.talk != nil || s.life.Err() != nil {
		return errOpen
	}
	cfg, isNew := s.withCallbacks(s.Conversation), s.isNew()
	if s.home.IsAway() {
		return conversation.ErrAway
	} else if isNew && onlyUnlock {
		return errTaken
	}
	cfg.Passphrase = func(isNew bool) (string, error) {
		if passphrase == "" && !isNew {
			return "", lanternpost.ErrWrongPassphrase
		} else if isNew && onlyUnlock {
			return "", errTaken
		}
		return passphrase, nil
	}
	if err := config.MakeDir(filepath.Dir(cfg.Path)); err != nil {
		return err
	}
	share, alone, err := config.Join(s.life, cfg.Path, "page")
	if err != nil {
		return err
	}
	if s.home, err = conversation.Locate(cfg.Path); err == nil {
		err = s.load(cfg, passphrase)
	}
	if err != nil {
		return errors.Join(err, share.Leave(nil))
	}
	s.share, s.created = share, isNew || !alone
	s.start()
	return nil
}

func (s *session) withCallbacks(cfg lanternpost.ConversationConfig) lanternpost.ConversationConfig {
	cfg.OnLoss, cfg.OnSaved, cfg.OnProgress = s.tellLoss, s.takeReceipt, s.board.tellProgress
	cfg.OnHoldup = func(holdup lanternpost.Holdup) {
		if holdup.Awaits == lanternpost.AwaitsTurn && s.board.hasUnread() { // the turn is the page's own
			holdup.Awaits = lanternpost.AwaitsNothing
		}
		s.board.set(func(v *view) { v.Awaits = holdup.Awaits })
		s.report("waiting", holdup.Problem)
		s.showSavedFiles()
	}
	return cfg
}

// start follows the opening of the conversation.
func (s *session) start() {
	s.report(s.sending.name, s.lookAtOutbox(nil))
	s.board.set(func(v *view) { v.Phase = phaseOpen })
	for j, work := range map[*job]func(context.Context) error{s.sending: s.flush, s.receiving: s.follow, s.fetching: s.fetchFiles} {
		s.jobs.Go(func() { j.run(s.life, work, s.report) })
	}
	if s.opened.Used() || s.board.since(math.MaxUint64).CatchingUp { // the inbox hears of a conversation only with its first letter
		s.sending.wake()
		s.receiving.wake()
	}
}

func (s *session) load(cfg lanternpost.ConversationConfig, passphrase string) error {
	client, err := s.Connect(cfg.Invitation, true)
	if err != nil {
		return err
	}
	talk, err := client.OpenConversation(cfg)
	if err != nil {
		return err
	}
	if s.file, err = conversation.Open(cfg.Path, func() (string, error) { return passphrase, nil }); err == nil {
		s.labels, err = newLabels(s.folder, crypt.Secret(s.file.State.Secret))
	}
	if err != nil {
		return errors.Join(err, talk.Close())
	}
	_ = s.file.MakeRecognisable() // a full disk must not stop the reading, and forget says what it cannot erase
	s.talk, s.losses, s.opened = talk, s.file.State.Losses, *s.file
	return nil
}

// report shows why some work has failed, or for nil, that it no longer does.
func (s *session) report(work string, err error) {
	words, overdue := "", errors.Is(err, lanternpost.ErrOverdue)
	if known, _ := s.board.read(func(v *view) bool { return v.Overdue == overdue }); !known && work == s.sending.name {
		s.board.set(func(v *view) { v.Overdue = overdue })
	}
	ownTurn := work == s.receiving.name && errors.Is(err, lanternpost.ErrConversationBusy) && s.board.hasUnread() // a fetch has it
	if errors.Is(err, conversation.ErrNoReaderLeft) {
		words = adviceOnNoReader
	} else if errors.Is(err, conversation.ErrFormerKey) {
		words = adviceOnFormerKey
	} else if errors.Is(err, lanternpost.ErrBanned) {
		words = adviceOnBan
	} else if overdue {
		words = adviceOnOverdue
	} else if err != nil && !errors.Is(err, errUnacknowledged) && !ownTurn {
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

// close leaves no file for someone who has only looked, unless another run has it open, and so may hold a draft.
func (s *session) close() error {
	s.endWatching()
	defer s.watcher.Wait()
	return s.stop(func() error {
		return s.leave(func() (err error) {
			if s.created && !s.isNew() {
				_, err = s.talk.ForgetIfUnused()
			}
			return err
		})
	})
}

func (s *session) leave(last func() error) error {
	share := s.share
	if s.share = nil; share == nil {
		return nil
	}
	return share.Leave(last)
}

// forget may be called again if it has failed.
func (s *session) forget() error {
	return s.stop(func() error {
		s.board.clear(phaseForgetting)
		if s.opened.InMemory() { // whatever the disk holds is another conversation's
			s.board.set(func(v *view) { v.Phase, v.Unknown = phaseForgotten, s.isUnknown() })
			return nil
		}
		stayed := s.leave(nil) // first, since Windows cannot erase a lock that is held
		left, err := s.eraseOwn()
		if err = errors.Join(stayed, err, s.EraseState()); err == nil {
			s.board.set(func(v *view) { v.Phase, v.Folder = phaseForgotten, left })
		}
		return err
	})
}

// eraseOwn spares a file that is, or may be, a later conversation's.
func (s *session) eraseOwn() (left string, _ error) {
	var whose error
	if s.talk != nil {
		whose = s.opened.CheckOwn()
	}
	switch {
	case s.home.IsAway():
		return "", conversation.ErrAway
	case s.isNew() || s.talk != nil && whose == nil:
	case s.erased || errors.Is(whose, conversation.ErrReplaced):
		return "", nil
	case errors.Is(whose, conversation.ErrGone) || s.closed && s.talk == nil:
		return "", errors.New("another program may have locked or replaced the conversation's file: to erase that too, run \"" + program.Name + " forget\"")
	}
	_, left, err := Erase(s.Conversation.Path)
	return left, err
}
