package library_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestWhatAnEarlierRunHadSavedIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	network, ctx := sharedNetwork(t), testkit.Context(t)
	client := network.NewClient(t)
	file := lanternpost.Attachment{Name: "a", Content: strings.NewReader("scan"), Size: 4, ResumeKey: "key"}
	first := openStream(t, client, network.InboxAddress)
	stored := first.State() // the app crashes before it stores a later one
	testkit.Must(first.Send(ctx, []byte("tip")))
	testkit.Must(0, errors.Join(first.Flush(ctx), first.Attach(ctx, file), first.Close()))
	ended, end := context.WithCancel(ctx)
	end()

	// The inbox has shown what it holds, but the first run may have left a later message on its way.
	again := testkit.Must(client.ResumeStream(stored))
	testkit.Must(again.Send(ctx, []byte("tip")))
	testkit.Must(0, errors.Join(again.Flush(ctx), again.Close()))
	if _, err := again.Send(ctx, []byte("new")); !errors.Is(err, lanternpost.ErrUnknown) || errors.Is(err, lanternpost.ErrRefused) {
		t.Errorf("a new message on a closed stream gave: %v", err)
	}

	testkit.Must(0, network.Inbox.Ban(ctx, streamID(first), true))
	again = testkit.Must(client.ResumeStream(stored))
	defer again.Close()
	_, late := again.Send(ended, []byte("tip"))
	delivery, banned := again.Send(ctx, []byte("tip"))
	if banned == nil {
		banned = delivery.Wait(ctx)
	}
	for name, err := range map[string]error{
		"a cancelled send": late, "a banned send": banned,
		"a cancelled upload": again.Attach(ended, file), "a banned upload": again.Attach(ctx, file),
		"a file that is gone": again.AttachFile(ctx, "gone", file),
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
	if err := stream.AttachFile(ctx, "gone", file); !errors.Is(err, lanternpost.ErrRefused) {
		t.Errorf("a first try gave: %v", err)
	}
	testkit.Must(0, stream.Attach(ctx, file))
	if err := stream.AttachFile(ctx, "gone", file); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a repeat gave: %v", err)
	}
}
