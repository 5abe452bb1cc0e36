package mobile_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

func TestAnyThreadCanSeeThatAStateHasLeapt(t *testing.T) {
	network, scope := lanterntest.New(t), mobile.NewScope(60_000)
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true}))
	defer client.Close()
	stream := testkit.Must(client.OpenStream(network.InboxAddress))
	old := stream.State()
	testkit.Must(stream.Send(scope, []byte("one")))
	testkit.Must(0, stream.Flush(scope))
	if status := stream.Status(); *status != (mobile.StreamStatus{Connection: "connected"}) {
		t.Errorf("the status is %+v", status)
	}
	testkit.Must(0, stream.Close())

	forked := testkit.Must(client.ResumeStream(old.Secret()))
	testkit.Must(forked.Send(scope, []byte("another")))
	if _, err := forked.Receive(scope); forked.Status().Cause != mobile.CauseForked || forked.State().Saved() != 1 {
		t.Errorf("after %v, the status is %+v", err, forked.Status())
	}

	key, _, _ := strings.Cut(old.Address(), "@")
	if moved := testkit.Must(old.WithAddress(key + "@new.test:1")); old.Address() != network.InboxAddress || moved.Address() != key+"@new.test:1" {
		t.Errorf("the address went from %s to %s", old.Address(), moved.Address())
	}
}

func TestAnExceptionSaysWhatIsLost(t *testing.T) {
	err := fmt.Errorf("%w: %w", lanternpost.ErrUnknown, &lanternpost.LossError{FirstMessage: 2, LastMessage: 3, Files: 1, EarlierFiles: true})
	if loss := mobile.LossOf(err); *loss != (mobile.Loss{FirstMessage: 2, LastMessage: 3, Files: 1, EarlierFiles: true}) || mobile.LossOf(errors.New("other")) != nil {
		t.Errorf("the loss is %+v", loss)
	}
}
