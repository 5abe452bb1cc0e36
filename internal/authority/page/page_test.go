package page

import (
	"fmt"
	"html"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

var markup = regexp.MustCompile(`(?s)<style>.*</style>|<script>.*</script>|<[^>]*>`)

// expect visits target, and checks its status and its text, in which tags count as spaces.
func (n *network) expect(t *testing.T, target string, status int, wants ...string) {
	t.Helper()
	w := n.visit(target)
	text := strings.Join(strings.Fields(html.UnescapeString(markup.ReplaceAllString(w.Body.String(), " "))), " ")
	if w.Code != status || w.Header().Get("Content-Security-Policy") != policy {
		t.Errorf("%s: status %d, headers %v", target, w.Code, w.Header())
	}
	for _, want := range wants {
		if absent, negated := strings.CutPrefix(want, "NOT "); strings.Contains(text, absent) == negated {
			t.Errorf("%s: want %q in\n%s", target, want, text)
		}
	}
}

func TestOverviewShowsTiersAndWhoSigned(t *testing.T) {
	n := newNetwork(12, nil)
	n.expect(t, "/", http.StatusServiceUnavailable, "No consensus yet")
	n.publish()
	n.publish(0)
	n.publish(2)
	who := func(i int) string { return "authority.example:7300 " + n.authorities[i].ID.String()[:12] + " " }
	n.expect(t, "/", http.StatusOK,
		"Epoch 3 1h0m0s left", "Relays 12 4 serve as entries, 4 as exits", "Capacity 78 Mbit/s", "Signatures 3 of 4 3 are needed",
		"entry 4 26 Mbit/s 13 Mbit/s", "middle 12 78 Mbit/s 39 Mbit/s", "exit 4 30 Mbit/s 15 Mbit/s",
		"Tier 1 3 1.00 – 3.00 3 Mbit/s 7.7%", "Tier 4 3 10.00 – 12.00 16.5 Mbit/s 42.3%",
		who(0)+"signed 2/3", who(1)+"signed 3/3", who(2)+"absent 2/3",
		n.Current().Hash().String(), "inbox.example:7400", "NOT late", "NOT Live traffic")
	n.late = 3 * time.Hour
	n.expect(t, "/", http.StatusOK, "The next consensus is 2h0m0s late")
}

func TestOverviewWarnsOfLargeHoldersAndOfNoPath(t *testing.T) {
	n := newNetwork(12, nil)
	n.publish()
	n.expect(t, "/", http.StatusOK, "Relay "+n.relays[11].ID.String()[:12]+" holds 40.0% of the exit weight",
		"Subnet 198.18.0.0/16, with 4 relays, holds 100.0% of the entry weight", "NOT no path", "NOT Family")
	for i := range n.relays {
		n.relays[i].Family = 3
	}
	n.publish()
	n.expect(t, "/", http.StatusOK, "Family 3 , with 12 relays, holds 100.0% of the middle weight", "Clients have no path")
}

func TestARelayIsFollowedThroughItsChanges(t *testing.T) {
	n := newNetwork(12, nil)
	all, path := n.relays, "/relay/"+strings.ToUpper(n.relays[11].ID.String())
	n.publish()
	n.publish()
	n.expect(t, path, http.StatusOK, "Capacity 12 Mbit/s", "Rank 1 of 12", "Weight as exit 6 Mbit/s 40.0%", "Weight as middle 6 Mbit/s 15.4% of all middle weight, in tier 4", "198.18.0.11:9001")
	n.relays = all[:11]
	n.publish()
	n.expect(t, path, http.StatusOK, "It was last listed in epoch 2", "2 of the 3 epochs")
	n.relays, all[11].EndWeight = all, 250
	n.publish()
	n.expect(t, path, http.StatusOK, "4 exit 4 12.00 0.25 6.00 3 not listed 1–2 exit 4 12.00 6.00 6.00", "NOT does not list")

	n.expect(t, "/relay/"+keys.ID{}.String(), http.StatusNotFound, "No epoch on record here lists it")
	n.expect(t, "/relay/abc", http.StatusBadRequest, "64 hexadecimal digits")
}

func TestARelayWithoutWeightOnItsSideIsAMiddleOnly(t *testing.T) {
	n := newNetwork(12, func(_ *network, cfg *Config) {
		cfg.Explain = func(keys.ID) directory.Standing {
			return directory.Standing{Answered: 1, Known: 1, Listed: true, MiddleOnly: "it is slow"}
		}
	})
	n.relays[2].EndWeight = 0
	n.publish()
	slow := n.relays[2].ID.String()
	n.expect(t, "/relay/"+slow, http.StatusOK, "Side middle only because it is slow Side for life exit", "NOT Weight as exit")
	n.expect(t, "/relay/"+n.relays[5].ID.String(), http.StatusOK, "Side exit", "NOT because", "NOT for life")
	n.expect(t, "/", http.StatusOK, "3 as exits")
	n.expect(t, "/relays?side=exit", http.StatusOK, "1–3 of 3", "NOT "+slow[:12])
	n.expect(t, "/relays?side=middle", http.StatusOK, "1–5 of 5", slow[:12]+" 198.18.0.2:9001 middle only")
}

func TestASearchByHostNameLeadsSomewhere(t *testing.T) {
	n := newNetwork(12, nil)
	n.publish()
	n.expect(t, "/relays?q=relay.example.org", http.StatusOK, "search for its IP address")
	key := n.relays[0].ID.String()
	if got := n.visit("/relays?q=" + key + "@relay.example.org:8443").Header().Get("Location"); got != "/relay/"+key {
		t.Errorf("a whole address leads to %q", got)
	}
}

func TestAnAuthorityExplainsARelayThatWasNeverListed(t *testing.T) {
	n := newNetwork(12, func(_ *network, cfg *Config) {
		cfg.Explain = func(keys.ID) directory.Standing {
			return directory.Standing{Answered: 1, Known: 1, HeldBy: "a firewall"}
		}
	})
	n.publish()
	n.expect(t, "/relay/"+keys.ID{}.String(), http.StatusOK, "not listed", "Reachable no", "Left out because a firewall")
}

func TestEveryViewSaysWhenItWasReadAndFollowsUnlessPaused(t *testing.T) {
	n := newNetwork(12, nil)
	n.expect(t, "/", http.StatusServiceUnavailable, "Read at 2027-01-15 08:00:00 UTC. Pause")
	n.publish()
	n.late = 3 * time.Hour
	for _, target := range []string{"/?", "/relays?q=198", "/relay/" + n.relays[0].ID.String() + "?"} {
		n.expect(t, target, http.StatusOK, "Read at 2027-01-15 11:00:00 UTC. Pause", "The next consensus is 2h0m0s late")
		n.expect(t, target+"&still", http.StatusOK, "Read at 2027-01-15 11:00:00 UTC. Follow")
		if body := n.visit(target).Body.String(); !strings.Contains(body, "<script>") || !strings.Contains(body, `data-every="30000"`) ||
			strings.Contains(n.visit(target+"&still").Body.String(), "<script>") {
			t.Errorf("%s should keep itself current unless it is paused", target)
		}
	}
}

func TestEveryViewShowsSilenceBeforeTheConsensusDoes(t *testing.T) {
	silent := []keys.ID{{1}} // which is not listed
	n := newNetwork(12, func(_ *network, cfg *Config) {
		cfg.Silent = func() []keys.ID { return silent }
		cfg.Explain = func(keys.ID) directory.Standing {
			return directory.Standing{Answered: 1, Known: 1, Epoch: 1, Listed: true, Weight: 2000, FullWeight: 2100}
		}
	})
	n.publish()
	entry := "/relay/" + n.relays[1].ID.String()
	n.expect(t, "/", http.StatusOK, "NOT not answering")
	n.expect(t, entry, http.StatusOK, "Weight 2 Mbit/s, of a full 2.1 Mbit/s Held back by nothing", "NOT not answering")

	silent = append(silent, n.relays[2].ID, n.relays[5].ID)
	n.expect(t, "/", http.StatusOK, "2 of 4 exit relays are not answering, with 30.0% of the exit weight", "4 as exits 2 not answering",
		"exit 4 2 not answering", "NOT no path", "NOT entry relays")
	n.expect(t, "/relays", http.StatusOK, n.relays[5].ID.String()[:12]+" not answering")
	n.expect(t, "/relay/"+n.relays[5].ID.String(), http.StatusOK, "listed, but not answering")

	silent = append(silent, n.relays[8].ID, n.relays[11].ID)
	for _, target := range []string{"/", "/relays", entry} {
		n.expect(t, target, http.StatusOK, "4 of 4 exit relays", "Clients have no path through the relays that answer")
	}
	n.expect(t, entry, http.StatusOK, "Held back by the network, in which clients have no path")

	n.relays = slices.DeleteFunc(n.relays, func(r consensus.Relay) bool { return r.Side == consensus.Exit })
	n.publish()
	n.expect(t, entry, http.StatusOK, "no relay serves as an exit", "Held back by the network", "NOT not answering")
}

func TestAFallInWeightIsShownForAWhileWithItsReason(t *testing.T) {
	n := newNetwork(12, func(_ *network, cfg *Config) {
		cfg.Explain = func(keys.ID) directory.Standing { return directory.Standing{Answered: 1, HeldBy: "a firewall"} }
	})
	n.publish()
	n.publish()
	n.relays = n.relays[:11]
	for range fallEpochs {
		n.publish()
		n.expect(t, "/", http.StatusOK, "The exit weight has fallen from 15 Mbit/s in epoch 2 to 9 Mbit/s", "NOT middle weight has fallen", "12.00 2 a firewall")
	}
	n.publish()
	n.expect(t, "/", http.StatusOK, "NOT has fallen")
	n.expect(t, "/relays?gone=1", http.StatusOK, "12.00 2 a firewall")
}

func TestSearchAndPaging(t *testing.T) {
	n := newNetwork(120, func(n *network, cfg *Config) { cfg.Names = map[keys.ID]string{n.relays[3].ID: "Corner-Shop"} })
	n.relays[7].Addr6, n.relays[7].Family, n.relays[8].Family = netip.MustParseAddrPort("[2001:db8::7]:9001"), 5, 5
	n.publish()
	key := n.relays[7].ID.String()
	for _, text := range []string{key[:8], " " + strings.ToUpper(key[:20]) + "\r\n", "198.18.0.7:", "2001:DB8::7", "[2001:db8::7]:9001"} {
		n.expect(t, "/relays?q="+url.QueryEscape(text), http.StatusOK, key[:12], "1–1 of 1")
	}
	if w := n.visit("/relays?q=+" + strings.ToUpper(key)); w.Header().Get("Location") != "/relay/"+key {
		t.Errorf("a whole key leads to %d %v", w.Code, w.Header())
	}
	for query, want := range map[string]string{
		"": "1–50 of 120 Next", "page=3": "Previous 101–120 of 120", "page=-1": "1–50", "page=9223372036854775807": "101–120",
		"side=exit": "1–40 of 40", "side=exit&tier=1": "1–10 of 10", "family=5": "1–2 of 2", "q=corner": "Corner-Shop 198.18.0.3:9001", "q=zz": "No listed relay matches “zz”",
	} {
		n.expect(t, "/relays?"+query, http.StatusOK, want)
	}
	n.expect(t, "/relays?q="+strings.Repeat("a", maxSearch+1), http.StatusBadRequest, "too long")
}

func TestEachEpochIsReadOnceAndOnlyForAVisitor(t *testing.T) {
	n := newNetwork(12, nil)
	for range Epochs + 10 {
		n.publish()
	}
	if reads := n.reads.Load(); reads != 0 {
		t.Errorf("%d reads before a visit", reads)
	}
	for round := range int64(3) {
		var visitors sync.WaitGroup
		for range 10 {
			visitors.Go(func() { n.expect(t, "/", http.StatusOK, "signed 96/96") })
		}
		if visitors.Wait(); n.reads.Load() != Epochs+round {
			t.Errorf("%d reads after %d more epochs", n.reads.Load(), round)
		}
		n.publish()
	}
}

func TestMissingEpochsAreNotGuessed(t *testing.T) {
	n := newNetwork(12, nil)
	for range 6 {
		n.publish()
	}
	newest, _ := n.archive.LoadAndDelete(uint64(6))
	n.archive.Delete(uint64(1))
	n.archive.Store(uint64(4), []byte("damaged"))
	n.expect(t, "/", http.StatusOK, "Epoch 6", "Signatures unknown", "unknown 3/3", "NOT absent")
	n.expect(t, "/relay/"+n.relays[0].ID.String(), http.StatusOK, "4 of the 4 epochs", "5–6 middle only", "2–3 middle only")
	n.archive.Store(uint64(6), newest)
	n.publish()
	n.expect(t, "/", http.StatusOK, "signed 5/5")
}

func TestANetworkWithoutRelays(t *testing.T) {
	n := newNetwork(0, nil)
	n.publish()
	n.expect(t, "/", http.StatusOK, "Relays 0", "NOT NaN")
	n.expect(t, "/relays", http.StatusOK, "No listed relay matches")
}

func TestVisitorsAreRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(3, nil)
		n.publish()
		served := func(tries int, from func(int) string) (count int) {
			for i := range tries {
				if w := n.request(from(i), "/relays"); w.Code == http.StatusOK {
					count++
				} else if w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" {
					t.Fatalf("refused with %d %v", w.Code, w.Header())
				}
			}
			return count
		}
		site := func(i int) string { return fmt.Sprintf("[2001:db8:1:%x::1]:%d", i, 1000+i) }
		crowd := func(i int) string { return fmt.Sprintf("198.18.%d.%d:1", i>>8, i&255) }
		got := []int{served(500, site), served(500, crowd)}
		time.Sleep(time.Second)
		got = append(got, served(500, site), served(500, crowd))
		if want := []int{visitorBurst, totalBurst - visitorBurst, visitorRate, totalRate - visitorRate}; !slices.Equal(got, want) {
			t.Errorf("served %v, want %v", got, want)
		}
	})
}

func someMoments() []Moment {
	bands := []Band{{Name: "1-5", Relays: 3, Overall: 0.25, Max: 0.5}, {Name: "all", Relays: 3, Overall: 0.25, Max: 0.5}}
	return []Moment{{At: 4 * time.Second}, {At: 8 * time.Second, Waits: Waits{Count: 40, P50: 180, P99: 420}, Overdue: 2, Bands: bands}}
}

func TestATestnetShowsItsTraffic(t *testing.T) {
	var moments []Moment
	n := newNetwork(12, func(_ *network, cfg *Config) { cfg.Live = func() []Moment { return moments } })
	n.publish()
	n.expect(t, "/", http.StatusOK, "Waiting for the first samples")
	moments = someMoments()
	n.expect(t, "/", http.StatusOK, "420 ms of 40; 2 pending over 1 s", "1-5 3 25.0% 50.0%", "Wait of small messages")
	moments[1].Waits, moments[1].Overdue = Waits{}, 0
	n.expect(t, "/", http.StatusOK, "Waits appear when simulated users send", "NOT Wait of small messages")
}

func FuzzQuery(f *testing.F) {
	n := newNetwork(60, nil)
	n.publish()
	f.Add("<marquee>\u202e", "\"><marquee>", "-1", "99999999999999999999")
	f.Add("198", "exit", "2", "2")
	f.Fuzz(func(t *testing.T, text, side, tier, page string) {
		query := url.Values{"q": {text}, "side": {side}, "tier": {tier}, "page": {page}}
		for _, target := range []string{"/relays?" + query.Encode(), "/relay/" + url.PathEscape(text)} {
			if body := n.unrationed(t, target).Body.String(); strings.Contains(body, "<marquee") || strings.Contains(body, "\u202e") || len(body) > 40<<10 {
				t.Errorf("%s: %s", target, body)
			}
		}
	})
}

func BenchmarkBigNetwork(b *testing.B) {
	n := newNetwork(6000, nil)
	for epoch := range Epochs {
		for i := range n.relays {
			n.relays[i].MiddleWeight += uint32(epoch % 3)
		}
		n.publish()
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	b.Run("first visit", func(b *testing.B) {
		n.page.latest = nil
		before := heap()
		for b.Loop() {
			n.page.latest = nil
			n.unrationed(b, "/")
		}
		b.ReportMetric(heap()-before, "MB-held")
	})
	b.Run("new epoch", func(b *testing.B) {
		n.unrationed(b, "/")
		for b.Loop() {
			n.page.latest = &snapshot{Document: &consensus.Document{}, history: n.page.latest.history[:Epochs-1]}
			n.unrationed(b, "/")
		}
	})
	for _, view := range [][2]string{{"overview", "/"}, {"search", "/relays?q=198.18"}, {"relay", "/relay/" + n.relays[5999].ID.String()}} {
		b.Run(view[0], func(b *testing.B) {
			size := n.unrationed(b, view[1]).Body.Len()
			for b.Loop() {
				n.unrationed(b, view[1])
			}
			b.ReportMetric(float64(size)/1000, "KB")
		})
	}
}
