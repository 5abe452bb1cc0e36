package compose

import (
	"cmp"
	"fmt"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/invitation"
	"lanternpost/internal/transport/bridge"
)

// ShowInvitation names all whom its user must trust.
func ShowInvitation(invited invitation.Invitation, fingerprint invitation.Fingerprint) string {
	var lines []string
	add := func(name, value string) { lines = append(lines, fmt.Sprintf("%-12s %s", name, inert.Line(value))) }
	for _, authority := range invited.Authorities {
		add("authority", authority.Key)
	}
	for _, entry := range invited.Entries {
		add("entry", strings.TrimSpace(entry.Address+" "+entry.Address6))
	}
	for _, line := range invited.Bridges {
		add("bridge", line)
	}
	add("inbox", invited.Inbox)
	add("reporters", cmp.Or(strings.Join(invited.Reporters.Names(), ", "), "none, so whoever runs the inbox can read the tips"))
	if !invited.Stamp.IsZero() {
		add("newsroom", invited.Stamp.Newsroom.String()+", which can change the reporters")
	}
	if classic := invited.Reporters.Classic(); classic != nil {
		add("older keys", strings.Join(classic, ", ")+": a quantum computer could open every tip that is also for one of these, until they make new keys")
	}
	add("fingerprint", string(fingerprint))
	return strings.Join(lines, "\n")
}

// ReadBridges returns the lines of a file of bridges, if one is named.
func ReadBridges(path *string) ([]string, error) {
	if path == nil {
		return nil, nil
	}
	text, err := config.ReadText(*path)
	if err != nil {
		return nil, fmt.Errorf("bridge file: %w", err)
	}
	listed, err := bridge.ParseList(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", *path, err)
	}
	return listed, nil
}
