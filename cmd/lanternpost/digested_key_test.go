package main

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAnInvitationOfAKeyThatAnEarlierReleasePassed(t *testing.T) {
	t.Parallel()
	for _, whom := range []string{"alice.card", "--unsealed"} {
		invitedBetweenTwoKeysFor(t, whom).passAsAnEarlierRelease().run("Saved", "send", "-i", "invitation.txt", "three")
	}
}

func TestAnInvitationFromBeforeTheConversationsFirstKey(t *testing.T) {
	t.Parallel()
	n := invitedBetweenTwoKeysFor(t, "--unsealed")
	n.run("Saved", "send", "--conversation", "later.toml", "-i", "invitation.txt", "two")
	n.run("Asking the inbox(?s).*Saved", "send", "--conversation", "later.toml", "-i", "first.txt", "three")
}

func TestAnInvitationOfAnotherInboxAtTheSamePlaceIsRefused(t *testing.T) {
	t.Parallel()
	n := invitedBetweenTwoKeysFor(t, "--unsealed")
	_, place, _ := strings.Cut(testkit.Must(lanternpost.LoadInvitation(filepath.Join(n.dir, "first.txt"))).Inbox(), "@")
	other := newsroom{t, t.TempDir(), n.network}
	other.run("", "inbox", "init", "--address", place)
	other.run("", "inbox", "invite", "--unsealed")
	n.run("error.*another inbox", "send", "-i", filepath.Join(other.dir, "invitation.txt"), "two")
}

func (n newsroom) passAsAnEarlierRelease() newsroom {
	n.run("Saved", "send", "-i", "first.txt", "two")
	n.digestFormerKey()
	return n
}

// digestFormerKey stores the inbox's former key as earlier releases did.
func (n newsroom) digestFormerKey() {
	path := filepath.Join(n.dir, "conversation.toml")
	text := string(testkit.Must(os.ReadFile(path)))
	field := func(name string) string {
		return regexp.MustCompile(`(?m)^` + name + ` = \[?['"]([^'"]+)`).FindStringSubmatch(text)[1]
	}
	state, key := testkit.Must(message.ParseState(field("stream"))), field("former_keys")
	digest := sha256.Sum256(append(state.Secret[:], key...))
	text = regexp.MustCompile(`(?m)^former_keys = .*`).ReplaceAllString(text, `former_keys = ["`+hex.EncodeToString(digest[:12])+`"]`)
	n.check(os.WriteFile(path, []byte(text), 0o600))
}
