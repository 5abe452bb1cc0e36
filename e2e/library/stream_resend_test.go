package library_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

func TestWhatAnEarlierRunHadSavedIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	file := lanternpost.Attachment{Name: "a", Content: strings.NewReader("scan"), Size: 4, ResumeKey: "key"}
	first := openStream(t, client, network.InboxAddress)
	stored := resume.State(first) // the app crashes before it stores a later one
	testkit.Must(first.Send(ctx, []byte("tip")))
	testkit.Must(0, errors.Join(first.Flush(ctx), errOf(first.Attach(ctx, file)), first.Close()))
	ended, end := context.WithCancel(ctx)
	end()

	testkit.Must(0, network.Inbox.Ban(ctx, streamID(first), true))
	again := testkit.Must(resume.Stream(client, stored))
	defer again.Close()
	_, late := again.Send(ended, []byte("tip"))
	delivery, banned := again.Send(ctx, []byte("tip"))
	if banned == nil {
		banned = delivery.Wait(ctx)
	}
	for name, err := range map[string]error{
		"a cancelled send": late, "a banned send": banned,
		"a cancelled upload": errOf(again.Attach(ended, file)), "a banned upload": errOf(again.Attach(ctx, file)),
		"a file that is gone": errOf(again.AttachFile(ctx, "gone", file)),
	} {
		if errors.Is(err, lanternpost.ErrRefused) || !errors.Is(err, lanternpost.ErrUnknown) {
			t.Errorf("%s gave: %v", name, err)
		}
	}
}

func TestAFileThatThisStreamHasSavedIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	file := lanternpost.Attachment{Name: "a", Content: strings.NewReader("scan"), Size: 4, ResumeKey: "key"}
	if _, err := stream.AttachFile(ctx, "gone", file); !errors.Is(err, lanternpost.ErrRefused) {
		t.Errorf("a first try gave: %v", err)
	}
	testkit.Must(stream.Attach(ctx, file))
	if _, err := stream.AttachFile(ctx, "gone", file); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a repeat gave: %v", err)
	}
}

func errOf[T any](_ T, err error) error { return err }
