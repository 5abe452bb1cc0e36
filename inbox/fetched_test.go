package inbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestASourceRecallsTheDownloadsThatARestoreForgot(t *testing.T) {
	checkDownloadsAfterRestore(t, newRestorable(t), []bool{true, false, true})
}

func TestTheFolderRecallsMoreDownloadsThanASourceDoes(t *testing.T) {
	r := newRestorableWith(t, Config{ledger: filepath.Join(t.TempDir(), ledgerFile)})
	checkDownloadsAfterRestore(t, r, slices.Repeat([]bool{true, true, false}, 10))
}

// checkDownloadsAfterRestore has a source download some of its files, and then restores a backup from before that.
func checkDownloadsAfterRestore(t *testing.T, r *restorable, downloads []bool) {
	source := r.source()
	check(r.send(source, "hello"))
	id := source.State().ID()
	for range downloads {
		must(r.ReplyFile(r.ctx, id, Attachment{"a", 1}, strings.NewReader("a"), ""))
	}
	r.backUp()
	var count uint64
	for _, download := range downloads {
		if reply := must(source.Receive(r.ctx)); download {
			count++
			to := must(os.Create(filepath.Join(t.TempDir(), "file")))
			check(errors.Join(source.Download(r.ctx, *reply.File, to, nil), to.Close()))
		}
	}
	check(source.Close())
	r.restore()
	check(r.send(r.resume(stored(source)), "again"))
	r.wantTexts("hello", "again")
	var taken []bool
	for _, reply := range must(r.Replies(r.ctx, id, 0, 0)) {
		taken = append(taken, reply.Taken)
	}
	if !slices.Equal(taken, downloads) || r.summary(id).RepliesReceived != count {
		t.Errorf("the files are taken: %v, in %+v", taken, r.summary(id))
	}
}
