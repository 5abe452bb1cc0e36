package directory

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/testkit"
)

// The roster records no move of the first authority, and its address is not the network file's.
func TestAFilesAddressGivesWayOnlyToASignedOneThatWorks(t *testing.T) {
	t.Parallel()
	const filed, moved = "authority:1", "new:1"
	for name, c := range map[string]struct {
		signed, want string
		at           []string
		taken        bool   // another authority has the file's address
		epoch        uint64 // of the file
	}{
		"it has moved":                           {signed: moved, at: []string{moved}, want: moved},
		"another has its old address":            {signed: moved, at: []string{moved}, taken: true, want: moved},
		"both work":                              {signed: moved, at: []string{moved, filed}, want: filed},
		"it is down":                             {signed: moved, want: filed},
		"only a private address reaches it":      {signed: "10.0.0.1:1", at: []string{"10.0.0.1:1"}, want: filed},
		"only a carrier's address reaches it":    {signed: "100.64.0.7:1", at: []string{"100.64.0.7:1"}, want: filed},
		"it has moved to an IP address":          {signed: "198.20.0.2:1", at: []string{"198.20.0.2:1"}, want: "198.20.0.2:1"},
		"only a name of the inside reaches it":   {signed: "inside:1", at: []string{"inside:1"}, want: filed},
		"the file was renewed with the dead one": {signed: moved, at: []string{moved}, epoch: 2, want: moved},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDynasty(1)
			want := d.authorities(1)
			want[0].Address = filed
			roster := consensus.RosterOf(2, want)
			roster.Members[0].Address = c.signed
			doc := document(d.docs[1], end(d.docs[1]))
			doc.Handovers = []consensus.Handover{{Roster: roster}}
			tracker := testkit.Must(NewTracker(TrackerConfig{Authorities: slices.Clone(want), Epoch: c.epoch, Clock: func() time.Time { return doc.Start }}))
			testkit.Must(0, tracker.apply([]item{d.item(d.docs[1], 1), d.item(doc, 1)}, fetched))
			hosts := map[string]*keys.Identity{}
			for _, address := range c.at {
				hosts[address] = d.identities[0]
			}
			if c.taken {
				hosts[filed] = d.identities[1]
			}
			tracker.client = &http.Client{Transport: authoritiesAt{tracker, hosts}}
			tracker.lookup = func(_ context.Context, _, host string) ([]netip.Addr, error) {
				// The command runs on the authority, whose hosts file has its own name.
				known := map[string]string{"authority": "127.0.1.1", "new": "198.20.0.2", "inside": "10.0.0.1"}
				addr, err := netip.ParseAddr(cmp.Or(known[host], host))
				return []netip.Addr{addr}, err
			}
			check := func(address string) {
				t.Helper()
				want[0].Address = address
				if tracker.CheckAddresses(t.Context()); !slices.Equal(tracker.Authorities(), want) {
					t.Errorf("it asks %v", tracker.Authorities())
				}
			}
			check(c.want)
			clear(hosts)
			hosts[filed] = d.identities[0]
			check(filed)
		})
	}
}

func TestARenewedFileNamesNoAddressThatWasLeftBeforeTheFounding(t *testing.T) {
	t.Parallel()
	d := newDynasty(1)
	serving := testkit.Must(NewTracker(TrackerConfig{Authorities: d.authorities(1)}))
	mux := http.NewServeMux()
	serving.Routes(mux, d.identities[0])
	server := httptest.NewServer(mux)
	defer server.Close()
	old := d.authorities(1)
	for i := range old {
		old[i].Address = server.Listener.Addr().String()
	}
	roster := consensus.RosterOf(1, old)
	old[0].Address = "127.0.0.1:0"
	doc := document(nil, time.Now().Add(-time.Second).Truncate(time.Second))
	doc.Relays[0].Side, doc.Relays[0].EndWeight = consensus.Entry, 1000
	doc.Handovers = []consensus.Handover{{Roster: roster}}
	testkit.Must(0, serving.apply([]item{d.item(doc, 1)}, fetched))
	if file, err := Renew(testkit.Context(t), network.File{Authorities: old}, nil); err != nil || !slices.Equal(file.Authorities, roster.Authorities()) {
		t.Errorf("it names %v: %v", file.Authorities, err)
	}
}

// authoritiesAt answers requests in memory, under the key that each address has.
type authoritiesAt struct {
	tracker *Tracker
	hosts   map[string]*keys.Identity
}

func (a authoritiesAt) RoundTrip(r *http.Request) (*http.Response, error) {
	identity := a.hosts[r.URL.Host]
	if identity == nil {
		return nil, net.ErrClosed
	}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	a.tracker.Routes(mux, identity)
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}
