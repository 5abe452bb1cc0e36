package main

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestASealedInvitationOfAKeyThatAnEarlierReleasePassed(t *testing.T) {
	t.Parallel()
	invitedBetweenTwoKeys(t).passAsAnEarlierRelease().run("Saved", "send", "-i", "invitation.txt", "three")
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
