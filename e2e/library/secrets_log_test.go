package library_test

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"

	"lanternpost"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

type account struct{ State lanternpost.StreamState }

// selfEncoding is an account that an app encodes by its own method.
type selfEncoding account

func (a selfEncoding) MarshalJSON() ([]byte, error) { return json.Marshal(account(a)) }

func TestNoLogHasAStreamsSecret(t *testing.T) {
	network := sharedNetwork(t)
	stream := openStream(t, network.NewClient(t), network.InboxAddress)
	state := storedState(stream)
	_, encoded, _ := strings.Cut(resume.State(stream).Text(), ":")
	for _, value := range []any{
		state, state.Sealed, account{state}, &account{state}, selfEncoding{state}, []lanternpost.StreamState{state}, map[string]any{"a": []any{&state}},
		map[lanternpost.StreamState]int{state: 1}, []struct{ lanternpost.StreamState }{{state}},
	} {
		var log bytes.Buffer
		for _, handler := range []slog.Handler{slog.NewJSONHandler(&log, nil), slog.NewTextHandler(&log, nil)} {
			slog.New(handler).With("earlier", value).Info("signed in", "user", value)
		}
		if strings.Contains(log.String(), encoded[:16]) || strings.Count(log.String(), "signed in") != 2 {
			t.Errorf("the log of a %T is %s", value, &log)
		}
	}
}

func TestNoEncoderStoresAUselessState(t *testing.T) {
	network := sharedNetwork(t)
	user := account{storedState(openStream(t, network.NewClient(t), network.InboxAddress))}
	for _, encoder := range []interface{ Encode(any) error }{json.NewEncoder(io.Discard), xml.NewEncoder(io.Discard), toml.NewEncoder(io.Discard), gob.NewEncoder(io.Discard)} {
		if encoder.Encode(user) == nil {
			t.Errorf("a %T took the state", encoder)
		}
	}
	if _, err := json.Marshal(user); !strings.Contains(fmt.Sprint(err), "ConversationConfig.From") {
		t.Errorf("the error does not say what to do: %v", err)
	}
}

func TestAStateThatAnEncoderOnceStoredStillOpens(t *testing.T) {
	network := sharedNetwork(t)
	text := resume.State(openStream(t, network.NewClient(t), network.InboxAddress)).Text()
	var user account
	if err := json.Unmarshal(testkit.Must(json.Marshal(map[string]string{"State": text})), &user); err != nil || user.State != testkit.Must(lanternpost.ParseStreamState(text)) {
		t.Errorf("the state did not come back: %v", err)
	}
}
