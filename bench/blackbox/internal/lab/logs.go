//go:build linux

package lab

import (
	"os"
	"regexp"
	"strings"

	"lanternpost/lab/journal"
)

// SearchLogs records each line of a relay's or a client's log that names a client or a destination.
func (p *Plan) SearchLogs(machine int) error {
	secrets := []string{regexp.QuoteMeta(p.Destination().String())}
	for _, h := range With(p.Hosts, Source, Proxy, Inbox, Process) {
		secrets = append(secrets, regexp.QuoteMeta(h.IP.String())+`\b`)
	}
	secret := regexp.MustCompile(strings.Join(secrets, "|"))
	for _, h := range With(p.On(machine), Entry, Middle, Exit, Source, Proxy) {
		text, err := os.ReadFile(h.logPath())
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			if secret.MatchString(line) {
				h.Log.Add(journal.Event{Kind: journal.Logged, Text: strings.TrimSpace(line)})
			}
		}
	}
	return nil
}
