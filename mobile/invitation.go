package mobile

import (
	"strings"

	"lanternpost"
)

// Invitation is all that a source needs. Set it in both the Config and the ConversationConfig.
type Invitation struct{ inner *lanternpost.Invitation }

// NewInvitation finds the invitation in a text, such as one that the user has pasted.
func NewInvitation(text string) (*Invitation, error) {
	inner, err := lanternpost.ParseInvitation(text)
	if err != nil {
		return nil, err
	}
	return &Invitation{inner}, nil
}

// Reporters returns a name on each line. Without any, nothing is sealed.
func (v *Invitation) Reporters() string { return strings.Join(v.inner.Reporters(), "\n") }

// Fingerprint returns what the user should compare with the one that the reporters publish.
func (v *Invitation) Fingerprint() string { return v.inner.Fingerprint() }

// HasFingerprint compares it with a published one, in any letter case and spacing.
func (v *Invitation) HasFingerprint(published string) bool { return v.inner.HasFingerprint(published) }
