package inbox

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOneReaderOfBareCursorsMisleadsNoOther(t *testing.T) {
	s := newDatabasesStory(t, "two readers", true, restorableDisk(), restorableDisk())
	s.hideAndBringBack(false)
	s.all()
	s.trim()
	s.readAll()
}

func TestAServiceSkipsNothingIfTheFolderAndAllServersGoBack(t *testing.T) {
	for _, fromHead := range []bool{false, true} {
		s := newDatabasesStory(t, fmt.Sprint("another starts from the head: ", fromHead), true, fromOwnFiles(2)...)
		if s.hideAndBringBack(true); fromHead {
			head := must(s.Status(s.ctx)).Head
			must(s.Read(s.ctx, head, 0))
			s.stopped()
			must(s.Read(s.ctx, head, 0))
		}
		s.trim()
		s.readAll()
	}
}

func TestABookmarkThatBeginsAfterARenumberingOutlastsTheNext(t *testing.T) {
	s := newDatabasesStory(t, "a late reader", true, restorableDisk(), restorableDisk())
	var place Bookmark
	var texts string
	for range 2 {
		s.hideAndBringBack(false)
		_, remote := s.serveAPI()
		for len(texts) < s.made {
			page, err := remote.Follow(s.ctx, place, 1)
			if lost, ok := errors.AsType[*LostError](err); ok {
				place.Rewind(lost)
			} else if place.Pass(must(page, err)[0].Cursor) {
				texts += string(page[0].Body)
			}
		}
	}
	if texts != "12345678" {
		t.Errorf("the reader got %q", texts)
	}
}

// An inbox of the third release refuses a parameter that it does not know, and does not count received replies.
func TestARemoteReadsAnEarlierInboxRightly(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("restored") {
			w.WriteHeader(http.StatusBadRequest)
		}
		fmt.Fprint(w, map[string]string{"/v1/status": `{"head":7}`, "/v1/messages": `[{"cursor":7}]`, "/v1/streams": `[{"replies":2,"replies_taken":1}]`}[r.URL.Path])
	}))
	defer server.Close()
	remote := NewRemote(server.URL, readingToken)
	defer remote.Close()
	must(remote.Follow(t.Context(), Bookmark{}, 0))
	check(remote.TrimFollowed(t.Context(), Bookmark{After: 7}))
	if stream := must(remote.Streams(t.Context(), StreamID{}, 0))[0]; stream.RepliesReceived != 1 || stream.Replies != 2 {
		t.Errorf("the stream is %+v", stream)
	}
}

// A service has put a file off until later, and so knows it by a cursor of any numbering.
func TestAFilesCursorOutlastsRenumberings(t *testing.T) {
	s := newDatabasesStory(t, "a file", true, restorableDisk(), restorableDisk())
	source := s.source()
	check(errors.Join(source.Attach(s.ctx, file("a.pdf", []byte("content"), "")), source.Close()))
	cursors := []Cursor{s.all()[0].Cursor}
	for range 2 {
		s.hideAndBringBack(false)
		if cursors = append(cursors, s.all()[0].Cursor); cursors[len(cursors)-1] <= cursors[len(cursors)-2] {
			t.Fatalf("the file has had the cursors %v", cursors)
		}
	}
	for _, cursor := range cursors {
		sent := must(s.ReplyAll(s.ctx, []Outgoing{{Stream: source.State().ID(), File: &StoredFile{Name: "b", Cursor: cursor}}}))
		if content := must(io.ReadAll(must(s.OpenAttachment(s.ctx, cursor)))); string(content) != "content" || sent[0].Err != nil {
			t.Errorf("the file holds %q, and forwarding it gave %v", content, sent[0].Err)
		}
	}
	check(s.Delete(s.ctx, cursors[1]))
	s.wantError(s.Delete(s.ctx, cursors[2]), ErrNotFound)
}

// The service stores only a cursor. Each restore takes some databases back into their own past.
func TestOrdinaryRestoresOfSeveralDatabasesRepeatNothing(t *testing.T) {
	for seed := range *restoreSeeds {
		random, databases := rand.New(rand.NewPCG(seed, 37)), []restorableDatabase{restorableDisk(), restorableDisk(), restorableDisk()}
		if seed%2 == 1 {
			databases = fromOwnFiles(3)
		}
		s := newDatabasesStory(t, fmt.Sprint("seed ", seed), true, databases...).keepFolder()
		s.once = true
		backups := make([][]func(), len(databases))
		for range 60 {
			switch step, some := random.IntN(12), 1+random.IntN(1<<len(databases)-1); {
			case step < 4:
				s.write(random.IntN(len(databases)))
			case step < 7:
				s.readPage(1 + random.IntN(3))
			case step < 9:
				for i, database := range databases {
					backups[i] = append(backups[i], database.backUp())
				}
			case step < 11 && len(backups[0]) > 0:
				s.write(0)
				s.readPage(1) // or else the folder could as well be from the backups' time
				var restores []func()
				for i := range databases {
					if some>>i&1 != 0 {
						backups[i] = backups[i][:max(1, len(backups[i])-random.IntN(2))]
						restores = append(restores, backups[i][len(backups[i])-1])
					}
				}
				s.stopped(restores...)
			default:
				s.stopped()
			}
		}
		s.readAll()
		check(s.Close())
	}
}

// Between any restores, another program pages through the log with bare cursors, and the service loses pages.
func TestOtherReadersAndLostPagesMakeNoServiceSkip(t *testing.T) {
	for count := 1; count <= 3; count++ {
		t.Run(fmt.Sprint(count, " databases"), func(t *testing.T) {
			t.Parallel()
			for seed := range *restoreSeeds {
				// With the folder any restore shows, and without it any that loads a dump.
				databases := []restorableDatabase{restorableDisk(), restorableDisk(), restorableDisk()}[:count]
				if seed%2 == 0 {
					databases = fromOwnFiles(count)
				}
				s := newDatabasesStory(t, fmt.Sprint("seed ", seed), seed%3 == 0, databases...)
				if s.disturbed = true; seed%2 == 0 {
					s.keepFolder()
				}
				s.play(seed, 60)
			}
		})
	}
}

// The folder goes back with every database, so nothing recalls what came between.
func TestALoneServiceSkipsNothingWhateverGoesBack(t *testing.T) {
	for seed := range *restoreSeeds {
		s := newDatabasesStory(t, fmt.Sprint("seed ", seed), true, fromOwnFiles(2+int(seed%2))...)
		s.play(seed, 60)
	}
}
