package message

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
)

// The consensus lists a process whatever has become of its place. The inbox's own address is only down here.
func TestARefusalAtOneProcessEndsNoNewStream(t *testing.T) {
	for name, atProcess := range map[string]func(*testing.T) (net.Conn, error){
		"its place is not allowed": func(*testing.T) (net.Conn, error) { return nil, &reason.Error{Code: reason.NotAllowed} },
		"another inbox has its place": func(t *testing.T) (net.Conn, error) {
			near, far := net.Pipe()
			stranger, _ := newServer(t, keys.Generate())
			go new(script).serve(stranger, delay(far), 1)
			return near, nil
		},
	} {
		play := func(t *testing.T) {
			const process = "process.test:1"
			identity := keys.Generate()
			public := testkit.Must(kem.GenerateKey()).PublicKey().Bytes()
			route := Route{Listed: listing(parsePrekey(signPrekey(identity, time.Now().Add(time.Hour), public, Process{Place: process})))}
			route.Dial = func(_ context.Context, hostPort string) (net.Conn, error) {
				if hostPort == process {
					return atProcess(t)
				}
				return nil, &reason.Error{Code: reason.Unreachable}
			}
			stream := OpenAt(t.Context(), NewState(Address{identity.ID(), "inbox.test:1"}, time.Now()), route)
			time.Sleep(time.Minute)
			if _, err := stream.Send(t.Context(), nil); err != nil {
				t.Errorf("the stream has ended: %v", err)
			}
			stream.Close()
			time.Sleep(time.Minute)
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, play) })
	}
}
