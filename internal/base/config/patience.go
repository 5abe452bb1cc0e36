package config

import (
	"context"
	"log/slog"
	"time"
)

// usualUpdate is longer than another program's update takes, unless that is suspended or its disk is stuck.
const usualUpdate = 2 * time.Second

// WaitForState returns the context of a client's wait to write to its state folder. A wait that is longer than usual is logged, and ends with life.
func WaitForState(life context.Context, logger *slog.Logger) (_ context.Context, done func()) {
	wait, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		select {
		case <-wait.Done():
			return
		case <-time.After(usualUpdate):
		}
		logger.Warn("waiting for another program that is writing to the state folder")
		select {
		case <-wait.Done():
		case <-life.Done():
		}
	}()
	return wait, done
}
