package message

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
)

// syncChunks is how many chunks a download writes between syncs: 1 MiB.
const syncChunks = 16

// MostUnsynced is how many of the last bytes that a download has written may not be on disk.
const MostUnsynced = syncChunks * ChunkSize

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

// Destination is where a download goes, such as an *os.File. It holds nothing but what downloads of the same file have written.
// If it is an io.ReaderAt too, that is checked against the file's digest, since a power cut may have spoilt it.
type Destination interface {
	io.WriteSeeker
	Sync() error
}

// Download fetches what to lacks of file, beside the stream's own circuit. It returns nil once all is known
// to be synced, and the inbox has recorded that or no longer has the file. An error is the download's own.
func (s *Stream) Download(ctx context.Context, file File, to Destination, progress func(have int64)) error {
	return s.download(ctx, download{file: file}, to, progress)
}

// Fetch is Download without its last word. Neither the inbox nor the state counts the file as taken before Confirm.
func (s *Stream) Fetch(ctx context.Context, file File, to Destination, progress func(have int64)) error {
	return s.download(ctx, download{file: file, unconfirmed: true}, to, progress)
}

func (s *Stream) download(ctx context.Context, d download, to Destination, progress func(have int64)) error {
	have, err := to.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	} else if have > d.file.Size {
		return errors.New("the destination already holds more than the file")
	}
	if have > 0 {
		d.earlier, _ = to.(io.ReaderAt)
	}
	// What followed the last sync comes again, since a power cut may have spoilt it.
	err = s.downloadAfter(ctx, d, uint64(max(have-1, 0)/(syncChunks*ChunkSize)*syncChunks), to, progress)
	if errors.Is(err, errWrongStart) {
		return s.downloadAfter(ctx, d, 0, to, progress)
	}
	return err
}

// errWrongStart means that what a destination held before the download was not the start of its file.
var errWrongStart = errors.New("the destination began with other content")

func (s *Stream) downloadAfter(ctx context.Context, wanted download, skipped uint64, to Destination, progress func(have int64)) error {
	file := wanted.file
	j, err := s.startJob(ctx, true, file.Size, file.Size <= SmallFile)
	if err != nil {
		return err
	}
	d := download{job: j, file: file, unconfirmed: wanted.unconfirmed, earlier: wanted.earlier, asked: skipped, last: new(step)}
	err = d.copyChunks(to, progress)
	// An inbox may delete a file the moment that it is taken. If word of that was lost or
	// repeated, in this call or an earlier one, the answer is that the file is gone.
	if err == nil {
		err = d.awaitConfirmation()
	} else if isGone(err) {
		err = d.settleWithout(to, err)
	}
	if err = d.conclude(err); errors.Is(err, errOfferedSince) {
		return s.downloadAfter(ctx, wanted, skipped, to, progress)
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

	unconfirmed bool        // it leaves the reply untaken
	earlier     io.ReaderAt // what the destination held at first, or nil if that cannot be read
}

// errOfferedSince means that a file which was gone may be back, and has been dropped as a repeat.
var errOfferedSince = errors.New("the file may have been offered again")

func isGone(err error) bool { return errors.Is(err, ErrRemoved) || errors.Is(err, ErrLost) }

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
	if d.giveMarks(); outcome != nil {
		s.giveUp(d.file.Reply)
	} else if !d.unconfirmed {
		s.state.noteTransfer(ReplyItem(ItemDownload, d.file.Reply), AttachmentID{})
		s.route.Memory.note(d.file.Reply.Hash, true)
	}
	if (outcome != nil || d.last.failure != nil) && d.recalls > 0 || d.recalls != d.last.recalls { // the second has dropped the mark of the confirmation
		s.insistOnLoss()
	}
	return outcome
}

// giveUp is called with the lock held. The application is offered the reply again, if it comes again.
func (s *Stream) giveUp(reply Position) {
	s.state.recent.remove(ReplyItem(ItemReply, reply))
	s.route.Memory.forget(reply.Hash)
	maps.DeleteFunc(s.dropping, func(other Position, _ arrival) bool { return other.Hash == reply.Hash })
}

// Confirm tells the inbox that the application has all of a file. With no size, it can also be a text that was declined.
// It returns nil once the inbox has recorded that, or no longer has the reply.
func (s *Stream) Confirm(ctx context.Context, file File) error {
	return s.report(ctx, file, DownloadLength(file.Size))
}

// Decline tells the inbox that the application could make no use of a text, so that Keep passes it without its being taken.
// Of a deleted reply, the state gets a mark, so that it notices a restore which brings the reply back.
// Store no state that has received the text before this returns nil. An inbox of an earlier release answers ErrProtocol.
func (s *Stream) Decline(ctx context.Context, text Position) error {
	s.mu.Lock()
	s.giveUp(text) // a restored inbox must be told again
	s.mu.Unlock()
	return s.report(ctx, File{Reply: text}, Declined)
}

// report is a download of one step, which fetches nothing.
func (s *Stream) report(ctx context.Context, file File, kept uint64) error {
	if s.route.KeepsNothing {
		return nil
	}
	j := s.assign(&job{caller: ctx, turn: new(turn), small: true}, true)
	d := download{job: j, file: file, unconfirmed: kept == Declined, asked: DownloadLength(file.Size)}
	d.keep(kept)
	return d.conclude(d.awaitConfirmation())
}

// keep tells the inbox how many chunks are synced.
func (d *download) keep(chunks uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	word := &step{fetch: Fetch{Reply: d.file.Reply, Kept: chunks}}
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
	for length := DownloadLength(d.file.Size); d.asked < length; {
		d.mu.Lock()
		room := d.hasRoom() && d.ctx.Err() == nil
		d.mu.Unlock()
		if !room && len(d.pending) > 0 {
			break
		}
		count := min(length-d.asked, syncChunks)
		more := &step{fetch: Fetch{Reply: d.file.Reply, After: d.asked, Count: uint8(count)}, cost: int(min(d.file.Size, SmallFile))}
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
func (d *download) settleWithout(to Destination, gone error) error {
	have, err := to.Seek(0, io.SeekEnd)
	if err != nil || have != d.file.Size {
		return cmp.Or(err, gone)
	}
	var end []byte
	taken := d.last.answer.Held.Number != 0
	if !taken {
		end = endOf(d.earlier, have)
	}
	differs, unchecked := d.file.differsFrom(d.earlier, end)
	if differs {
		return gone
	} else if unchecked == nil && len(end) > 0 { // after a failed sync it may be only in the system's cache, which would not write it again
		if _, err := to.Seek(-int64(len(end)), io.SeekEnd); err != nil {
			return err
		} else if _, err := to.Write(end); err != nil {
			return err
		}
	}
	if err := to.Sync(); err != nil || unchecked == nil || taken { // the copy is kept, so it must last
		return err
	}
	return fmt.Errorf("%w: %w", unchecked, gone)
}

// copyChunks writes the chunks that are yet to be asked for, and syncs the last.
func (d *download) copyChunks(to Destination, progress func(have int64)) error {
	file, skipped := d.file, d.asked
	have, err := to.Seek(int64(skipped)*ChunkSize, io.SeekStart)
	if err != nil {
		return err
	}
	for number, length := skipped+1, DownloadLength(file.Size); number <= length; number++ {
		chunk, err := d.next()
		if err != nil {
			return err
		} else if int64(len(chunk)) != min(file.Size-have, ChunkSize) {
			return fmt.Errorf("%w: the file is not of the size given", ErrProtocol)
		}
		if number == length && skipped > 0 {
			if differs, _ := file.differsFrom(d.earlier, chunk); differs {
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
			if !d.route.KeepsNothing && (number+syncChunks < length || !d.unconfirmed) { // Confirm would wait for the answer to a later word
				d.keep(number)
			}
		}
		have += int64(len(chunk))
		if progress != nil {
			progress(have)
		}
	}
	return nil
}
