package inbox

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

// onWarning is a log that only says when it is warned.
type onWarning struct {
	slog.Handler
	warned func()
}

func (onWarning) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (w onWarning) Handle(context.Context, slog.Record) error {
	w.warned()
	return nil
}

func TestRunWaitsForRoomOnItsDisk(t *testing.T) {
	t.Parallel()
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", API: testkit.ServerAddress()}
	must(Init(c.Dir, InitOptions{Address: "127.0.0.1:7400"}))
	hugeLog := filepath.Join(c.Dir, storeDir, "huge.log") // sparse, and more than any disk has room to flush
	must(0, os.WriteFile(hugeLog, nil, 0o600))
	must(0, os.Truncate(hugeLog, 8<<40))
	c.Logger = slog.New(onWarning{slog.DiscardHandler, func() { _ = os.Remove(hugeLog) }})

	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, c) }()
	remote := must(Connect(c))
	defer remote.Close()
	testkit.Eventually(t, "the inbox to answer", func() bool {
		_, err := remote.Status(ctx)
		return err == nil || len(ended) > 0
	})
	stop()
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
}
