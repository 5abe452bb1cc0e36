package main

import (
	"encoding/json"
	"unicode/utf8"
)

// letter is a text or the path of a file, for Peer or from Peer.
type letter struct {
	Peer, Text, File string
	Key              string // tells a letter from an equal one
	ID               string `json:",omitempty"` // of the reply that brought it

	// Only an earlier release sets this.
	Keyed bool // it goes under its Key
}

// storedLetter also has a letter's strings as bytes, if JSON would change them.
type storedLetter struct {
	plainLetter
	Bytes *[3][]byte `json:",omitempty"`
}

type plainLetter letter

func (l letter) MarshalJSON() ([]byte, error) {
	stored := storedLetter{plainLetter: plainLetter(l)}
	if !utf8.ValidString(l.Peer + " " + l.Text + " " + l.File) {
		stored.Bytes = &[3][]byte{[]byte(l.Peer), []byte(l.Text), []byte(l.File)}
	}
	return json.Marshal(stored)
}

func (l *letter) UnmarshalJSON(data []byte) error {
	var stored storedLetter
	err := json.Unmarshal(data, &stored)
	if *l = letter(stored.plainLetter); stored.Bytes != nil {
		l.Peer, l.Text, l.File = string(stored.Bytes[0]), string(stored.Bytes[1]), string(stored.Bytes[2])
	}
	return err
}
