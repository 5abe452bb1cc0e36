package library_test

import (
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestCloseWaitsForAllLevelsOfUsersAtOnce(t *testing.T) {
	t.Parallel()
	var r radio
	clients := []*lanternpost.Client{newClient(t, r.attach)}
	for range 3 {
		clients = append(clients, testkit.Must(clients[len(clients)-1].NewUser("someone")))
	}
	var writes []func([]byte) (int, error)
	for _, client := range clients {
		writes = append(writes, dialEcho(t, client).Write)
	}
	r.noTCP.Store(true)
	r.noUDP.Store(true)
	for _, write := range writes {
		testkit.Must(write([]byte("x")))
	}
	began := time.Now()
	if clients[0].Close(); time.Since(began) > 3900*time.Millisecond {
		t.Errorf("Close took %v", time.Since(began))
	}
}
