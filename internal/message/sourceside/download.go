package sourceside

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"

	"lanternpost/internal/message"
)

// syncChunks is how many chunks a download writes between syncs: 1 MiB.
const syncChunks = 16

// File is a reply that has to be downloaded.
type File struct {
	Reply  message.Position
	Name   string
	Size   int64
	Digest message.Digest
}

// Destination is where a download goes, such as an *os.File.
type Destination interface {
	io.WriteSeeker
	Sync() error
}

// Download fetches what to lacks of file, beside the stream's own circuit. It returns nil once all is known
// to be synced, and the inbox has recorded that or no longer has the file. An error is the download's own.
func (s *Stream) Download(ctx context.Context, file File, to Destination, progress func(have int64)) error {
	have, err := to.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	} else if have > file.Size {
		return errors.New("the destination already holds more than the file")
	}
	// What followed the last sync comes again, since a power cut may have spoilt it.
	err = s.downloadAfter(ctx, file, uint64(max(have-1, 0)/(syncChunks*message.ChunkSize)*syncChunks), to, progress)
	if errors.Is(err, errWrongStart) {
		return s.downloadAfter(ctx, file, 0, to, progress)
	}
	return err
}

// errWrongStart means that what a destination held before the download was not the start of its file.
var errWrongStart = errors.New("the destination began with other content")

func (s *Stream) downloadAfter(ctx context.Context, file File, skipped uint64, to Destination, progress func(have int64)) error {
	j, err := s.startJob(ctx, true, file.Size, file.Size <= SmallFile)
	if err != nil {
		return err
	}
	d := download{job: j, file: file, asked: skipped, last: new(step)}
	err = d.copyChunks(to, progress)
	// An inbox may delete a file the moment that it is taken. If word of that was lost or
	// repeated, in this call or an earlier one, the answer is that the file is gone.
	if err == nil {
		err = d.awaitConfirmation()
	} else if isGone(err) {
		err = settleWithout(file, to, err, d.last.answer.Held.Number != 0)
	}
	if err = d.conclude(err); errors.Is(err, errOfferedSince) {
		return s.downloadAfter(ctx, file, skipped, to, progress)
	}
	return err
}

// download is one attempt at a file.
type download struct {
	*job
	file    File
	asked   uint64  // the last chunk that a step has asked for
	pending []*step // oldest first
	last    *step   // that has been waited for
}

// errOfferedSince means that a file which was gone may be back, and has been dropped as a repeat.
var errOfferedSince = errors.New("the file may have been offered again")

func isGone(err error) bool {
	return errors.Is(err, message.ErrRemoved) || errors.Is(err, message.ErrLost)
}

// conclude takes what the download has learnt into the stream's state, closes it, and returns its outcome.
func (d *download) conclude(outcome error) error {
	defer d.close(outcome)
	if outcome != nil && !isGone(outcome) {
		return outcome
	}
	s := d.parent
	d.mu.Lock()
	defer d.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil { // the application may have taken its last state
		return context.Cause(s.life)
	} else if outcome != nil && d.filesPassed != s.filesPassed {
		return errOfferedSince
	}
	if d.giveMarks(); outcome == nil {
		s.state.noteTransfer(message.ReplyItem(message.ItemDownload, d.file.Reply), message.AttachmentID{})
	} else { // so that the application is offered the file again, if it comes back
		s.state.recent.remove(message.ReplyItem(message.ItemReply, d.file.Reply))
		maps.DeleteFunc(s.dropping, func(reply message.Position, _ arrival) bool { return reply.Hash == d.file.Reply.Hash })
	}
	if outcome != nil && d.recalls > 0 || d.recalls != d.last.recalls { // the second has dropped the mark of the confirmation
		s.insistOnLoss()
	}
	return outcome
}

// confirmAgain tells the inbox that the source has all of a file, which a restore has made it forget.
func (s *Stream) confirmAgain(file File) error {
	d := download{job: s.assign(&job{caller: s.ctx, turn: new(turn), small: true}, true), file: file, asked: message.DownloadLength(file.Size)}
	d.keep(d.asked)
	return d.conclude(d.awaitConfirmation())
}

// keep tells the inbox how many chunks are synced.
func (d *download) keep(chunks uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	word := &step{fetch: message.Fetch{Reply: d.file.Reply, Kept: chunks}}
	d.queue(word)
	d.pending = append(d.pending, word)
}

func (d *download) awaitConfirmation() error {
	if _, err := d.next(); !isGone(err) {
		return err
	}
	return nil
}

// next waits for the next chunk, or else until every step is answered.
func (d *download) next() (chunk []byte, err error) {
	for chunk == nil && err == nil {
		if err = d.ask(); err != nil || len(d.pending) == 0 {
			break
		}
		d.last = d.pending[0]
		if chunk, err = d.take(d.caller, d.last); chunk == nil {
			shift(&d.pending)
		}
	}
	return chunk, err
}

// ask fills the window. It waits for room only if it has nothing else to wait for.
func (d *download) ask() error {
	for length := message.DownloadLength(d.file.Size); d.asked < length; {
		d.mu.Lock()
		room := d.hasRoom() && d.ctx.Err() == nil
		d.mu.Unlock()
		if !room && len(d.pending) > 0 {
			break
		}
		count := min(length-d.asked, syncChunks)
		more := &step{fetch: message.Fetch{Reply: d.file.Reply, After: d.asked, Count: uint8(count)}, cost: int(min(d.file.Size, SmallFile))}
		if err := d.add(more); err != nil {
			return err
		}
		d.pending, d.asked = append(d.pending, more), d.asked+count
	}
	return nil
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
	} else if !readable || f.Digest == (message.Digest{}) {
		return false, ErrUnchecked
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(io.NewSectionReader(content, 0, f.Size-int64(len(end))), bytes.NewReader(end))); err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	return message.Digest(sum.Sum(nil)) != f.Digest, nil
}

// copyChunks writes the chunks that are yet to be asked for, and syncs the last.
func (d *download) copyChunks(to Destination, progress func(have int64)) error {
	file, skipped := d.file, d.asked
	have, err := to.Seek(int64(skipped)*message.ChunkSize, io.SeekStart)
	if err != nil {
		return err
	}
	for number, length := skipped+1, message.DownloadLength(file.Size); number <= length; number++ {
		chunk, err := d.next()
		if err != nil {
			return err
		} else if int64(len(chunk)) != min(file.Size-have, message.ChunkSize) {
			return fmt.Errorf("%w: the file is not of the size given", message.ErrProtocol)
		}
		if number == length && skipped > 0 {
			// A start that cannot be checked is taken on the caller's word.
			if differs, _ := file.differsFrom(to, chunk); differs {
				return errWrongStart
			}
		}
		if _, err := to.Write(chunk); err != nil {
			return err
		}
		if number%syncChunks == 0 || number == length {
			if err := to.Sync(); err != nil {
				return err
			}
			d.keep(number)
		}
		have += int64(len(chunk))
		if progress != nil {
			progress(have)
		}
	}
	return nil
}
