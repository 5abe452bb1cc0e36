package library_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// received returns what the example network's service has from a stream.
func received(ctx context.Context, stream *lanternpost.Stream) []inbox.Message {
	var id inbox.StreamID
	if err := id.UnmarshalText([]byte(stream.ID())); err != nil {
		log.Fatal(err)
	}
	messages, err := exampleNetwork().Inbox.ReadStream(ctx, id, inbox.Ref{}, 0)
	if err != nil {
		log.Fatal(err)
	}
	return messages
}

func ExampleClient_OpenStream() {
	ctx, network := context.Background(), exampleNetwork()
	client, err := lanternpost.New(network.Config) // an app would use LoadConfig
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	stream, err := client.OpenStream(network.InboxAddress)
	if err != nil {
		log.Fatal(err)
	}

	delivery, err := stream.Send(ctx, []byte("I have the minutes."))
	if err == nil {
		err = delivery.Wait(ctx)
	}
	switch {
	case err == nil:
		fmt.Println("saved")
	case errors.Is(err, lanternpost.ErrRefused):
		fmt.Println("not saved:", err)
	default:
		fmt.Println("keep it, and send it again later:", err)
	}

	// The service answers.
	if _, err := network.Inbox.Reply(ctx, received(ctx, stream)[0].Stream, []byte("Please send them."), ""); err != nil {
		log.Fatal(err)
	}
	reply, err := stream.Receive(ctx)
	fmt.Println(string(reply.Body), err)
	// Output:
	// saved
	// Please send them. <nil>
}

func ExampleStream_Attach() {
	ctx, network := context.Background(), exampleNetwork()
	client, err := lanternpost.New(network.Config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	stream, err := client.OpenStream(network.InboxAddress)
	if err != nil {
		log.Fatal(err)
	}

	content := strings.NewReader(strings.Repeat("page ", 20_000)) // or an *os.File
	var status string
	number, err := stream.Attach(ctx, lanternpost.Attachment{
		Name: "minutes.txt", Content: content, Size: content.Size(),
		ResumeKey: "outbox item 17",
		Progress:  func(saved int64) { status = fmt.Sprint(saved, " bytes saved") },
	})
	fmt.Println(status, "as file", number)
	fmt.Println(*received(ctx, stream)[0].Attachment, err)
	// Output:
	// 100000 bytes saved as file 1
	// {minutes.txt 100000} <nil>
}

func openStream(t *testing.T, client *lanternpost.Client, address string) *lanternpost.Stream {
	stream, err := client.OpenStream(address)
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestAnAttachmentNeedsContentAndItsSize(t *testing.T) {
	network := sharedNetwork(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	defer stream.Close()
	for _, attachment := range []lanternpost.Attachment{{Size: 3}, {Content: strings.NewReader("abc")}} {
		if _, err := stream.Attach(t.Context(), attachment); !errors.Is(err, lanternpost.ErrRefused) {
			t.Errorf("%+v: got %v", attachment, err)
		}
	}
	if _, err := stream.Attach(t.Context(), lanternpost.Attachment{Name: "empty", Content: strings.NewReader("")}); err != nil {
		t.Error(err)
	}
}

func TestAttachmentOutlivesAMiddle(t *testing.T) {
	network := sharedNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	content := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if _, err := stream.Attach(ctx, lanternpost.Attachment{
		Content: bytes.NewReader(content), Size: int64(len(content)),
		Progress: func(saved int64) {
			if saved == 1<<20 {
				t.Cleanup(network.CutMiddle())
			}
		},
	}); err != nil {
		t.Fatal(err)
	}
	file, err := network.Inbox.OpenAttachment(ctx, received(ctx, stream)[0].Ref)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(file); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("the inbox has %d bytes, %v", len(got), err)
	}
}

func TestStreamToAForbiddenPlaceIsRefused(t *testing.T) {
	network := sharedNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := openStream(t, network.NewClient(t), network.Inbox.Key()+"@elsewhere.invalid:7400")
	delivery, err := stream.Send(ctx, []byte("x"))
	if err == nil {
		err = delivery.Wait(ctx)
	}
	if !errors.Is(err, lanternpost.ErrRefused) || !errors.Is(err, lanternpost.ErrNotAllowed) {
		t.Fatalf("got %v", err)
	}
}

func TestClosingTheClientEndsItsStreams(t *testing.T) {
	network := sharedNetwork(t)
	client := network.NewClient(t)
	stream := openStream(t, client, network.InboxAddress)
	client.Close()
	if _, err := stream.Receive(t.Context()); !errors.Is(err, lanternpost.ErrStreamClosed) {
		t.Errorf("Receive gave %v", err)
	}
	if _, err := client.OpenStream(network.InboxAddress); !errors.Is(err, lanternpost.ErrClosed) {
		t.Errorf("OpenStream gave %v", err)
	}

	var shown strings.Builder
	state := storedState(stream)
	slog.New(slog.NewJSONHandler(&shown, nil)).Info("", "state", state)
	if got := fmt.Sprintf("%#v", state); got != "[secret]" || !strings.Contains(shown.String(), `"state":"[secret]"`) {
		t.Errorf("the state prints as %s and logs as %s", got, &shown)
	}
}

// storedState is what an earlier release's app would have stored of a stream.
func storedState(stream *lanternpost.Stream) lanternpost.StreamState {
	return testkit.Must(lanternpost.ParseStreamState(resume.State(stream).Text()))
}
