//go:build unix

package inbox

import (
	"fmt"
	"testing"
)

// A message is deleted unread, and the service reads on. Too old a backup is restored, and then the right one, twice.
func TestAMessageComesBackUnreadHoweverItWasDeleted(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*databasesStory, Message){
		"by its ref":      func(s *databasesStory, m Message) { check(s.Delete(s.ctx, m.Ref)) },
		"with its stream": func(s *databasesStory, m Message) { check(s.DeleteStream(s.ctx, m.Stream)) },
		"by a consumer":   func(s *databasesStory, m Message) { s.deleteAll(m) },
		"by its age": func(s *databasesStory, _ Message) {
			s.stopped(func() { s.config.Retention = Duration(day) })
			s.pass(0)
			s.pass(2 * day)
			s.stopped(func() { s.config.Retention = 0 })
		},
	} {
		for count := 1; count <= 2; count++ {
			t.Run(fmt.Sprint(name, ", of ", count, " databases"), func(t *testing.T) {
				t.Parallel()
				s := newDatabasesStory(t, restorableDisks(count)...)
				s.write(0, 1)
				s.wantGiven("1")
				tooOld := s.databases[0].backUp()
				hidden := must(s.ReadStream(s.ctx, s.write(0, 1), Ref{}, 0))[0]
				right := s.databases[0].backUp()
				remove(s, hidden)
				s.write(count-1, 1)
				s.wantGiven("3")
				s.stopped(tooOld)
				s.write(0, 1)
				s.wantGiven("4")

				s.stopped(right)
				must(s.Next(s.ctx, "service", Step{})) // a page that is lost
				s.stopped(right)
				s.readAsAnother()
				page := s.act(Step{Ack: s.done, Delete: true})
				if len(page) != 1 || page[0].Ref != hidden.Ref || !page[0].Time.Equal(hidden.Time) {
					t.Errorf("the service was given %v, and not %v", page, hidden)
				}
			})
		}
	}
}
