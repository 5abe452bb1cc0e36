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
	errNoReply  = errors.New("there is no such reply")
	errFileGone = errors.New("the newsroom's inbox no longer has one of the files, so ask the newsroom to send it again")
)

func (s *session) follow(ctx context.Context) error {
	defer s.showSavedFiles()
	foundNoLoss := s.watchLoss()
	return s.receive(ctx, lanternpost.ReceiveOptions{Follow: true, OnWait: func() {
		foundNoLoss()
		s.report(s.receiving.name, nil)
		s.showSavedFiles()
	}})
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
			return e.Reply != 0 && e.version <= began && e.Files != nil && e.Files[0].Path == "" && !e.Withdrawn
		})
	}); unlisted {
		return cmp.Or(err, errFileGone)
	}
	return err
}

// receive lets no reply count as received before a caller has seen it, since the inbox may then delete the only copy on disk.
func (s *session) receive(ctx context.Context, options lanternpost.ReceiveOptions) error {
	options.All = true
	options.HasFile = func(reply lanternpost.Received) bool { _, found := s.labels.of(reply); return found }
	var highest uint64 // of those that this call has listed; another call waits for the rest
	options.Commit = func() error {
		return s.board.await(ctx, func(v *view) bool {
			return !slices.ContainsFunc(v.Entries, func(e entry) bool { return e.Status == statusNew && e.Reply <= highest })
		})
	}
	return s.talk.Receive(ctx, options, func(reply lanternpost.Received) error {
		highest = max(highest, reply.Number)
		e := entryOf(reply)
		if reply.Path != "" && reply.File != nil {
			if err := s.labels.write(reply); err != nil {
				return err
			}
		} else if l, found := s.labels.of(reply); found {
			e = s.labels.entryOf(l, e.Status)
			e.Withdrawn = reply.Withdrawn
		}
		s.board.set(func(v *view) { v.takeReply(e) })
		return nil
	})
}

func entryOf(reply lanternpost.Received) entry {
	e := entry{Reply: reply.Number, Status: statusNew, Text: inert.Decode(reply.Body), From: reply.From, Written: reply.Written.UTC(), Withdrawn: reply.Withdrawn}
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

// takeReply keeps a text or a saved file, whatever becomes of it at the inbox.
func (v *view) takeReply(reply entry) {
	if e := v.find("", reply.Reply); e == nil {
		v.add(reply)
	} else if e.recalled && !reply.recalled || e.Files == nil && e.Withdrawn || e.Rejected != "" && reply.From != "" || e.Files != nil && e.Files[0].Path == "" {
		*e = reply
		e.version = v.Version
	}
}

func (b *board) acknowledgeReply(number uint64) error {
	err := errNoReply
	b.set(func(v *view) {
		if e := v.find("", number); e != nil {
			v.mark(e, statusSeen)
			err = nil
		}
	})
	return err
}
