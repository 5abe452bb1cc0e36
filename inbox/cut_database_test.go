package inbox

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// severable is a database whose scans can be cut off.
type severable struct {
	kv.DB
	cut atomic.Bool
}

func (s *severable) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if s.cut.Load() {
		return nil, kv.ErrUnavailable
	}
	return s.DB.Scan(ctx, from, to, limit)
}

func TestAReporterPassesAMachineThatHasLostOneDatabase(t *testing.T) {
	t.Parallel()
	second := &severable{DB: must(onDisk(vfs.NewMem())())}
	cutOff := newRig(t, spreadOver(onDisk(vfs.NewMem()), func() (kv.DB, error) { return second, nil }), Config{})
	listener := must(tls.Listen("tcp", "127.0.0.1:0", must(message.ServerTLS(cutOff.identity))))
	server := &http.Server{Handler: cutOff.Handler("")}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	sound, _ := reportersPort(t, cutOff.identity)
	address := pinnedAddress(cutOff.identity.ID(), []string{listener.Addr().String(), sound})
	remote := must(NewPinnedRemote(address, must(cutOff.AddToken(cutOff.ctx, "alice", false))))
	must(remote.Streams(cutOff.ctx, StreamID{}, 0))
	second.cut.Store(true)
	if _, err := remote.Streams(cutOff.ctx, StreamID{}, 0); err != nil {
		t.Errorf("the sound machine was not asked: %v", err)
	}
}
