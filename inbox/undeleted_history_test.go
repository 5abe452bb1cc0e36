package inbox

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternpost/inbox/internal/store"
)

var mistakeSeeds = flag.Uint64("mistakes", 12, "how many histories of mistaken deletions and restores to play")

// busy is so many messages that a Bookmark takes every cursor just before them for read.
const busy = 300

// mistakesStory is a service whose unread messages are deleted, and whose databases go back and forward.
type mistakesStory struct {
	*databasesStory
	excused map[string]bool // the service may skip these
	random  *rand.Rand
	saved   []Message // each in a stream of its own
	backups [][]func()
	lost    map[string]bool // these were in a page that the service did not act on
}

func newMistakesStory(t *testing.T, count int, bare bool, seed uint64) *mistakesStory {
	databases := []restorableDatabase{restorableDisk(), restorableDisk()}[:count]
	return &mistakesStory{
		databasesStory: newDatabasesStory(t, "mistakes", bare, databases...).keepFolder(),
		random:         rand.New(rand.NewPCG(seed, 53)), lost: map[string]bool{}, excused: map[string]bool{},
	}
}

// holding reads no page, of the log or of a stream.
func (s *mistakesStory) holding() (messages []Message) {
	streams := must(s.Streams(s.ctx, StreamID{}, 0))
	for _, m := range s.saved {
		if slices.ContainsFunc(streams, func(stream Stream) bool { return stream.ID == m.Stream && stream.Messages > 0 }) {
			messages = append(messages, m)
		}
	}
	return messages
}

// save starts a stream with some messages, and returns the first.
func (s *mistakesStory) save(count int) Message {
	state, database := s.newState(), s.random.IntN(len(s.databases))
	for store.DatabaseOf(state.ID(), len(s.databases)) != database {
		state = s.newState()
	}
	s.made++
	source := s.resume(state)
	check(errors.Join(s.send(source, slices.Repeat([]string{fmt.Sprint(s.made)}, count)...), source.Close()))
	return must(s.ReadStream(s.ctx, state.ID(), 0, 1))[0]
}

// readOn allows repeats, since the service goes by IDs too.
func (s *mistakesStory) readOn() {
	for {
		page, err := s.Read(s.ctx, s.place.After, 0)
		if lost, ok := errors.AsType[*LostError](err); ok {
			s.place.Rewind(lost)
			continue
		} else if len(must(page, err)) == 0 {
			break
		} else if s.place.After == 0 {
			s.place.Restored = must(s.Status(s.ctx)).Restored
		}
		for _, m := range page {
			if s.place.Pass(m.Cursor) || s.bare {
				s.given[string(m.Body)] = true
			}
		}
	}
	for _, m := range s.unread() {
		if !s.excused[string(m.Body)] {
			s.t.Fatalf("the service has skipped message %s", m.Body)
		}
	}
}

func (s *mistakesStory) unread() []Message {
	return slices.DeleteFunc(s.holding(), func(m Message) bool { return s.given[string(m.Body)] })
}

// excuse comes before a deletion or a restore. From then on a lost page looks like one that was acted on.
func (s *mistakesStory) excuse(messages ...Message) {
	for _, m := range messages {
		if s.lost[string(m.Body)] {
			s.excused[string(m.Body)] = true
		}
	}
}

// cleanUp deletes every stream through the service's cursor.
func (s *mistakesStory) cleanUp() {
	unread := s.unread()
	for _, m := range s.holding() {
		if lost, ok := errors.AsType[*LostError](s.DeleteStream(s.ctx, m.Stream, s.place.After)); ok {
			s.place.Rewind(lost)
		}
	}
	left := s.unread()
	for _, m := range unread {
		if !s.excused[string(m.Body)] && !slices.ContainsFunc(left, func(l Message) bool { return l.ID == m.ID }) {
			s.t.Fatalf("the service has deleted message %s unread", m.Body)
		}
	}
}

// dieWithAPage loses a page, and repeats the service's last deletions.
func (s *mistakesStory) dieWithAPage() {
	page, _ := s.Read(s.ctx, s.place.After, 0)
	for _, m := range page {
		s.lost[string(m.Body)] = true
	}
	s.cleanUp()
}

func (s *mistakesStory) backUp() {
	var restores []func()
	for _, database := range s.databases {
		restores = append(restores, database.backUp())
	}
	s.backups = append(s.backups, restores)
}

// hide has the service pass a message that is deleted. The first backup is too old for it, and the second has it.
func (s *mistakesStory) hide() {
	s.save(1)
	s.backUp()
	s.readOn()
	s.saved = append(s.saved, s.save(1))
	s.save(busy)
	s.backUp()
	check(s.Delete(s.ctx, s.saved[0].Cursor))
	s.readOn()
}

func (s *mistakesStory) restore(backup int) {
	s.excuse(s.saved...)
	s.stopped(s.backups[backup]...)
}

func (s *mistakesStory) step() {
	switch step := s.random.IntN(20); {
	case step < 5:
		s.saved = append(s.saved, s.save(1))
	case step < 9: // a backup, and then perhaps the mistake
		s.backUp()
		if unread := s.unread(); len(unread) > 0 && step < 8 {
			m := unread[s.random.IntN(len(unread))]
			s.excuse(m)
			check(s.DeleteStream(s.ctx, m.Stream, Newest))
		}
	case step < 12:
		s.save(busy)
		s.readOn()
	case step < 13:
		s.readOn()
	case step < 15:
		s.dieWithAPage()
	case step < 16:
		s.cleanUp()
	default:
		right := len(s.backups) - 1 - s.random.IntN(min(3, len(s.backups)))
		if step < 18 { // too old a backup comes first
			if s.restore(s.random.IntN(right + 1)); step == 16 {
				s.cleanUp()
			}
			s.readOn()
		}
		s.restore(right)
	}
}

func TestABookmarkGetsAnUndeletedMessageThoughTooOldABackupCameFirst(t *testing.T) {
	for count := 1; count <= 2; count++ {
		for _, byDeleting := range []bool{false, true} {
			s := newMistakesStory(t, count, false, 1)
			s.hide()
			if s.restore(0); byDeleting {
				lost, _ := errors.AsType[*LostError](s.DeleteStream(s.ctx, must(s.Streams(s.ctx, StreamID{}, 1))[0].ID, s.place.After))
				s.place.Rewind(lost)
			}
			s.readOn()
			s.restore(1)
			s.readOn()
		}
	}
}

func TestARepeatedDeletionSparesAnOfferWhosePageWasLost(t *testing.T) {
	for count := 1; count <= 2; count++ {
		s := newMistakesStory(t, count, true, 1)
		s.hide()
		s.restore(1)
		must(s.ReadStream(s.ctx, s.saved[0].Stream, 0, 0)) // the operator checks that it is back
		s.dieWithAPage()
		s.stopped()
		s.dieWithAPage()
		if s.readOn(); !s.given[string(s.saved[0].Body)] {
			t.Error("the service has not had the message")
		}
	}
}

// The service gets each message that was in no page, and deletes none that it has not acted on.
func TestMistakenDeletionsAndRestoresMakeNoServiceSkip(t *testing.T) {
	for count := 1; count <= 2; count++ {
		for _, bare := range []bool{true, false} {
			for seed := range *mistakeSeeds {
				t.Run(fmt.Sprint(count, " databases, bare cursor ", bare, ", seed ", seed), func(t *testing.T) {
					t.Parallel()
					s := newMistakesStory(t, count, bare, seed)
					s.hide()
					for s.made < 15 {
						s.step()
					}
					s.readOn()
				})
			}
		}
	}
}
