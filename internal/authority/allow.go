package authority

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
)

const destinationsKey = "destinations"

// parseDestination checks a host:port, a pattern or an inbox's address, and returns the item for a charter.
func parseDestination(address string) (string, error) {
	destination := plainSpelling(address)
	host, _, _ := net.SplitHostPort(destination)
	if consensus.CheckDestination(destination) != nil || strings.Contains(host, "@") {
		return "", fmt.Errorf("%q is neither HOST:PORT nor an inbox's whole address, as `inbox init` prints it", address)
	}
	if addr, _ := netip.ParseAddr(host); addr.IsUnspecified() || addr.Zone() != "" {
		return "", fmt.Errorf("%q means something else on each machine; give the address at which others reach it", address)
	}
	return destination, Rules{Destinations: []string{destination}}.checkHosts()
}

// plainSpelling is the same however an operator types a destination, since votes must match to the letter.
// Of an inbox's address, KEY@HOST:PORT, it leaves out the key.
func plainSpelling(address string) string {
	destination := strings.TrimSpace(address)
	if inbox, err := message.ParseAddress(destination); err == nil {
		destination = inbox.HostPort
	}
	host, port, err := net.SplitHostPort(destination)
	if err != nil {
		return destination
	}
	if addr, err := netip.ParseAddr(host); err == nil {
		host = addr.Unmap().String()
	} else if prefix, err := netip.ParsePrefix(host); err == nil {
		host = prefix.Masked().String()
	} else if hostName.MatchString(host) {
		host = strings.ToLower(strings.TrimSuffix(host, "."))
	}
	return net.JoinHostPort(host, port)
}

func spelledLike(address string) func(string) bool {
	plain := plainSpelling(address)
	return func(other string) bool { return plainSpelling(other) == plain }
}

// A Draft is a charter together with its file's text, whose comments and layout outlast changes.
type Draft struct {
	Charter
	text string
}

// Allow adds a destination, unless the charter lists it already.
func (d *Draft) Allow(address string) error {
	destination, err := parseDestination(address)
	if err != nil || slices.ContainsFunc(d.Destinations, spelledLike(destination)) {
		return err
	}
	d.Destinations = append(d.Destinations, destination)
	d.text, err = config.AddToList(d.text, destinationsKey, destination)
	return err
}

// Disallow removes a destination, in every spelling. It is an error if the charter does not list it.
func (d *Draft) Disallow(address string) (err error) {
	unwanted, destination := spelledLike(address), plainSpelling(address)
	listed := slices.ContainsFunc(d.Destinations, unwanted)
	d.Destinations = slices.DeleteFunc(d.Destinations, unwanted)
	if pattern := d.Covering(address); !listed && pattern != "" {
		return fmt.Errorf("the charter allows %q only by the pattern %q; disallow that, once you have allowed what should stay", destination, pattern)
	} else if !listed {
		return fmt.Errorf("the charter does not list %q; `lanternpost authority check` shows what it lists", destination)
	}
	d.text, err = config.RemoveFromList(d.text, destinationsKey, unwanted)
	return err
}

// Covering returns a destination that lets exits connect to the address, or "".
func (r Rules) Covering(address string) string {
	for _, destination := range r.Destinations {
		if (&consensus.Document{Destinations: []string{destination}}).Allows(plainSpelling(address)) {
			return destination
		}
	}
	return ""
}

// Amend changes the charter of a running authority, which reload asks to read its files again.
// It writes nothing unless the authority has just answered, and has accepted the files as they were.
func (c Config) Amend(ctx context.Context, change func(*Draft) error, reload func() error) (Charter, error) {
	unlock, err := lockCharter(ctx, c.Charter)
	if err != nil {
		return Charter{}, err
	}
	defer unlock()
	draft, err := c.draft(change)
	if err == nil {
		err = reload()
	}
	if err != nil {
		return Charter{}, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := config.Rewrite(c.Charter, []byte(draft.text)); err != nil {
		return Charter{}, err
	}
	if err := reload(); err != nil {
		return Charter{}, fmt.Errorf("%s was changed, but the authority may not have it until it is reloaded or restarted: %w", c.Charter, err)
	}
	return draft.Charter, nil
}

func (c Config) draft(change func(*Draft) error) (*Draft, error) {
	charter, err := LoadCharter(c.Charter)
	if err != nil {
		return nil, err
	}
	text, err := config.ReadFile(c.Charter) // with any byte-order mark
	if err != nil {
		return nil, err
	}
	draft := &Draft{charter, string(text)}
	if err := change(draft); err != nil {
		return nil, err
	}
	return draft, draft.validate()
}
