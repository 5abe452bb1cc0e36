package library_test

import (
	"fmt"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

// Other tests' networks have epochs of an hour.
func TestAConversationGoesOnAcrossEpochs(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.client = hastyNetwork(t).NewClient(t)
	a, want := answer(p), []string{"hello"}
	talk, ctx := a.open(), testkit.Context(t)
	for last := p.client.Status().Epoch + 3; p.client.Status().Epoch < last && !t.Failed(); {
		text := fmt.Sprint("text ", len(want))
		want = append(want, text)
		testkit.Must(talk.Queue(letter(text, text)))
		testkit.Must(0, talk.Flush(ctx))
		a.postText(text)
		a.expectGiven(false, text+" false;")
	}
	if got := p.names(); !slices.Equal(got, want) {
		t.Errorf("the inbox holds %q, want %q", got, want)
	}
}
