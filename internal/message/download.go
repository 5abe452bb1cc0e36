package message

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
)

// syncChunks is how many chunks a download writes between syncs: 1 MiB.
const syncChunks = 16

// File is a reply that has to be downloaded.
type File struct {
	Reply  Position
	Name   string
	Size   int64
	Digest Digest
}

// Digest is how the SHA-256 of a file's content begins. It is zero if the inbox does not know it.
type Digest [16]byte

// Chunks returns how many chunks hold size bytes.
func Chunks(size int64) int64 { return size/ChunkSize + min(size%ChunkSize, 1) }

// DownloadLength returns how many replies carry a file of size bytes. An empty file
// has an empty one, so that there is something to keep.
func DownloadLength(size int64) uint64 { return uint64(max(1, Chunks(size))) }

// Destination is where a download goes, such as an *os.File.
type Destination interface {
	io.WriteSeeker
	Sync() error
}

// Download fetches what to lacks of file, on a circuit of its own. It returns nil once all is known
// to be synced, and the inbox has recorded that or no longer has the file. An error is the download's own.
func (s *Stream) Download(ctx context.Context, file File, to Destination, progress func(have int64)) error {
	turn := &turn{ctx: ctx, stream: s, places: s.downloads}
	if err := turn.take(); err != nil {
		return err
	}
	defer turn.release()
	have, err := to.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	} else if have > file.Size {
		return errors.New("the destination already holds more than the file")
	}
	// What followed the last sync comes again, since a power cut may have spoilt it.
	err = s.downloadAfter(ctx, file, uint64(max(have-1, 0)/(syncChunks*ChunkSize)*syncChunks), to, progress)
	if errors.Is(err, errWrongStart) {
		return s.downloadAfter(ctx, file, 0, to, progress)
	}
	return err
}

// errWrongStart means that what a destination held before the download was not the start of its file.
var errWrongStart = errors.New("the destination began with other content")

func (s *Stream) downloadAfter(ctx context.Context, file File, skipped uint64, to Destination, progress func(have int64)) error {
	download := s.openSide(s.life, Hello{Download: file.Reply, Had: Had{Taken: Position{Number: skipped}}}, false)
	err := download.copyChunks(ctx, file, skipped, to, progress)
	copied := err == nil
	if copied {
		err = download.Flush(ctx)
	}
	download.Close()
	// An inbox may delete a file the moment that it is taken. If word of that was lost or
	// repeated, in this call or an earlier one, the answer is that the file is gone.
	if isGone(err) && copied {
		err = nil
	} else if isGone(err) {
		err = settleWithout(file, to, err, download.wasTaken)
	}
	if err = s.endDownload(download, err); errors.Is(err, errOfferedSince) {
		return s.downloadAfter(ctx, file, skipped, to, progress)
	}
	return err
}

// errOfferedSince means that a file which was gone may be back, and has been dropped as a repeat.
var errOfferedSince = errors.New("the file may have been offered again")

func isGone(err error) bool { return errors.Is(err, ErrRemoved) || errors.Is(err, ErrLost) }

// endDownload takes what a closed download has learnt into the state, and returns its outcome.
func (s *Stream) endDownload(download *Stream, outcome error) error {
	if outcome != nil && !isGone(outcome) {
		return outcome
	}
	download.mu.Lock()
	defer download.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil { // the application may have taken its last state
		return context.Cause(s.life)
	} else if outcome != nil && download.filesPassed != s.filesPassed {
		return errOfferedSince
	}
	if s.takeMarks(download); outcome == nil {
		s.state.noteTransfer(ReplyItem(ItemDownload, download.state.Download), AttachmentID{})
	} else { // so that the application is offered the file again, if it comes back
		s.state.recent.remove(ReplyItem(ItemReply, download.state.Download))
		maps.DeleteFunc(s.dropping, func(reply Position, _ arrival) bool { return reply.Hash == download.state.Download.Hash })
		if download.estranged {
			s.insistOnLoss()
		}
	}
	return outcome
}

// confirmAgain tells the inbox that the source has all of a file, which a restore has made it forget.
func (s *Stream) confirmAgain(file File) error {
	length := DownloadLength(file.Size)
	download := s.openSide(s.ctx, Hello{Download: file.Reply, Had: Had{Taken: Position{Number: length}, Kept: length}}, false)
	download.Keep(length)
	err := download.Flush(s.ctx)
	if err != nil {
		err = context.Cause(download.ctx)
	}
	if download.Close(); isGone(err) {
		err = nil
	}
	return s.endDownload(download, err)
}

// settleWithout returns the outcome of a download whose file is gone, for the reason given. Another call may have finished it.
// The length does not show that, since a length can reach the disk before the content. The digest does, or else
// the inbox's word that the file was taken, since a source says so only after its last sync.
func settleWithout(file File, to Destination, gone error, taken bool) error {
	have, err := to.Seek(0, io.SeekEnd)
	if err != nil || have != file.Size {
		return cmp.Or(err, gone)
	}
	differs, unchecked := file.differsFrom(to, nil)
	if differs {
		return gone
	} else if err := to.Sync(); err != nil || unchecked == nil || taken { // the copy is kept, so it must last
		return err
	}
	return fmt.Errorf("%w: %w", unchecked, gone)
}

// differsFrom compares the file's digest with what a destination holds before an end that it is yet to be given.
// It fails with ErrUnchecked if it cannot.
func (f File) differsFrom(to Destination, end []byte) (bool, error) {
	content, readable := to.(io.ReaderAt)
	if f.Size == 0 {
		return false, nil
	} else if !readable || f.Digest == (Digest{}) {
		return false, ErrUnchecked
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(io.NewSectionReader(content, 0, f.Size-int64(len(end))), bytes.NewReader(end))); err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	return Digest(sum.Sum(nil)) != f.Digest, nil
}

// copyChunks writes the chunks that follow the first few, and syncs the last.
func (s *Stream) copyChunks(ctx context.Context, file File, skipped uint64, to Destination, progress func(have int64)) error {
	have, err := to.Seek(int64(skipped)*ChunkSize, io.SeekStart)
	if err != nil {
		return err
	}
	for number, length := skipped+1, DownloadLength(file.Size); number <= length; number++ {
		chunk, err := s.Receive(ctx)
		err = cmp.Or(err, ctx.Err()) // Receive returns what has arrived, cancelled or not
		if err != nil {
			return err
		} else if int64(len(chunk.Body)) != min(file.Size-have, ChunkSize) {
			return fmt.Errorf("%w: the file is not of the size given", ErrProtocol)
		}
		if number == length && skipped > 0 {
			// A start that cannot be checked is taken on the caller's word.
			if differs, _ := file.differsFrom(to, chunk.Body); differs {
				return errWrongStart
			}
		}
		if _, err := to.Write(chunk.Body); err != nil {
			return err
		}
		if number%syncChunks == 0 || number == length {
			if err := to.Sync(); err != nil {
				return err
			}
			s.Keep(number)
		}
		have += int64(len(chunk.Body))
		if progress != nil {
			progress(have)
		}
	}
	return nil
}
