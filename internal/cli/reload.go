package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"lanternpost/internal/cli/console"
)

// The answer on ReloadSocket is reloadTaken, or why the reload was refused. A daemon takes changes only from its own files.
const ReloadSocket, reloadTaken = "reload.sock", "Reloaded."

func NothingChanged(cause error) error { return fmt.Errorf("nothing was changed: %w", cause) }

// ReloadDaemon is the reload command of a role, such as "relay".
func ReloadDaemon(ctx context.Context, role, stateDir string) error {
	if err := AskToReload(ctx, role, stateDir); errors.Is(err, errNoAnswer) {
		return err
	} else if err != nil {
		return NothingChanged(err)
	}
	return console.PrintLine(reloadTaken)
}

// AskToReload returns nil once the daemon that runs from stateDir has read its files again, and accepted them.
func AskToReload(ctx context.Context, role, stateDir string) error {
	answer, err := GiveOrder(ctx, role, stateDir, ReloadSocket)
	if err == nil && answer != reloadTaken {
		return fmt.Errorf("the %s refuses: %s", role, answer)
	}
	return err
}

// Reloader hands a running daemon its configuration, and tells whoever asked what came of it.
type Reloader[Config any] struct {
	load     func() (Config, error)
	logger   *slog.Logger
	manager  ServiceManager
	Configs  chan Config
	verdicts chan error
	turn     sync.Mutex
	listener net.Listener // nil until the daemon is ready
}

// NewReloader reloads at every SIGHUP.
func NewReloader[Config any](load func() (Config, error), logger *slog.Logger) *Reloader[Config] {
	r := &Reloader[Config]{load: load, logger: logger, manager: ServiceManager{logger}, Configs: make(chan Config), verdicts: make(chan error, 1)}
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			_ = r.reload() // which logs a refusal
		}
	}()
	return r
}

// Reloaded takes the daemon's verdict on the last of the configs.
func (r *Reloader[Config]) Reloaded(verdict error) { r.verdicts <- verdict }

func (r *Reloader[Config]) reload() error {
	r.turn.Lock()
	defer r.turn.Unlock()
	next, err := r.load()
	if err != nil {
		r.logger.Error("reload refused; nothing was changed", "error", err)
	} else {
		r.Configs <- next
		err = <-r.verdicts
	}
	if err != nil {
		r.manager.Show("The last reload was refused, and the log says why.")
	} else {
		r.manager.Show(reloadTaken)
	}
	return err
}

// Ready opens the socket, and then tells systemd. The caller holds the state folder's lock.
func (r *Reloader[Config]) Ready(stateDir string) {
	var err error
	r.listener, err = TakeOrders(stateDir, ReloadSocket, func() string {
		if err := r.reload(); err != nil {
			return err.Error()
		}
		return reloadTaken
	})
	if err != nil {
		r.logger.Warn("commands cannot have this process reload, so use SIGHUP", "error", err)
	}
	r.manager.Ready()
}

func (r *Reloader[Config]) Close() {
	if r.listener != nil {
		r.listener.Close()
	}
}
