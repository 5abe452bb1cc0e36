package mobile_test

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

func TestAnyThreadCanSeeAStreamsStatus(t *testing.T) {
	network, scope := lanterntest.New(t), mobile.NewScope(60_000)
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: network.NetworkFile, MemoryOnly: true}))
	defer client.Close()
	stream := testkit.Must(client.OpenStream(network.InboxAddress))
	testkit.Must(stream.Send(scope, []byte("one")))
	testkit.Must(0, stream.Flush(scope))
	if status := stream.Status(); *status != (mobile.StreamStatus{Connection: "connected"}) {
		t.Errorf("the status is %+v", status)
	}
	testkit.Must(0, stream.Close())
	if status := stream.Status(); status.Connection != "ended" || status.Cause != mobile.CauseClosed {
		t.Errorf("once it is closed, the status is %+v", status)
	}
}

func TestAnExceptionSaysWhatIsLost(t *testing.T) {
	err := fmt.Errorf("%w: %w", lanternpost.ErrUnknown, &message.Loss{Messages: message.Runs{{2, 3}}})
	if loss := mobile.LossOf(err); loss.Messages != "[[2,3]]" || loss.Files != "[]" || !loss.HasMessage(3) || loss.HasMessage(1) || loss.HasFile(2) || mobile.LossOf(errors.New("other")) != nil {
		t.Errorf("the loss is %+v", loss)
	}
}
