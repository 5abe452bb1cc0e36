package library_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

func TestNoWayOfPrintingShowsAStreamsSecret(t *testing.T) {
	network := sharedNetwork(t)
	client := network.NewClient(t)
	stream := openStream(t, client, network.InboxAddress)
	delivery, state := testkit.Must(stream.Send(t.Context(), nil)), storedState(stream)
	testkit.Must(0, stream.Flush(t.Context()))
	stream.Close()
	_, encoded, _ := strings.Cut(resume.State(stream).Text(), ":")
	secret := testkit.Must(base64.RawURLEncoding.DecodeString(encoded))[:8]
	type account struct {
		state    lanternpost.StreamState
		pointer  *lanternpost.StreamState
		stream   *lanternpost.Stream
		delivery *lanternpost.Delivery
	}
	for _, value := range []any{account{state, &state, stream, delivery}, &state, stream, delivery, client} {
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
			shown := fmt.Sprintf(verb, value)
			for _, form := range []string{strings.Trim(fmt.Sprintf("%d", secret), "[]"), fmt.Sprintf("%x", secret), string(secret), strings.Trim(fmt.Sprintf("%#v", secret)[len("[]byte"):], "{}")} {
				if strings.Contains(shown, form) {
					t.Errorf("%s of a %T shows the secret", verb, value)
				}
			}
		}
	}
}
