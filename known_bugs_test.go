//go:build knownbugs

package lanternpost_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// selfEncoding is an account that an app encodes by its own method.
type selfEncoding account

func (a selfEncoding) MarshalJSON() ([]byte, error) { return json.Marshal(account(a)) }

func TestKnownBugSecretPrinted(t *testing.T) {
	network := sharedNetwork(t)
	state := openStream(t, network.NewClient(t), network.InboxAddress).State()
	var log bytes.Buffer
	slog.New(slog.NewJSONHandler(&log, nil)).Info("signed in", "user", selfEncoding{state})
	if bytes.Contains(log.Bytes(), testkit.Must(state.MarshalText())) {
		t.Error("the log has the stream's secret")
	}
}
