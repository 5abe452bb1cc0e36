package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// handleSignals returns a context that ends at the first signal to stop the command. A second ends the process at once.
func handleSignals(daemon bool) context.Context {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if daemon {
		signal.Ignore(syscall.SIGPIPE)
	} else if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		stops = append(stops, syscall.SIGHUP) // so that a closed terminal leaves nothing half written
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, stop)
	return ctx
}
