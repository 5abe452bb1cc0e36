package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// cometLogger keeps CometBFT quiet, since it calls every lost connection an error. It passes on the
// two failures that CometBFT only logs: a panic, and a file error, which its write-ahead log keeps for ever.
type cometLogger struct {
	*slog.Logger
	failed chan<- error // may be nil
}

func (cometLogger) Debug(string, ...any) {}

func (c cometLogger) Info(message string, fields ...any) { c.Logger.Debug(message, fields...) }

func (c cometLogger) Error(message string, fields ...any) {
	c.Logger.Debug(message, fields...)
	for _, field := range fields {
		if err, _ := field.(error); errors.As(err, new(*fs.PathError)) {
			c.fail(fmt.Errorf("its disk fails: %w", err))
		}
	}
	if message == "CONSENSUS FAILURE!!!" {
		c.fail(fmt.Errorf("the agreement engine failed: %.300v", fields[1]))
	}
}

func (c cometLogger) fail(err error) {
	select {
	case c.failed <- err:
	default:
	}
}

func (c cometLogger) With(...any) cmtlog.Logger { return c }
