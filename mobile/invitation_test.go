package mobile_test

import (
	"net/http/httptest"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

type quietApp struct {
	mobile.ConversationListener
	replies []*mobile.Reply
}

func (*quietApp) OnSaved(string, int64, int64) error { return nil }
func (*quietApp) OnHoldup(string, string)            {}

func (*quietApp) HasReply(string) (bool, error) { return false, nil }

func (a *quietApp) OnReply(reply *mobile.Reply, _ string) error {
	a.replies = append(a.replies, reply)
	return nil
}

func invitationTo(lab *lanterntest.Network, key *seal.Key) *mobile.Invitation {
	made := invitation.Invitation{Inbox: lab.InboxAddress, Reporters: seal.Cards{key.Card()}}
	for _, authority := range testkit.Must(lanternpost.LoadConfig(lab.NetworkFile)).Authorities {
		made.Authorities = append(made.Authorities, network.Authority(authority))
	}
	text, _, err := made.Encode()
	return testkit.Must(mobile.NewInvitation(testkit.Must(text, err)))
}

func TestAnAppSealsWithAnInvitationAlone(t *testing.T) {
	lab, key, ctx, app := lanterntest.New(t), testkit.Must(seal.NewKey("alice")), testkit.Context(t), new(quietApp)
	invited := invitationTo(lab, key)
	client := testkit.Must(mobile.Start(&mobile.Config{Invitation: invited, MemoryOnly: true}))
	defer client.Close()
	talk, letter := testkit.Must(mobile.NewConversation(client, &mobile.ConversationConfig{Path: t.TempDir() + "/talk", Invitation: invited}, app)), mobile.NewLetter(testkit.NewKey(), []byte("hello"))
	letter.SealFor(invited.Reporters())
	testkit.Must(talk.Queue(letter))
	testkit.Must(0, talk.Flush(nil))

	api := httptest.NewServer(lab.Inbox.Handler(""))
	defer api.Close()
	remote := inbox.NewRemote(api.URL, testkit.Must(lab.Inbox.AddToken(ctx, "alice", false)))
	id := testkit.Must(reporter.Streams(ctx, remote))[0].ID
	testkit.Must(0, reporter.NewThread(remote, key, id).Reply(ctx, "", []byte("thanks")))
	testkit.Must(lab.Inbox.Reply(ctx, id, []byte("meet me"), ""))
	testkit.Must(0, talk.Receive(nil, nil, app))
	if signed, forged := app.replies[0], app.replies[1]; signed.Reporter != "alice" || string(signed.Body) != "thanks" || forged.Rejected == "" || forged.Body != nil {
		t.Errorf("the app got %+v and %+v", signed, forged)
	}
}
