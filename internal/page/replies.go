package page

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"unicode/utf8"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
)

// A reply's status.
const statusNew, statusSeen = "new", "seen"

var (
	errNoReply  = errors.New("there is no such reply: name it by the ID in its entry's \"reply\"")
	errGaveWay  = errors.New("the follower has left its turn to a fetch")
	errFileGone = errors.New("the newsroom's inbox no longer has one of the files, so ask the newsroom to send it again")
)

func (s *session) follow(ctx context.Context) error {
	defer s.showSavedFiles()
	foundNoLoss := s.watchLoss()
	options := lanternpost.ReceiveOptions{Follow: true, OnWait: func() {
		foundNoLoss()
		s.report(s.receiving.name, nil)
		s.showSavedFiles()
		s.board.set(func(v *view) { v.CatchingUp = false; v.placeRecalled() })
	}}
	if s.opened.InMemory() {
		return s.followByCodename(ctx, options)
	}
	for {
		if err := s.receive(ctx, options); !errors.Is(err, errGaveWay) {
			return err
		} else if err := s.board.await(ctx, func(v *view) bool { return !v.Fetching }); err != nil {
			return err
		}
	}
}

// showSavedFiles adds those whose replies the inbox no longer has, or cannot give just now.
func (s *session) showSavedFiles() {
	for _, l := range s.labels.all() {
		e := s.labels.entryOf(l, statusSeen)
		e.recalled = true
		s.board.set(func(v *view) { v.takeReply(e) })
	}
}

// dropMovedFiles lets a file be saved again once the user has moved it.
func (b *board) dropMovedFiles() {
	for _, saved := range b.since(0).Entries {
		if saved.Files == nil || saved.Files[0].Path == "" || !config.IsMissing(saved.Files[0].Path) {
			continue
		}
		b.set(func(v *view) {
			if e := v.find("", saved.Reply); e != nil && e.version == saved.version {
				e.Files[0].Path, e.version = "", v.Version
			}
		})
	}
}

func (s *session) fetchFiles(ctx context.Context) error {
	s.board.set(func(v *view) { v.Fetching = true })
	defer s.board.set(func(v *view) { v.Fetching, v.Download = false, progress{} })
	share, _, err := config.Join(ctx, s.folder, savingLock)
	if err != nil {
		return err
	}
	began := s.board.since(math.MaxUint64).Version
	err = errors.Join(s.receive(ctx, lanternpost.ReceiveOptions{Into: s.folder}), share.Leave(nil))
	if unlisted, _ := s.board.read(func(v *view) bool {
		return slices.ContainsFunc(v.Entries, func(e entry) bool {
			return e.Reply != "" && e.version <= began && e.Files != nil && e.Files[0].Path == "" && !e.Withdrawn
		})
	}); unlisted {
		return cmp.Or(err, errFileGone)
	}
	return err
}

// receive lets no reply count as received before a caller has seen it, since the inbox may then delete the only copy on disk.
func (s *session) receive(ctx context.Context, options lanternpost.ReceiveOptions) error {
	uncommitted := false
	options.All = true
	options.Has = func(id string) (bool, error) {
		if uncommitted && s.life.Err() == nil { // the reply stays on the page, where it may yet be seen
			return false, lanternpost.ErrCannotTell
		}
		return s.board.hasShown(id)
	}
	options.HasFile = func(reply lanternpost.Received) bool { _, found := s.labels.of(reply.ID); return found }
	var listed []string // since the last Commit; another call waits for the rest
	options.Commit = func() error {
		defer func() { listed = nil }()
		unread := true
		err := s.board.await(ctx, func(v *view) bool {
			unread = slices.ContainsFunc(v.Entries, func(e entry) bool { return e.Status == statusNew && slices.Contains(listed, e.Reply) })
			return !unread || options.Follow && v.Fetching
		})
		if err == nil && unread {
			err = errGaveWay
		}
		uncommitted = err != nil
		return err
	}
	return s.talk.Receive(ctx, options, func(reply lanternpost.Received) error {
		if !reply.Seen {
			listed = append(listed, reply.ID)
		}
		return s.showReply(reply)
	})
}

func (s *session) showReply(reply lanternpost.Received) error {
	e := entryOf(reply)
	if reply.Path != "" && reply.File != nil {
		if err := s.labels.write(reply); err != nil {
			return err
		}
	} else if l, found := s.labels.of(reply.ID); found {
		e = s.labels.entryOf(l, e.Status)
		e.Withdrawn, e.Doubtful = reply.Withdrawn, reply.Doubtful
	}
	s.board.set(func(v *view) { v.takeReply(e) })
	return nil
}

// whileSaving is whileOpen for what writes to the folder.
func (s *session) whileSaving(do func() error) error {
	return s.whileOpen(func() error {
		if s.opened.InMemory() {
			return errNoFolder
		}
		return do()
	})
}

// fetchFile saves the file of one reply that was seen, and returns its entry.
func (s *session) fetchFile(ctx context.Context, id string) (saved entry, _ error) {
	look := func(v *view) bool {
		if e := v.find("", id); e != nil {
			saved = e.clone()
		}
		return saved.Files != nil
	}
	if hasFile, _ := s.board.read(look); !hasFile {
		return saved, errNoReply
	} else if saved.Status != statusSeen {
		return saved, malformed("say first that the reply is seen")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	err := s.whileSaving(func() error {
		share, _, err := config.Join(ctx, s.folder, savingLock)
		if err != nil {
			return err
		}
		defer s.board.set(func(v *view) { v.Download = progress{} })
		replies, err := s.talk.Download(ctx, s.folder, id)
		if len(replies) > 0 && (replies[0].Path != "" || replies[0].Withdrawn || replies[0].Rejected != nil) {
			err = errors.Join(err, s.showReply(replies[0]))
		}
		return errors.Join(err, share.Leave(nil))
	})
	s.board.read(look)
	return saved, err
}

func entryOf(reply lanternpost.Received) entry {
	e := entry{Reply: reply.ID, Status: statusNew, Text: inert.Decode(reply.Body), From: reply.From, Written: reply.Written.UTC(), Withdrawn: reply.Withdrawn, Doubtful: reply.Doubtful}
	if reply.Seen {
		e.Status = statusSeen
	}
	if !utf8.Valid(reply.Body) {
		e.Body = reply.Body
	}
	switch {
	case reply.Rejected != nil:
		e.Rejected = reply.Rejected.Error()
	case reply.File != nil:
		e.Files = []file{{Name: reply.File.Name, Size: reply.File.Size, Path: reply.Path}}
	case reply.Path != "": // the inbox has deleted it since
		e.Files = []file{{Path: reply.Path}}
	}
	return e
}

// unplaced keeps a file that is known only by its label behind the replies that the inbox lists.
const unplaced = 1 << 50

// placeRecalled follows the end of that list, so that later replies come behind the files which it lacked.
func (v *view) placeRecalled() {
	for i := range v.Entries {
		if e := &v.Entries[i]; e.Order > unplaced {
			e.Order, e.version = v.Version, v.Version
		}
	}
}

// takeReply keeps a text or a saved file, whatever becomes of it at the inbox.
func (v *view) takeReply(reply entry) {
	switch e := v.find("", reply.Reply); {
	case e == nil || e.recalled && !reply.recalled: // only the inbox shows its place among the others
		v.Entries = slices.DeleteFunc(v.Entries, func(e entry) bool { return e.Reply == reply.Reply })
		if reply.Order = v.Version; reply.recalled {
			reply.Order += unplaced
		}
		v.add(reply)
	case e.Files != nil && e.Files[0].Path == "":
		if e.Status == statusSeen {
			reply.Status = statusSeen
		}
		fallthrough
	case e.Files == nil && e.Withdrawn || e.Rejected != "" && reply.From != "":
		reply.Order, reply.version = e.Order, v.Version
		*e = reply
	case e.Status == statusNew && reply.Status == statusSeen && !reply.recalled: // another program has shown it meanwhile
		v.mark(e, statusSeen)
	}
}

func (b *board) hasUnread() bool {
	unread, _ := b.read(func(v *view) bool {
		return slices.ContainsFunc(v.Entries, func(e entry) bool { return e.Status == statusNew })
	})
	return unread
}

// hasShown knows only what this run has done.
func (b *board) hasShown(id string) (bool, error) {
	err := lanternpost.ErrCannotTell
	shown, _ := b.read(func(v *view) bool {
		e := v.find("", id)
		if e == nil || e.recalled || e.Doubtful && e.Status == statusNew {
			return false
		}
		err = nil
		return e.Status == statusSeen
	})
	return shown, err
}

func (b *board) acknowledgeReply(id string) error {
	err := errNoReply
	b.set(func(v *view) {
		if e := v.find("", id); e != nil {
			v.mark(e, statusSeen)
			err = nil
		}
	})
	return err
}
