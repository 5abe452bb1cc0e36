package inbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
)

// keepFolder gives the inbox a folder that outlasts its restores.
func (s *databasesStory) keepFolder() *databasesStory {
	s.config.ledger = filepath.Join(s.t.TempDir(), ledgerFile)
	s.stopped()
	return s
}

// fromOwnFiles returns databases that cannot tell that they have been restored.
func fromOwnFiles(count int) (databases []restorableDatabase) {
	for range count {
		database := restorableDisk()
		named := database.open
		database.open = func() (kv.DB, error) { return must(named()).(namedCopy).DB, nil }
		databases = append(databases, database)
	}
	return databases
}

// The service stores only a cursor. Each restore takes a backup of the present store's own past.
func TestOrdinaryRestoresRepeatNothing(t *testing.T) {
	for name, database := range map[string]func(*testing.T) restorableDatabase{
		"on a disk": func(*testing.T) restorableDatabase { return restorableDisk() }, "on PostgreSQL": restorableServer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, database := rand.New(rand.NewPCG(1, 31)), database(t)
			s := newDatabasesStory(t, name, true, database).keepFolder()
			var backups []func()
			for range 80 {
				switch step := random.IntN(10); {
				case step < 4:
					s.write(0)
				case step < 7:
					page, err := s.Read(s.ctx, s.place.After, 2)
					if lost, ok := errors.AsType[*LostError](err); ok {
						page, err = s.Read(s.ctx, lost.Resume, 2)
					}
					for _, m := range must(page, err) {
						if s.given[string(m.Body)] {
							t.Fatalf("message %s came again", m.Body)
						}
						s.given[string(m.Body)], s.place.After = true, m.Cursor
					}
				case step < 8:
					backups = append(backups, database.backUp())
				case step < 9 && len(backups) > 0:
					backups = backups[:max(1, len(backups)-random.IntN(2))]
					s.stopped(backups[len(backups)-1])
				default:
					s.stopped()
				}
			}
			s.readAll()
		})
	}
}

func TestAReaderOfOneStreamResumesToo(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "one stream", true, database).keepFolder()
	source := s.source()
	check(s.send(source, "old"))
	backup := database.backUp()
	s.stopped()
	check(s.send(source, "lost"))
	page := must(s.ReadStream(s.ctx, source.State().ID(), 0, 0))
	check(source.Close())
	s.stopped(backup)
	_, err := s.ReadStream(s.ctx, page[0].Stream, page[1].Cursor, 0)
	if lost, ok := errors.AsType[*LostError](err); !ok || lost.Resume != page[0].Cursor {
		t.Errorf("a lost cursor gave %v, and the backup ends at %d", err, page[0].Cursor)
	}
}

func TestTheFoldersRecordMakesNoServiceSkip(t *testing.T) {
	for count := 1; count <= 3; count++ {
		t.Run(fmt.Sprint(count, " databases"), func(t *testing.T) {
			t.Parallel()
			for seed := range *restoreSeeds {
				s := newDatabasesStory(t, fmt.Sprint("seed ", seed), seed%3 == 0, fromOwnFiles(count)...).keepFolder()
				s.play(seed, 60)
			}
		})
	}
}

func TestADamagedRecordOfCursorsIsReplaced(t *testing.T) {
	s := newDatabasesStory(t, "damaged", true, restorableDisk()).keepFolder()
	s.stopped(func() { check(os.WriteFile(s.config.ledger, []byte(`{"terms":{"1":`), 0o600)) })
	s.write(0)
	s.readAll()
	end, backup := s.place.After, s.databases[0].backUp()
	s.stopped()
	s.write(0)
	s.readAll()
	s.stopped(backup)
	if s.readPage(0); s.place.After != end {
		t.Errorf("the service resumes from %d, and the backup ends at %d", s.place.After, end)
	}
}

func TestTheFolderNoticesThatEveryServerHasGoneBack(t *testing.T) {
	s := newDatabasesStory(t, "from their own files", true, fromOwnFiles(2)...).keepFolder()
	s.hideAndBringBack(true)
	s.trim()
	s.readAll()
}

// The service is told to read from 0, and dies each time before it has stored anything.
func TestAPageThatIsLostClearsNoDoubt(t *testing.T) {
	s := newDatabasesStory(t, "a lost page", true, restorableDisk(), restorableDisk())
	s.hideAndBringBack(false)
	for range 3 {
		if _, err := s.Read(s.ctx, s.place.After, 0); !errors.As(err, new(*LostError)) {
			t.Fatalf("the cursor from before the restore gave %v", err)
		}
		must(s.Read(s.ctx, 0, 0))
		s.trim()
	}
	s.readAll()
	must(s.Read(s.ctx, s.place.After, 0))
}

func TestNoOtherReaderMisleadsAServiceThatFollows(t *testing.T) {
	s := newDatabasesStory(t, "another reader", false, restorableDisk(), restorableDisk())
	s.hideAndBringBack(false)
	s.all()
	_, remote := s.serveAPI()
	if err := remote.TrimFollowed(s.ctx, s.place); !errors.As(err, new(*LostError)) {
		t.Fatalf("a trim from before the restore gave %v", err)
	}
	s.readAll()
	if check(remote.TrimFollowed(s.ctx, s.place)); len(s.held()) > 0 {
		t.Errorf("the trim left %v", s.held())
	}
}

func TestAnEarlierInboxsMessagesGetTheirIDs(t *testing.T) {
	const stream = "f964430e4d5a0f55a1c07e3b9d2f6481"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `[{"cursor":7,"stream":%q},{"cursor":8,"stream":%[1]q}]`, stream)
	}))
	defer server.Close()
	remote := NewRemote(server.URL, readingToken)
	defer remote.Close()
	page := must(remote.Wait(t.Context(), 0, 0))
	if page[0].ID == page[1].ID || page[0].ID != store.IDByCursor(page[0].Stream, 7) {
		t.Errorf("the IDs are %v and %v", page[0].ID, page[1].ID)
	}
}

func TestALongRunIsRecordedToItsEnd(t *testing.T) {
	database := restorableDisk()
	s := newDatabasesStory(t, "a long run", true, database).keepFolder()
	s.write(0)
	end, backup := s.all()[0].Cursor, database.backUp()
	source := s.source()
	check(errors.Join(s.send(source, slices.Repeat([]string{"lost"}, 5000)...), source.Close()))
	last := s.all()[5000].Cursor
	s.stopped(backup)
	_, err := s.Read(s.ctx, last, 0)
	if lost, ok := errors.AsType[*LostError](err); !ok || lost.Resume != end {
		t.Errorf("a lost cursor gave %v, and the backup ends at %d", err, end)
	}
}
