package library_test

import (
	"testing"

	"lanternpost/internal/testkit"
)

// BenchmarkBurst sends 30,000 small messages on one stream, and waits for their receipts.
func BenchmarkBurst(b *testing.B) {
	network, body := sharedNetwork(b), testkit.Random(200)
	client := network.NewClient(b)
	for b.Loop() {
		stream := testkit.Must(client.OpenStream(network.InboxAddress))
		for range 30_000 {
			testkit.Must(stream.Send(b.Context(), body))
		}
		testkit.Must(0, stream.Flush(b.Context()))
		testkit.Must(0, stream.Close())
	}
}
