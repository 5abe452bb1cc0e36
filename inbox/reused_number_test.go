package inbox

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternpost/inbox/internal/store"
)

func TestANumberThatTwoRepliesHaveHadNamesNeither(t *testing.T) {
	for count := 1; count <= 2; count++ {
		for _, keyed := range []bool{true, false} {
			databases := []restorableDatabase{restorableDisk(), restorableDisk()}[:count]
			s := newDatabasesStory(t, "numbers", true, databases...).keepFolder()
			s.write(0)
			s.write(count - 1)
			streams := s.all()
			if store.DatabaseOf(streams[0].Stream, count) != 0 {
				streams[0], streams[1] = streams[1], streams[0]
			}
			ann, bob := streams[0].Stream, streams[1].Stream
			post := func(text, key string) uint64 {
				return must(s.ReplyFile(s.ctx, ann, Attachment{text, int64(len(text))}, strings.NewReader(text), key))
			}
			keyOf := func(text string) string { return map[bool]string{true: text}[keyed] }
			use := func(number uint64, key string, want error) {
				t.Helper()
				remote := s.remote()
				sent := must(remote.ReplyAll(s.ctx, []Outgoing{{Stream: bob, File: &StoredFile{Stream: ann, Number: number, Key: key}}, {Stream: bob, Body: []byte("next")}}))
				if err := remote.WithdrawKeyed(s.ctx, ann, number, key); !errors.Is(sent[0].Err, want) || !errors.Is(err, want) || sent[1].Err != nil {
					t.Errorf("%s: forwarding reply %d gave %v, and withdrawing it %v", fmt.Sprint(count, keyed), number, sent, err)
				}
			}
			kept := post("kept", keyOf("kept"))
			backup := databases[0].backUp()
			again, lost := post("again", "again"), post("rules", keyOf("rules"))
			s.stopped(backup)
			post("again", "again")
			post("private", keyOf("private"))
			fresh := post("fresh", keyOf("fresh"))
			s.stopped()
			use(lost, "", ErrNumberReused)
			use(lost, map[bool]string{true: "private", false: PresentReply}[keyed], nil)
			for _, number := range []uint64{kept, again, fresh} {
				use(number, "", nil)
			}
		}
	}
}
