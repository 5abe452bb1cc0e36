package testnet

import (
	"context"
	"regexp"
	"testing"
	"time"

	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/lab/testnet/machine"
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
