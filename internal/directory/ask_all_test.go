package directory

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

func TestAuthoritiesThatAreSlowTogetherAreNotCalledSilent(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]func(w http.ResponseWriter, calls int32){
		"stalled": func(http.ResponseWriter, int32) { time.Sleep(stragglerWait + 200*time.Millisecond) },
		"storing a consensus": func(w http.ResponseWriter, calls int32) {
			if calls == 1 {
				time.Sleep(time.Second)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var authorities []consensus.Authority
			for i := range 4 {
				var calls atomic.Int32
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					if i > 0 {
						late(w, calls.Add(1))
					}
					_, _ = w.Write([]byte(`{"Reachable": 1}`))
				}))
				t.Cleanup(server.Close)
				authorities = append(authorities, consensus.Authority{Address: server.Listener.Addr().String()})
			}
			if s, err := Explain(testkit.Context(t), authorities, keys.ID{}); err != nil || s.Answered != 4 || s.Reachable != 4 {
				t.Errorf("%d answered, and %d reach the relay: %v", s.Answered, s.Reachable, err)
			}
		})
	}
}
