package lanternpost

import (
	"fmt"
	"io"
	"slices"

	"lanternpost/internal/invitation"
)

// Invitation is all that a source needs: the network, the inbox's address, any bridges and the reporters' public keys.
// Give its Config to [New], and itself to [Client.OpenConversation].
type Invitation struct {
	inner       invitation.Invitation
	fingerprint invitation.Fingerprint
}

// ParseInvitation finds the invitation in a text, which may be a whole mail. It may have been wrapped or quoted, or have changed its letter case.
func ParseInvitation(text string) (*Invitation, error) { return newInvitation(invitation.Parse(text)) }

// LoadInvitation is ParseInvitation for a file.
func LoadInvitation(path string) (*Invitation, error) { return newInvitation(invitation.Read(path)) }

func newInvitation(inner invitation.Invitation, fingerprint invitation.Fingerprint, err error) (*Invitation, error) {
	if err != nil {
		return nil, err
	}
	return &Invitation{inner, fingerprint}, nil
}

// Config returns the network and the bridges. An invitation cannot name a program, so set Transports if a bridge needs one.
func (v *Invitation) Config() Config {
	cfg := Config{AuthoritiesEpoch: v.inner.Epoch, Bridges: slices.Clone(v.inner.Bridges)}
	for _, authority := range v.inner.Authorities {
		cfg.Authorities = append(cfg.Authorities, Authority(authority))
	}
	for _, entry := range v.inner.Entries {
		cfg.Entries = append(cfg.Entries, Entry(entry))
	}
	return cfg
}

// Inbox returns the inbox's KEY@HOST:PORT.
func (v *Invitation) Inbox() string { return v.inner.Inbox }

// Reporters returns the names for [Letter.For], in order. Without any, nothing is sealed.
func (v *Invitation) Reporters() []string { return v.inner.Reporters.Names() }

// Fingerprint returns 40 letters and digits that cover all of the invitation. Whoever can change an invitation can read the
// tips and choose the relays, so have the user compare this with the one that the reporters publish.
func (v *Invitation) Fingerprint() string { return string(v.fingerprint) }

// HasFingerprint compares it with a published one, in any letter case and spacing.
func (v *Invitation) HasFingerprint(published string) bool { return v.fingerprint.Matches(published) }

// Format implements fmt.Formatter, and hides the inbox and the bridges.
func (Invitation) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[invitation]") }
