package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// cometLogger keeps CometBFT quiet, since it calls every lost connection an error. It passes on the
// three things that CometBFT only logs: a panic, a file error, which its write-ahead log keeps for ever,
// and a vote under this member's own key that contradicts another.
type cometLogger struct {
	*slog.Logger
	failed      chan<- error // may be nil
	ownConflict func()       // nil outside the rounds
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
	if c.ownConflict != nil && strings.HasPrefix(message, "found conflicting vote from ourselves") {
		c.ownConflict()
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
