package reporter

import (
	"bytes"
	"maps"
	"slices"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// readership says who can open each of some tips, by the name of its envelope.
type readership map[string][]seal.CardID

// count returns how many of the tips a reporter can open.
func (r readership) count(reporter seal.CardID) (tips int) {
	for _, readers := range r {
		if slices.Contains(readers, reporter) {
			tips++
		}
	}
	return tips
}

// standing is what the notes about a source come to. A note counts only if its signer could read its subject.
type standing struct {
	readers readership        // with the hand-overs
	writers map[string]string // by envelope, who wrote what an unknown key has signed, on the word of whoever handed it over
	notes   []weighedNote

	last    Note   // the turn that says who has the source
	turns   uint64 // that took effect
	highest uint64 // of all the turns' numbers

	strangers Note // the last turn of an unknown key that has opened a tip, as a new colleague's has
}

type weighedNote struct {
	Note
	by       string // or ""
	counts   bool
	inEffect bool   // it is a turn that has changed who has the source
	from     string // who had it until then
	opens    bool   // it has given some tip a new reader
}

// weigh goes through a stream's notes in the order in which they were saved. It takes the tips' own lists of readers, and their keys.
func weigh(stream inbox.StreamID, tips readership, keys seal.FileKeys, notes []Note) *standing {
	s := &standing{readers: tips, writers: map[string]string{}}
	if len(notes) == 0 {
		return s
	}
	s.readers = maps.Clone(tips)
	opens := make([]bool, len(notes))
	for i, note := range notes {
		opens[i] = s.addReaders(note, keys)
	}
	knowsSubject := func(note Note) bool { // the proof outlasts the tips, but earlier releases left it out
		return seal.ProvesStream([]string{note.StreamProof}, stream) || len(tips) == 0 || s.readers.count(note.Signer) > 0
	}
	for _, note := range notes {
		if note.Signer != "" && note.Writers != nil && knowsSubject(note) {
			maps.Copy(s.writers, note.Writers)
		}
	}
	type retraction struct {
		envelope string
		signer   seal.CardID
	}
	retracted := map[retraction]bool{}
	for _, note := range notes {
		if note.Retracts != "" {
			retracted[retraction{note.Retracts, note.Signer}] = true
		}
	}
	for i, note := range notes {
		w := weighedNote{Note: note, by: note.Signer.Name(), counts: note.Signer != "" && knowsSubject(note), opens: opens[i]}
		if w.by == "" {
			w.by = s.writers[note.Envelope]
			w.counts = w.by != ""
		}
		if w.counts {
			s.highest = max(s.highest, note.Turn)
		}
		if stands := note.Turn > 0 && !retracted[retraction{note.Envelope, note.Signer}]; stands && w.counts {
			s.takeTurn(&w)
		} else if stands && w.by == "" && seal.ProvesStream([]string{note.StreamProof}, stream) {
			s.strangers = note
		}
		s.notes = append(s.notes, w)
	}
	return s
}

// addReaders believes a hand-over of a tip only from one of its readers. Whoever passes on a tip's key is one.
func (s *standing) addReaders(note Note, keys seal.FileKeys) (handed bool) {
	add := func(envelope string, reader seal.CardID) bool {
		readers, isTip := s.readers[envelope]
		if !isTip || reader == "" || slices.Contains(readers, reader) {
			return false
		}
		s.readers[envelope] = append(slices.Clip(readers), reader)
		return true
	}
	for envelope, key := range note.Keys {
		if len(key) > 0 && bytes.Equal(keys[envelope], key) {
			add(envelope, note.Signer)
		}
	}
	owner := slices.IndexFunc(note.To, func(id seal.CardID) bool { return id.Name() == note.Owner })
	for _, envelope := range note.Handed {
		if note.Turn > 0 && owner >= 0 && slices.Contains(s.readers[envelope], note.Signer) {
			handed = add(envelope, note.To[owner]) || handed
		}
	}
	return handed
}

// takeTurn lets the first saved win, of two that were written at once. A turn cannot lose to one that its writer cannot read.
func (s *standing) takeTurn(w *weighedNote) {
	if w.Turn > s.last.Turn || w.Signer != "" && !slices.Contains(s.last.To, w.Signer) {
		w.inEffect, w.from = true, s.last.Owner
		s.last = w.Note
		s.turns++
	}
}
