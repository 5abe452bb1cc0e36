package lanternpost_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"

	"lanternpost"
	"lanternpost/internal/lab/testkit"
)

type account struct{ State lanternpost.StreamState }

func TestAJSONLogHasNoStreamsSecret(t *testing.T) {
	network := sharedNetwork(t)
	state := openStream(t, network.NewClient(t), network.InboxAddress).State()
	for _, value := range []any{
		account{state}, &account{state}, []lanternpost.StreamState{state}, map[string]any{"a": []any{&state}},
		map[lanternpost.StreamState]int{state: 1}, struct {
			Users []struct{ lanternpost.StreamState }
		}{[]struct{ lanternpost.StreamState }{{state}}},
	} {
		var log bytes.Buffer
		slog.New(slog.NewJSONHandler(&log, nil)).With("earlier", value).Info("signed in", "user", value)
		if bytes.Contains(log.Bytes(), testkit.Must(state.MarshalText())) || bytes.Count(log.Bytes(), []byte("[secret]")) != 2 {
			t.Errorf("the log of a %T is %s", value, &log)
		}
	}
}

// storingWriter stores an account whenever it is written to.
type storingWriter struct {
	account
	stored []byte
}

func (w *storingWriter) Write(line []byte) (_ int, err error) {
	w.stored, err = json.Marshal(w.account)
	return len(line), err
}

func TestAStateThatIsStoredAsJSONKeepsItsSecret(t *testing.T) {
	network := sharedNetwork(t)
	user := account{openStream(t, network.NewClient(t), network.InboxAddress).State()}
	whileLogging := &storingWriter{account: user}
	slog.New(slog.NewJSONHandler(whileLogging, nil)).Info("signed in")
	for _, stored := range [][]byte{testkit.Must(json.Marshal(user)), whileLogging.stored} {
		var again account
		if err := json.Unmarshal(stored, &again); err != nil || again != user {
			t.Errorf("the state did not come back: %v", err)
		}
	}
}
