//go:build knownbugs

package inbox

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tunnel has taken the request, and passes it on late and ahead of the close.
func TestKnownBugClosedCallTakesEffect(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source, direct, tunnel := r.source(), r.remote(), must(net.Listen("tcp", "127.0.0.1:0"))
	defer tunnel.Close()
	check(r.send(source, "old"))
	ctx, giveUp := context.WithCancel(r.ctx)
	closed := make(chan error)
	go func() {
		closed <- NewRemote("http://"+tunnel.Addr().String(), direct.token).DeleteStream(ctx, source.State().ID())
	}()
	near := must(tunnel.Accept())
	defer near.Close()
	call := must(http.ReadRequest(bufio.NewReader(near)))
	giveUp()
	r.wantError(<-closed, context.Canceled)
	check(r.send(source, "new"))
	far := must(net.Dial("tcp", strings.TrimPrefix(direct.base, "http://")))
	defer far.Close()
	check(call.Write(far))
	must(far.Read(make([]byte, 1)))
	if len(r.all()) == 0 {
		t.Error("the closed call has deleted a newer message")
	}
}
