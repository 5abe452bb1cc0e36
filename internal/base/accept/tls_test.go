package accept

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func TestAnEndlessHandshakeIsCutShort(t *testing.T) {
	client, server := net.Pipe()
	defer server.Close()
	go func() {
		defer client.Close()
		record := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, 0x4000)...)
		copy(record[5:], []byte{1, 0, 0xff, 0xff}) // a ClientHello of 64 KiB
		for range 3 {
			_, _ = client.Write(record)
		}
	}()
	if _, err := TLS(server, &tls.Config{}).Read(make([]byte, 1)); !errors.Is(err, errNoData) {
		t.Errorf("got %v", err)
	}
}
