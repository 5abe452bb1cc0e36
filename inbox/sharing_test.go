package inbox

import (
	"bytes"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestAFileForFiftyStreamsIsStoredOnce(t *testing.T) {
	const token = "0123456789abcdef"
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	server := httptest.NewServer(r.Handler(token))
	defer server.Close()
	remote, content := NewRemote(server.URL, token), noise(3_000_000)
	defer remote.Close()
	check(r.source().Attach(r.ctx, file("photo.jpg", content, "")))
	ref := r.all()[0].Ref
	var group []*message.Stream
	var letters []Outgoing
	for range 50 {
		member := r.source()
		must(member.Welcome(r.ctx))
		shared := &StoredFile{Name: "shared.jpg", Ref: ref}
		if len(group) > 25 {
			shared = &StoredFile{Name: "shared.jpg", Stream: group[0].State().ID(), Number: 1, Key: "photo"}
		}
		group, letters = append(group, member), append(letters, Outgoing{Stream: member.State().ID(), File: shared, Key: "photo"})
	}
	for _, half := range [][]Outgoing{letters[:25], letters[25:]} {
		for _, sent := range must(remote.ReplyAll(r.ctx, half)) {
			check(sent.Err)
		}
	}
	check(r.Delete(r.ctx, ref))
	check(r.WithdrawKeyed(r.ctx, group[0].State().ID(), 1, "photo"))
	if held := must(r.Status(r.ctx)).Bytes; held > 3_100_000 {
		t.Errorf("the inbox holds %d bytes", held)
	}
	for _, member := range []*message.Stream{group[1], group[49]} {
		offered, to := *must(member.Receive(r.ctx)).File, destination(t)
		if check(member.Download(r.ctx, offered, to, nil)); offered.Name != "shared.jpg" || !bytes.Equal(must(os.ReadFile(to.Name())), content) {
			t.Errorf("%s did not arrive whole", offered.Name)
		}
	}
	_, err := remote.ReplyAll(r.ctx, []Outgoing{{Stream: letters[0].Stream, Key: "which", File: &StoredFile{Name: "which?"}}})
	r.wantError(err, errBadRequest)
}

func TestWhatOthersSendASourceDoesNotStopItFromSending(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Quota: 100_000})
	source, photo := r.source(), noise(90_000)
	must(source.Welcome(r.ctx))
	must(r.ReplyFile(r.ctx, source.State().ID(), Attachment{"theirs.jpg", 90_000}, bytes.NewReader(photo), ""))
	check(source.Attach(r.ctx, file("mine.jpg", photo, "")))
}
