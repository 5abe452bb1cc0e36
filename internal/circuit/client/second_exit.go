package client

import (
	"context"

	"lanternpost/internal/directory/consensus"
)

// secondExitKey holds whether every term is to have a second exit.
type secondExitKey struct{}

// HasSecondExit reports whether the session's term has a second exit for files. It has if its first is among the slowest, or if always is set.
func (s *Session) HasSecondExit(always bool) (has bool) {
	s.user.client.locked(func() {
		directory := s.user.client.directory
		if doc := directory.Current(); doc != nil && s.term != nil && !s.term.Over(directory.Now()) {
			has = s.term.forFiles(doc, always) != s.term
		} else {
			has = always
		}
	})
	return has
}

// BySecondExit returns a context whose dials take their term's second exit, if it has one.
func BySecondExit(ctx context.Context, always bool) context.Context {
	return context.WithValue(ctx, secondExitKey{}, always)
}

// termFor returns the term of a new circuit.
func (s *Session) termFor(ctx context.Context, doc *consensus.Document) *term {
	if always, second := ctx.Value(secondExitKey{}).(bool); second {
		return s.currentTerm(doc).forFiles(doc, always)
	}
	return s.currentTerm(doc)
}

// forFiles returns the term's second draw, or the term itself if it has none. That is settled once.
func (t *term) forFiles(doc *consensus.Document, always bool) *term {
	if t.second == nil {
		t.second = t
		if draw := t.Second(doc, always); draw != nil {
			t.second = &term{Term: draw, passedOver: t.passedOver}
		}
	}
	return t.second
}
