package conversation

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"strings"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
)

// A stream of the first two releases shows its secret to the inbox, so its file has a second one, by which it is recognised once it is locked.
// That is in a comment, so that adding it shuts out no earlier release.
const ownerComment = "# owner's secret: "

var ownerLine = regexp.MustCompile(`(?m)^` + ownerComment + `([0-9a-f]{64})`)

func ownerSecretIn(text string) (secret message.Secret) {
	if found := ownerLine.FindStringSubmatch(text); found != nil {
		_, _ = hex.Decode(secret[:], []byte(found[1])) // the pattern has checked it
	}
	return secret
}

func (c *Conversation) withOwnerSecret(unlocked []byte) []byte {
	if c.ownerSecret == (message.Secret{}) {
		return unlocked
	}
	return []byte(strings.TrimRight(string(unlocked), "\r\n") + "\n" + ownerComment + hex.EncodeToString(c.ownerSecret[:]) + "\n")
}

func (c *Conversation) lacksOwnerSecret() bool {
	return !c.State.Signs() && c.ownerSecret == message.Secret{}
}

// ownerUnder returns the tag by which only those who have the conversation know its locked file. Each passphrase has its own salt, and so its own tag.
func (c *Conversation) ownerUnder(salt string) string {
	secret := c.ownerSecret
	if c.lacksOwnerSecret() {
		return ""
	} else if c.State.Signs() {
		secret = c.State.Secret
	}
	tag := crypt.Secret(secret).Derive("lanternpost owner " + salt)
	return base64.StdEncoding.EncodeToString(tag[:])
}

// MakeRecognisable lets CheckOwn know the file under any later passphrase. A file from before version 7, which has no body, keeps its version.
func (f *File) MakeRecognisable() error {
	if !f.lacksOwnerSecret() {
		return nil
	}
	return f.alone(func() error {
		if err := f.Reload(); err != nil || !f.lacksOwnerSecret() {
			return err
		} else if rand.Read(f.ownerSecret[:]); f.version >= 7 {
			return f.store(f.key)
		}
		d, err := readDocument(f.path)
		if err != nil {
			return err
		} else if !f.Locked() {
			return f.ledger.Replace("", nil, f.withOwnerSecret([]byte(d.text)))
		}
		unlocked, err := f.key.open(d)
		if err != nil {
			return err
		}
		head, err := f.key.seal(f.withOwnerSecret([]byte(unlocked.text)), d.Version, "")
		if err != nil {
			return err
		}
		return f.ledger.Replace("", nil, head)
	})
}
