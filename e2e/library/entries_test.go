package library_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

// countAuthorityDials counts a client's connections to the authority.
func countAuthorityDials(cfg *lanternpost.Config, dials *atomic.Int32) {
	authority := cfg.Authorities[0].Address
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == authority {
			dials.Add(1)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestNoAuthoritySeesASource(t *testing.T) {
	t.Parallel()
	var dials atomic.Int32
	dir := t.TempDir()
	// The last two look to the client like a week and a year away.
	for _, skew := range []time.Duration{0, -time.Hour, 8 * 24 * time.Hour, 400 * 24 * time.Hour} {
		for _, stateDir := range []string{"", dir} {
			c := newClient(t, func(cfg *lanternpost.Config) {
				countAuthorityDials(cfg, &dials)
				cfg.StateDir = stateDir
				rig.Of(cfg).Clock = func() time.Time { return time.Now().Add(skew) }
			})
			dialEcho(t, c)
			if status := c.Status(); dials.Load() > 0 || status.Exposed {
				t.Fatalf("with a clock %v ahead and the folder %q: %d connections to the authority, %+v", skew, stateDir, dials.Load(), status)
			}
			_ = c.Close()
		}
	}
}

func TestAClientWithoutEntriesSaysWhatItExposes(t *testing.T) {
	t.Parallel()
	var dials atomic.Int32
	log := testkit.Must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	c := newClient(t, func(cfg *lanternpost.Config) {
		countAuthorityDials(cfg, &dials)
		cfg.Entries, cfg.Logger = nil, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	})
	dialEcho(t, c)
	said := string(testkit.Must(os.ReadFile(log.Name())))
	if dials.Load() == 0 || !c.Status().Exposed || strings.Count(said, "an authority will see this device's address") != 1 {
		t.Errorf("%d connections, status %+v, log %q", dials.Load(), c.Status(), said)
	}
}

func TestTheStartingEntryDoesNotBecomeTheClients(t *testing.T) {
	t.Parallel()
	drawn := map[keys.ID]bool{}
	for i := 0; i < 40 && len(drawn) < 2; i++ {
		var newest path.Path
		c := newClient(t, func(cfg *lanternpost.Config) { recordPaths(&newest)(cfg); cfg.Entries = cfg.Entries[:1] })
		dialEcho(t, c)
		drawn[newest.Entry.ID] = true
		_ = c.Close()
	}
	if len(drawn) != 2 {
		t.Error("clients that started from one entry all kept one")
	}
}

func TestAFileWithoutEntriesIsRefusedUnlessItsAuthoritiesAreLocal(t *testing.T) {
	t.Parallel()
	for address, local := range map[string]bool{"192.0.2.1:9030": false, "[2001:db8::1]:9030": false, "authority.example:9030": false, "10.0.0.1:9030": true, "localhost:9030": true} {
		for _, chosen := range []bool{false, true} {
			c, err := lanternpost.New(lanternpost.Config{
				Authorities: []lanternpost.Authority{{Key: keys.Generate().ID().String(), Address: address}},
				MemoryOnly:  true, Proxy: "direct", AskAuthorities: chosen,
				Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
			})
			if refused := err != nil && strings.Contains(err.Error(), "lanternpost network-file"); refused != (!local && !chosen) {
				t.Errorf("%s, with AskAuthorities %v: %v", address, chosen, err)
			}
			if err == nil {
				_ = c.Close()
			}
		}
	}
}
