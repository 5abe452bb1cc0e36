package inbox

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// A file is posted and lost in a restore, and another gets its number. The first is then forwarded and withdrawn.
func TestNothingThatNamedALostReplyNamesAnother(t *testing.T) {
	for _, key := range []string{"rules", ""} {
		r := newRestorable(t)
		ann, bob := r.source(), r.source()
		check(errors.Join(r.send(ann, "ann"), r.send(bob, "bob"), ann.Close(), bob.Close()))
		id := ann.State().ID()
		post := func(text, key string) Ref {
			return must(r.PostFile(r.ctx, Outgoing{Stream: id, Key: key}, Attachment{text, int64(len(text))}, strings.NewReader(text)))
		}
		r.backUp()
		lost := post("rules", key)
		r.restore()
		private, second, remote := post("private", "a & b"), post("second", ""), r.remote()
		use := func(file StoredFile, want error) {
			t.Helper()
			file.Stream = id
			_, forward := remote.Post(r.ctx, Outgoing{Stream: bob.State().ID(), Key: fmt.Sprint(file), File: &file})
			var withdrawal error
			if file.Number != 0 {
				withdrawal = remote.WithdrawKeyed(r.ctx, id, file.Number, file.Key)
			} else {
				withdrawal = remote.Withdraw(r.ctx, id, file.Ref)
			}
			if !errors.Is(forward, want) || !errors.Is(withdrawal, want) {
				t.Fatalf("forwarding %+v gave %v, and withdrawing it %v", file, forward, withdrawal)
			}
		}
		use(StoredFile{Ref: lost}, ErrNotFound)
		use(StoredFile{Number: lost.Number, Key: "rules"}, ErrNotFound)
		use(StoredFile{Number: lost.Number}, errBadRequest)
		use(StoredFile{Number: private.Number, Key: "a & b"}, nil)
		use(StoredFile{Ref: second.Short()}, nil)
	}
}
