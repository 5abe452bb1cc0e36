package conversation

import (
	"context"
	"errors"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// downloadOf returns what fetches as much of a reply's file as the batch needs. That runs beside the handling of other replies.
// The inbox still counts the file as untaken.
func (b *batch) downloadOf(reply *arrival, progress func(done int64)) func(context.Context) error {
	sealed, saves := b.File.Reporters != nil, b.folder != nil && b.wantsFile(reply)
	needsStart := sealed && reply.File != nil && b.File.earlierReplies.Unnamed && reply.losses > 0 && b.book.standings[reply.name] == unseen
	id := reply.id()
	return func(ctx context.Context) (err error) {
		fetch := func(to message.Destination) error {
			if reply.File == nil {
				return message.ErrRemoved
			}
			return b.line.Transfer(ctx, func(ctx context.Context) error {
				return b.line.Stream().Fetch(ctx, *reply.File, to, progress)
			})
		}
		switch {
		case !saves && needsStart:
			reply.start, err = fetchStart(fetch)
			return err
		case !saves:
			return nil
		case sealed && reply.File != nil && !seal.IsFileName(reply.File.Name):
			reply.rejection = seal.ErrUnsealed
			return nil
		case sealed: // if the inbox has deleted it, an earlier call may have left it
			reply.envelope, err = b.folder.SaveEnvelope(reply.Hash, reply.held.Size, fetch)
		case reply.File != nil:
			reply.path, err = b.folder.Save(id, reply.File.Name, reply.File.Size, fetch)
		}
		if err == nil && reply.envelope == "" && reply.path == "" {
			reply.withdrawn = true
			reply.path, err = b.folder.EarlierCopy(id)
		}
		return err
	}
}

func (r *reader) progressOf(reply *arrival) func(done int64) {
	if reply.File == nil {
		return nil
	}
	return r.Progress(reply.File.Name, reply.File.Size)
}

func (b *batch) wantsFile(reply *arrival) bool {
	was := b.book.standings[reply.name]
	switch {
	case reply.isText():
		return false
	case reply.all && !b.wasGiven(reply):
		return true
	case reply.Withdrawn && reply.untaken, b.book.standings[reply.print()] == rejected:
		return false
	case was == listed || was == unseen: // an earlier release may have saved a file that is taken
		return !reply.again || reply.untaken
	}
	return was != whole
}

// startSize holds an envelope's header, and the first piece of what that seals.
const startSize = 2 * message.ChunkSize

var errEnough = errors.New("the start of the file has come")

// start is a destination that keeps a file's start in memory, and then ends the download.
type start []byte

func (s *start) Seek(int64, int) (int64, error) { return int64(len(*s)), nil }
func (s *start) Sync() error                    { return nil }

func (s *start) Write(chunk []byte) (int, error) {
	if *s = append(*s, chunk...); len(*s) >= startSize {
		return len(chunk), errEnough
	}
	return len(chunk), nil
}

func fetchStart(fetch folder.Fetch) ([]byte, error) {
	var s start
	err := fetch(&s)
	if errors.Is(err, errEnough) || errors.Is(err, message.ErrRemoved) || errors.Is(err, message.ErrDamaged) {
		err = nil // the last two show when the file is saved
	}
	return s, err
}
