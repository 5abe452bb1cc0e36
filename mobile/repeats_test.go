package mobile_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lab/resume"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

// A conversation that carries a stream on asks about a doubtful reply, so no reply repeats.
func TestAPhoneIsNotToldOfARestoreThatTookOnlyAReply(t *testing.T) {
	t.Parallel()
	network, place, listener := lanterntest.New(t), testkit.ServerAddress(), new(lossListener)
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true, Proxy: "direct"}))
	defer client.Close()
	in, backup := serveCopy(t, t.TempDir(), place)
	earlier := network.NewClient(t)
	stream := testkit.Must(earlier.OpenStream(in.Key() + "@" + place))
	testkit.Must(stream.Send(t.Context(), []byte("question")))
	testkit.Must(0, errors.Join(stream.Flush(t.Context()), stream.Close(), in.Close()))

	in, _ = serveCopy(t, backup, place)
	testkit.Must(in.Reply(t.Context(), testkit.Must(in.Streams(t.Context(), inbox.StreamID{}, 0))[0].ID, []byte("answer"), ""))
	stream = testkit.Must(resume.Stream(earlier, resume.State(stream)))
	testkit.Must(stream.Receive(t.Context()))
	testkit.Must(0, errors.Join(stream.Close(), in.Close()))

	in, _ = serveCopy(t, backup, place)
	defer in.Close()
	config := &mobile.ConversationConfig{Path: filepath.Join(t.TempDir(), "conversation.toml")}
	config.SetFrom(resume.State(stream).Text())
	talk := testkit.Must(mobile.NewConversation(client, config, listener))
	defer talk.Close()
	testkit.Must(talk.Queue(mobile.NewLetter(testkit.NewKey(), []byte("more"))))
	if testkit.Must(0, talk.Flush(nil)); listener.words != "" {
		t.Errorf("it was told %+v: %s", listener.loss, listener.words)
	}
}

// serveCopy runs an inbox on a copy of a folder, which it returns.
func serveCopy(t *testing.T, folder, place string) (*inbox.Inbox, string) {
	dir := t.TempDir()
	testkit.Must(0, os.CopyFS(dir, os.DirFS(folder)))
	testkit.Must(0, filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	in, port := testkit.Must(inbox.Open(t.Context(), inbox.Config{Dir: dir})), testkit.Must(net.Listen("tcp", place))
	testkit.Must(0, inboxtest.GoOn(t.Context(), in))
	testkit.StartServing(port, in.Serve)
	return in, dir
}
