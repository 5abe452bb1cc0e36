package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// handleSignals returns a context that ends at the first signal to stop the command. A second ends the process at once.
func handleSignals(command any) context.Context {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	switch command.(type) {
	case *relayRunCommand, *authorityRunCommand, *inboxRunCommand, *proxyCommand:
		signal.Ignore(syscall.SIGPIPE) // a daemon outlives the reader of its log
	default:
		if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
			stops = append(stops, syscall.SIGHUP) // so that a closed terminal leaves nothing half written
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, stop)
	return ctx
}
