package conversation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

const version = 3

// document is the file's TOML. A locked one has only Version, Salt and Sealed,
// which opens to an unlocked document.
type document struct {
	Version    int               `toml:"version"`
	Salt       string            `toml:"salt,omitempty"`
	Sealed     string            `toml:"sealed,omitempty"`
	Stream     string            `toml:"stream,omitempty"`
	Former     []string          `toml:"former_addresses,omitempty"`
	Unfinished []savedPart       `toml:"unfinished,omitempty"`
	Uploads    map[string]string `toml:"uploads,omitempty"` // version 1's resume keys, by name
}

type savedPart struct {
	Name      string `toml:"name"`
	After     string `toml:"after,omitempty"`
	ResumeKey string `toml:"resume_key,omitempty"`
}

func parseDocument(text string) (d document, _ error) {
	err := config.Decode(text, &d)
	switch {
	case d.Version > version:
		return d, fmt.Errorf("it has version %d, and this program reads up to version %d", d.Version, version)
	case err == nil && d.Version < 1:
		return d, errors.New("not a conversation file")
	}
	return d, err
}

func (d document) conversation() (c Conversation, err error) {
	if c.State, err = message.ParseState(d.Stream); err != nil {
		return c, err
	}
	c.former = d.Former
	for _, name := range slices.Sorted(maps.Keys(d.Uploads)) {
		c.unfinished = append(c.unfinished, part{Name: name, ResumeKey: d.Uploads[name]})
	}
	for _, saved := range d.Unfinished {
		p := part{Name: saved.Name, ResumeKey: saved.ResumeKey}
		if p.ResumeKey == "" {
			raw, hexErr := hex.DecodeString(saved.After)
			if p.After, _, err = message.Decode[message.Position](raw); hexErr != nil || err != nil {
				return c, errors.New("its record of an unfinished send is damaged")
			}
		}
		c.unfinished = append(c.unfinished, p)
	}
	return c, nil
}

func (c *Conversation) encode() ([]byte, error) {
	d := document{Version: version, Stream: c.State.Text(), Former: c.former}
	for _, p := range c.unfinished {
		saved := savedPart{Name: p.Name, ResumeKey: p.ResumeKey}
		if p.ResumeKey == "" {
			saved.After = hex.EncodeToString(message.Encode(nil, p.After))
		}
		d.Unfinished = append(d.Unfinished, saved)
	}
	return config.Encode(d)
}
