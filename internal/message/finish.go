package message

import (
	"context"
	"fmt"
	"slices"
)

// A state names only its last attachment, and a store that holds that one must hold every other that the application
// was told is saved. So a finished upload counts only once one commit has found both it and the state's last. That
// commit is the upload's own last, unless another upload has finished meanwhile.

// finish adds a finished attachment to the state. last is the position of its last message.
func (s *Stream) finish(ctx context.Context, upload *Stream, last Position) error {
	welcome, beside, id, seal := upload.lastFound()
	if welcome.File == 0 && welcome.Held.Number == 0 { // a later connection has found another store
		return unknown(ErrLost)
	} else if welcome.File == 0 {
		return unknown(fmt.Errorf("%w: a whole file did not count as finished", ErrProtocol))
	} else if welcome.Held.Hash != last.Hash {
		return refused(ErrForked)
	}
	file := Position{welcome.File, Hash(id)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finishing = append(s.finishing, &file)
	defer func() {
		s.finishing = slices.DeleteFunc(s.finishing, func(other *Position) bool { return other == &file })
		s.announce()
	}()
	for s.loss == nil && beside != s.state.File && file.Number > beside.Number {
		// The highest goes first, so that the others can then be checked against it all at once.
		if err := s.awaitWhile(s.life, ctx, func() bool {
			return s.loss != nil || file.Number <= s.state.File.Number ||
				!slices.ContainsFunc(s.finishing, func(other *Position) bool { return other.Number > file.Number })
		}); err != nil {
			return unknown(err)
		}
		beside = s.state.File
		s.mu.Unlock()
		again, err := upload.findBeside(ctx, beside)
		s.mu.Lock()
		if err != nil {
			return unknown(err)
		} else if again.File != welcome.File || again.Held.Hash != last.Hash {
			return unknown(ErrLost)
		}
	}
	if s.loss != nil {
		return unknown(s.loss)
	} else if s.life.Err() != nil { // the application may have taken its last state
		return unknown(context.Cause(s.life))
	}
	s.state.fileSaved(file)
	s.state.files.setFile(file, seal)
	s.wakeWriter()
	return nil
}

// lastFound returns an upload's last welcome, and the other attachment that the same commit found.
func (s *Stream) lastFound() (welcome Welcome, beside Position, _ AttachmentID, _ Seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.welcome != nil {
		welcome = *s.welcome
	}
	return welcome, s.foundBeside, s.state.Attachment, s.seal
}

// findBeside has the inbox look for a finished upload and another attachment in one commit.
func (s *Stream) findBeside(ctx context.Context, other Position) (Welcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.File = furthest(s.state.File, other)
	s.wakeWriter()
	// A new connection asks for the stream's last attachment, which is other or vouches for it.
	if err := s.await(ctx, func() bool { return s.foundBeside == other || s.foundBeside.Number > other.Number }); err != nil {
		return Welcome{}, err
	}
	return *s.welcome, nil
}

// GiveWay is for a stream that is being resumed from state. If it has ended, it stops its transfers, since no state that the
// application goes on with would show a file that it finished later. It returns state with the files that it has finished.
func (s *Stream) GiveWay(state State) State {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		return state
	}
	if s.endLife(ErrClosed); s.loss == nil && s.state.Losses == state.Losses {
		state.mergeFiles(s.state)
	}
	return state
}
