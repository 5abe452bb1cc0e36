package mobile_test

import (
	"strings"
	"testing"

	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

func TestAnAppIsWarnedOfARepeatThatMayHaveNoReader(t *testing.T) {
	lab, path := lanterntest.New(t), t.TempDir()+"/talk"
	send := func(reporter string) (warning, news string) {
		invited := invitationTo(lab, testkit.Must(seal.NewKey(reporter)))
		client := testkit.Must(mobile.Start(&mobile.Config{Invitation: invited, MemoryOnly: true}))
		defer client.Close()
		talk := testkit.Must(mobile.NewConversation(client, &mobile.ConversationConfig{Path: path, Invitation: invited, NewReporters: true}, new(quietApp)))
		defer talk.Close()
		id := testkit.Must(talk.Queue(mobile.NewLetter("key", []byte("tip"))))
		testkit.Must(0, talk.Flush(nil))
		return talk.Warning(id), testkit.Must(talk.ReporterNews())
	}
	if warning, news := send("alice"); warning+news != "" {
		t.Errorf("a first letter has the warning %q, and the news %q", warning, news)
	}
	if warning, news := send("bob"); warning == "" || !strings.Contains(news, warning) {
		t.Errorf("its repeat for another reporter has the warning %q, and the news %q", warning, news)
	}
}
