package seal

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	"filippo.io/age"
)

const subjectStanza, subjectSalt = "lanternpost-subject", 16

// Subject is a salted digest in a note's header. Whoever knows its words can tell that the note is about them, without opening it.
// It is an age.Recipient that only adds its stanza. An earlier release's note has none.
type Subject []byte

// NewSubject returns one that is like no other of the same words.
func NewSubject(words string) Subject {
	salt := make([]byte, subjectSalt)
	rand.Read(salt)
	return subjectUnder(salt, words)
}

func subjectUnder(salt []byte, words string) Subject {
	mac := hmac.New(sha256.New, []byte(words))
	mac.Write(salt)
	return mac.Sum(bytes.Clone(salt))
}

// SubjectOf returns an envelope's, or nil.
func SubjectOf(envelope []byte) Subject {
	if body := headerOf(envelope).body(subjectStanza); len(body) == subjectSalt+sha256.Size {
		return body
	}
	return nil
}

// Is reports whether it was made of some words.
func (s Subject) Is(words string) bool {
	return len(s) > subjectSalt && hmac.Equal(s, subjectUnder(s[:subjectSalt], words))
}

// Wrap implements age.Recipient.
func (s Subject) Wrap([]byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: subjectStanza, Body: s}}, nil
}
