package relayd_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

// page returns what the volunteer serves beside its metrics.
func (v *volunteer) page(name string) string {
	address := strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(v.cfg.StateDir, "metrics.address")))))
	response, err := new(http.Transport).RoundTrip(testkit.Must(http.NewRequest(http.MethodGet, "http://"+address+name, nil)))
	if err != nil {
		v.t.Fatal(err)
	}
	defer response.Body.Close()
	return string(testkit.Must(io.ReadAll(response.Body)))
}

// series returns the names and labels of the volunteer's own metrics.
func (v *volunteer) series() []string {
	return regexp.MustCompile(`(?m)^lanternpost_\w+(\{.*\})?`).FindAllString(v.page("/metrics"), -1)
}

func testEndsShowNothingOfTheirUsers(t *testing.T, w world) {
	entry := w.join(t, func(cfg *relayd.Config) { cfg.Entry = true })
	exit := w.join(t, func(cfg *relayd.Config) {
		cfg.Exit, cfg.AllowPrivate = true, []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	})
	middle := w.founders[slices.IndexFunc(w.founders, func(r consensus.Relay) bool { return r.Side == consensus.MiddleOnly })]
	p := path.Path{Entry: entry.listed(), Exit: exit.listed(), Legs: []path.Leg{{Middle: middle, Share: 1000}}}
	unused := entry.series()

	socket := testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	circuits := client.New(client.Config{Socket: socket, Directory: w.tracker})
	defer circuits.Close()
	user, words := testkit.Must(circuits.NewUser("")), "the user's own words"
	secrets := []string{socket.LocalAddr().String(), words, middle.ID.String(), middle.Addr.String()}
	for address, want := range map[string]error{
		testkit.Serve(t, testkit.Echo): nil, testkit.UnusedAddress(): reason.Unreachable, "not-listed.example:443": reason.NotAllowed,
	} {
		secrets = append(secrets, address)
		var conn net.Conn
		testkit.Eventually(t, "the exit's answer", func() bool { // a given path is given up if a busy machine holds the exit up
			circuit, err := user.DialPath(t.Context(), p, address)
			if conn = circuit; err == nil {
				err = circuit.Established(testkit.Context(t))
			}
			return errors.Is(err, want)
		})
		if want == nil { // it stays open
			testkit.Must(io.WriteString(conn, words))
			testkit.Must(io.ReadFull(conn, make([]byte, len(words))))
		}
	}
	if entry.status().Relay.EntryCircuits == 0 || exit.status().Relay.ExitCircuits == 0 {
		t.Fatal("the two relays are not the circuit's ends")
	}
	for name, v := range map[string]*volunteer{"entry": entry, "exit": exit} {
		if series := v.series(); !slices.Equal(series, unused) {
			t.Errorf("the %s has other series than a relay without users: %q", name, series)
		}
		shown := v.page("/metrics") + v.page("/status")
		for _, secret := range secrets {
			if strings.Contains(shown, secret) {
				t.Errorf("the %s shows %s", name, secret)
			}
		}
	}
}
