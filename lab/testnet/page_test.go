package testnet

import (
	"context"
	"regexp"
	"testing"
	"time"

	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/browser"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/machine"
)

func TestThePageFollowsARun(t *testing.T) {
	t.Parallel()
	cfg := machine.Config{Plan: small(t, 1, func(r *Recipe) { r.Duration = seconds(60) }), Dir: t.TempDir(), Page: testkit.ServerAddress(), Logger: logTo(t)}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if _, err := Run(ctx, cfg); ctx.Err() == nil {
			t.Errorf("the run ended before the page showed it: %v", err)
		}
		stop()
	}()
	defer func() { stop(); <-ended }()

	want := regexp.MustCompile(`(?s)id="signatures">[34] of 4.*id="wait">[1-9]\d* ms.*>all<td>12<.*>relay0<`)
	for client := fetch.NewClient(nil); ctx.Err() == nil; time.Sleep(time.Second / 2) {
		if body, _ := fetch.Get(ctx, client, cfg.Page, "/", 1<<20); want.Match(body) {
			return
		}
	}
}

func TestTheTestnetsPageSaysWhyInABrowser(t *testing.T) {
	t.Parallel()
	b := browser.New(t)
	p := testkit.Must(Shape{Relays: 8, Epoch: seconds(2), Seed: 1}.plan())
	const absent = 7
	p.Faults = []scenario.Fault{{Action: scenario.Join, Host: absent}} // which is never played
	m, stop, err := startLocal(machine.Config{Plan: p, Dir: t.TempDir(), Page: "127.0.0.1:0", Logger: logTo(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	founding, cancel := context.WithTimeout(t.Context(), setUpLimit) // as in Serve, since a busy machine needs many more drills
	defer cancel()
	if _, err := m.AwaitConsensus(founding); err != nil {
		t.Fatal(err)
	}
	b.Open(m.PageURL + "relay/" + m.Network.Identity(m.Network.Nodes[absent]).ID().String())
	b.Expect("h1", "not listed")
	testkit.Eventually(t, "a reason for the absence", shows(b, "#standing", "Left out because"))
	b.Open(m.PageURL)
	b.Search("relay0")
	b.Click("#relays a")
	testkit.Eventually(t, "a reason for the weight", shows(b, "#standing", "Held back by"))
	b.Click("#others a")
	b.Holds("it is an authority's page", `location.origin + "/" != "`+m.PageURL+`"`)
	b.Expect("#standing", "What this authority says")
}

// shows loads the page again if it lacks a text, since on a busy machine an authority may answer too late.
func shows(b *browser.Tab, selector, text string) func() bool {
	return func() bool {
		if !b.Shows(selector, text) {
			time.Sleep(time.Second)
			b.Open(b.MustInfo().URL)
		}
		return b.Shows(selector, text)
	}
}
