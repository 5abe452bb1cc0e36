package lanternpost_test

import (
	"context"
	"sync"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

var (
	started        *lanterntest.Network
	exampleNetwork = sync.OnceValue(func() *lanterntest.Network {
		ctx, cancel := context.WithTimeout(context.Background(), 2*testkit.Patience)
		defer cancel()
		started = testkit.Must(lanterntest.Start(ctx, lanterntest.Options{}))
		return started
	})
)

func TestMain(m *testing.M) {
	m.Run()
	if started != nil {
		started.Close()
	}
}
