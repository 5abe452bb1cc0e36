package library_test

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"lanternpost/internal/socks"
	"lanternpost/internal/testkit"
	"lanternpost/lab/figures"
)

// BenchmarkWarmMessage alternates a message and its receipt with the same bytes
// through SOCKS5 and a one-byte answer. The network has no distance, so the
// difference is what TLS and the synced write add.
func BenchmarkWarmMessage(b *testing.B) {
	network := sharedNetwork(b)
	client := network.NewClient(b)
	stream := testkit.Must(client.OpenStream(network.InboxAddress))
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	server := socks.Server{Client: client, MaxConnections: 1, Logger: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(b.Context(), listener) }()
	answerer := testkit.Serve(b, func(conn *net.TCPConn) {
		for buffer := make([]byte, 4096); ; {
			if _, err := io.ReadFull(conn, buffer[:1]); err != nil {
				return
			}
			_, _ = io.ReadFull(conn, buffer[1:16*int(buffer[0])])
			_, _ = conn.Write(buffer[:1])
		}
	})
	conn := testkit.Must(testkit.Must(proxy.SOCKS5("tcp", listener.Addr().String(), nil, nil)).Dial("tcp", answerer))
	defer conn.Close()

	ways := map[string]func([]byte) error{
		"message": func(body []byte) error { return testkit.Must(stream.Send(b.Context(), body)).Wait(b.Context()) },
		"socks": func(body []byte) error {
			testkit.Must(conn.Write(body))
			_, err := conn.Read(make([]byte, 1))
			return err
		},
	}
	waits := map[string][]float64{}
	for b.Loop() {
		units := 6 + rand.N(1+rand.N(250)) // the first byte gives the length, in 16s
		body := testkit.Random(16 * units)
		body[0] = byte(units)
		for name, exchange := range ways {
			time.Sleep(50 * time.Millisecond) // chat, not bulk
			start := time.Now()
			if err := exchange(body); err != nil {
				b.Fatal(err)
			}
			waits[name] = append(waits[name], time.Since(start).Seconds()*1000)
		}
	}
	for name, waits := range waits {
		slices.Sort(waits)
		b.ReportMetric(figures.Quantile(waits, 0.5), name+"-p50-ms")
		b.ReportMetric(figures.Quantile(waits, 0.99), name+"-p99-ms")
	}
	b.ReportMetric(0, "ns/op")
}
