package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"lanternpost/internal/base/lazy"
)

const (
	maxBridges, maxLineBytes = 16, 2048
	// maxArguments is what a SOCKS5 user name and password hold together.
	maxArguments = 2 * socksField
	socksField   = 255
)

var (
	transportName = lazy.Regexp(`^[a-z_][a-z0-9_]{0,23}$`)
	hostName      = lazy.Regexp(`^[a-z0-9_][a-z0-9_.-]{0,252}$`)
	fingerprint   = lazy.Regexp(`^[0-9a-fA-F]{40}$`)
	lineBreak     = lazy.Regexp(`\r\n?|\n`)

	errNotALine = errors.New(`it is not like "wss://example.org/SECRET" or "obfs4 192.0.2.7:443 cert=… iat-mode=0"`)
)

// Line is a bridge. It may come from a stranger, so it names a transport and never a program.
type Line struct {
	address   string   // host:port to connect to
	site      *url.URL // a WebSocket's, or nil
	transport string   // a pluggable transport's name, or ""
	arguments string   // for that, as its specification encodes them
}

// Format implements fmt.Formatter, and hides the bridge.
func (Line) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[bridge]") }

// Parse reads one of these, of which the second is Tor's. Its errors repeat nothing of the line.
//
//	wss://HOST[:PORT]/SECRET [address=IP:PORT]
//	[Bridge] TRANSPORT IP:PORT [FINGERPRINT] [KEY=VALUE ...]
func Parse(text string) (Line, error) {
	if len(text) > maxLineBytes {
		return Line{}, fmt.Errorf("it is longer than %d bytes", maxLineBytes)
	}
	if strings.ContainsAny(strings.TrimSpace(text), "\r\n") {
		return Line{}, errors.New("it has several lines")
	}
	words := strings.Fields(text)
	if strings.ContainsFunc(strings.Join(words, ""), func(r rune) bool { return r < '!' || r > '~' }) {
		return Line{}, errors.New("it has a character that is not printable ASCII")
	}
	if len(words) > 0 && strings.EqualFold(words[0], "bridge") {
		words = words[1:]
	}
	switch {
	case len(words) > 0 && strings.HasPrefix(strings.ToLower(words[0]), "wss://"):
		return parseWebSocket(words[0], words[1:])
	case len(words) > 1 && transportName().MatchString(strings.ToLower(words[0])):
		return parsePluggable(strings.ToLower(words[0]), words[1], words[2:])
	}
	return Line{}, errNotALine
}

func parseWebSocket(text string, options []string) (Line, error) {
	site, err := url.Parse(text)
	if err != nil || site.User != nil || strings.Contains(text, "#") {
		return Line{}, errNotALine
	}
	site.Host = strings.ToLower(site.Host)
	port := cmp.Or(site.Port(), "443")
	line := Line{site: site, address: net.JoinHostPort(site.Hostname(), port)}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || !hostName().MatchString(site.Hostname()) && !isAddress(line.address) {
		return Line{}, errors.New("its URL has no valid host and port")
	}
	if len(site.Path) < 2 {
		return Line{}, errors.New("its URL lacks the secret path")
	}
	if len(options) > 0 {
		var named bool
		if line.address, named = strings.CutPrefix(strings.ToLower(options[0]), "address="); !named || !isAddress(line.address) || len(options) > 1 {
			return Line{}, errors.New(`only "address=IP:PORT" may follow its URL`)
		}
	}
	return line, nil
}

func isAddress(text string) bool {
	addr, err := netip.ParseAddrPort(text)
	return err == nil && addr.Port() != 0 && addr.Addr().Zone() == ""
}

func parsePluggable(transport, address string, words []string) (Line, error) {
	if !isAddress(address) {
		return Line{}, errors.New(`its address is not like "192.0.2.7:443" or "[2001:db8::7]:443"`)
	}
	if len(words) > 0 && fingerprint().MatchString(words[0]) { // which only Tor has a use for
		words = words[1:]
	}
	escape := strings.NewReplacer(`\`, `\\`, `;`, `\;`, `=`, `\=`).Replace
	var arguments []string
	for _, word := range words {
		key, value, ok := strings.Cut(word, "=")
		if !ok || key == "" {
			return Line{}, errors.New("only words like KEY=VALUE may follow its address")
		}
		arguments = append(arguments, escape(key)+"="+escape(value))
	}
	line := Line{address: address, transport: transport, arguments: strings.Join(arguments, ";")}
	if len(line.arguments) > maxArguments {
		return Line{}, fmt.Errorf("its arguments are longer than the %d bytes that a transport can be given", maxArguments)
	}
	return line, nil
}

// ParseList returns the bridges of a text that has one on each line, between blank lines and comments.
// A text with none is refused, since its user would then connect directly.
func ParseList(text string) (lines []string, _ error) {
	for i, line := range lineBreak().Split(strings.TrimPrefix(text, "\ufeff"), -1) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		if _, err := Parse(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		return nil, errors.New("no bridge is listed")
	}
	return lines, nil
}

// ParseTransports makes Config.Transports of items like "obfs4=/usr/bin/obfs4proxy". It skips blank ones.
func ParseTransports(items []string) (map[string]string, error) {
	transports := map[string]string{}
	for _, item := range items {
		if strings.TrimSpace(item) == "" {
			continue
		}
		name, program, _ := strings.Cut(item, "=")
		name, program = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(program)
		if !transportName().MatchString(name) || program == "" {
			return nil, fmt.Errorf(`the transport %q is not like "obfs4=/usr/bin/obfs4proxy"`, item)
		}
		transports[name] = program
	}
	return transports, nil
}
