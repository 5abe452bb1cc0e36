package mobile_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

// echo sends each message and file back, until ctx ends.
func echo(ctx context.Context, in *inbox.Inbox) error {
	for done := []inbox.Ref(nil); ; {
		messages, err := in.Next(ctx, "echo", inbox.Step{Ack: done, Limit: 1, Wait: time.Minute})
		if err != nil {
			return err
		} else if done = inbox.Refs(messages); len(messages) == 0 {
			continue
		}
		m := messages[0]
		if m.Attachment == nil {
			_, err = in.Reply(ctx, m.Stream, m.Body, "")
		} else {
			file := testkit.Must(in.OpenAttachment(ctx, m.Ref))
			_, err = in.ReplyFile(ctx, m.Stream, file.Attachment, file, "")
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			return err
		}
	}
}

func TestJavaApp(t *testing.T) {
	built := os.Getenv("LANTERNPOST_TEST_JAVA_APP")
	if built == "" {
		t.Skip("check.sh builds the app and runs this test")
	}
	network, served := lanterntest.New(t), make(chan error)
	ctx, stop := context.WithCancel(testkit.Context(t))
	go func() { served <- echo(ctx, network.Inbox) }()
	app := exec.CommandContext(ctx, "java", "-cp", built, "-Djava.library.path="+built, "App", network.NetworkFile, network.InboxAddress, t.TempDir())
	output, err := app.CombinedOutput()
	stop()
	if service := <-served; err != nil {
		t.Fatalf("%v, and the service ended with %v\n%s", err, service, output)
	}
}

func TestATimeoutIsNotMistakenForTheLastAttemptsFailure(t *testing.T) {
	err := fmt.Errorf("%w: %w; the last attempt failed: %w", lanternpost.ErrUnknown, context.DeadlineExceeded, lanternpost.ErrWrongInbox)
	if cause := mobile.Cause(err); cause != mobile.CauseTimeout || mobile.Refused(err) {
		t.Errorf("the cause is %s, and refused is %v", cause, mobile.Refused(err))
	}
}

func TestAListGoesOnFromTheFileThatFailed(t *testing.T) {
	network, dir, list := lanterntest.New(t), t.TempDir(), mobile.NewFileList()
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true}))
	defer client.Close()
	stream := testkit.Must(client.OpenStream(network.InboxAddress))
	for _, name := range []string{"a", "b", "c"} {
		list.Add(name, filepath.Join(dir, name), name, nil)
	}
	for want, names := range [][]string{1: {"a", "c"}, 3: {"b"}} {
		for _, name := range names {
			testkit.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
		}
		if err := stream.AttachAll(nil, list); names != nil && (list.Saved() != want || mobile.Refused(err) != (want < 3)) {
			t.Fatalf("%d are saved: %v", list.Saved(), err)
		}
	}
	if list.Number(0) != 1 || list.Number(2) != 3 || list.Number(3) != 0 {
		t.Errorf("the files have the numbers %d and %d", list.Number(0), list.Number(2))
	}
	var held string
	for _, m := range testkit.Must(network.Inbox.Next(t.Context(), "test", inbox.Step{})) {
		held += m.Attachment.Name
	}
	if held != "abc" {
		t.Errorf("the inbox holds %q", held)
	}
}
