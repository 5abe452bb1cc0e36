package testkit

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// OddResolver becomes the process's resolver for a test that is not parallel. It gives every name those IPv4 addresses,
// and ignores questions for any other kind of record.
func OddResolver(t testing.TB, addresses ...string) {
	serve := func(conn net.Conn) {
		defer conn.Close()
		var length uint16
		_ = binary.Read(conn, binary.BigEndian, &length)
		packet := make([]byte, length)
		var m dnsmessage.Message
		if _, err := io.ReadFull(conn, packet); err != nil || m.Unpack(packet) != nil {
			return
		}
		if question := m.Questions[0]; question.Type == dnsmessage.TypeA {
			m.Response, m.Authoritative = true, true
			for _, address := range addresses {
				m.Answers = append(m.Answers, dnsmessage.Resource{
					Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
					Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
				})
			}
			packet = Must(m.Pack())
			_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
		}
		_, _ = io.Copy(io.Discard, conn)
	}
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}}
}
