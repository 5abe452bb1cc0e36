package mobile_test

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

type lossListener struct {
	loss  mobile.Loss
	words string
}

func (l *lossListener) OnLoss(loss *mobile.Loss, words string) error {
	l.loss, l.words = *loss, words
	return nil
}
func (*lossListener) OnSaved(string, int64, int64) error      { return nil }
func (*lossListener) OnProgress(string, string, int64, int64) {}
func (*lossListener) OnHoldup(string, string)                 {}

func TestAPhoneIsToldWhichFileIsLost(t *testing.T) {
	t.Parallel()
	place, listener := testkit.ServerAddress(), new(lossListener)
	client := testkit.Must(mobile.Start(&mobile.Config{NetworkFile: lanterntest.New(t).NetworkFile, MemoryOnly: true, Proxy: "direct"}))
	defer client.Close()
	config := &mobile.ConversationConfig{Path: filepath.Join(t.TempDir(), "conversation.toml")}
	// sendTo sends a file to a copy of a store, which it returns.
	sendTo := func(store string) string {
		in, dir := serveCopy(t, store, place)
		defer in.Close()
		config.Inbox = in.Key() + "@" + place
		talk, letter := testkit.Must(mobile.NewConversation(client, config, listener)), mobile.NewLetter(testkit.NewKey(), nil)
		defer talk.Close()
		letter.AddContent("page", tenBytes(10))
		testkit.Must(talk.Queue(letter))
		testkit.Must(0, talk.Flush(nil))
		return dir
	}
	one := sendTo(t.TempDir())
	two := sendTo(one)
	sendTo(two)
	sendTo(two) // file 3 is lost, and file 4 is sent
	sendTo(one)
	if loss := listener.loss; loss.Files != "[[2,2],[4,4]]" || loss.Messages != "[]" || !strings.Contains(listener.words, "files 2, 4") {
		t.Errorf("it was told %+v: %s", loss, listener.words)
	}
}
