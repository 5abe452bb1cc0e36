package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"lanternpost/internal/cli/console"
)

// A connection to reloadSocket asks for a reload. The answer is reloadTaken, or why it was refused.
// Nothing is read from it, so a daemon takes changes only from its own files.
const (
	ReloadSocket  = "reload.sock"
	reloadTaken   = "Reloaded."
	reloadTimeout = time.Minute
)

var errReloadUnknown = errors.New("did not say whether it has reloaded")

func NothingChanged(cause error) error { return fmt.Errorf("nothing was changed: %w", cause) }

// ReloadDaemon is the reload command of a role, such as "relay".
func ReloadDaemon(ctx context.Context, role, stateDir string) error {
	if err := AskToReload(ctx, role, stateDir); errors.Is(err, errReloadUnknown) {
		return err
	} else if err != nil {
		return NothingChanged(err)
	}
	return console.PrintLine(reloadTaken)
}

// AskToReload returns nil once the daemon that runs from stateDir has read its files again, and accepted them.
func AskToReload(ctx context.Context, role, stateDir string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(stateDir, ReloadSocket))
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("run this as the %s's own user: %w", role, err)
	} else if err != nil {
		return fmt.Errorf("no %s answers in %s; start it, or restart it if `state_dir` or the program has changed: %w", role, stateDir, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(reloadTimeout))
	answer, err := io.ReadAll(conn)
	if err != nil || len(answer) == 0 {
		return errors.Join(fmt.Errorf("the %s %w", role, errReloadUnknown), err)
	} else if string(answer) != reloadTaken {
		return fmt.Errorf("the %s refuses: %s", role, answer)
	}
	return nil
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
	if err := r.listen(filepath.Join(stateDir, ReloadSocket)); err != nil {
		r.logger.Warn("commands cannot have this process reload, so use SIGHUP", "error", err)
	}
	r.manager.Ready()
}

func (r *Reloader[Config]) Close() {
	if r.listener != nil {
		r.listener.Close()
	}
}

func (r *Reloader[Config]) listen(path string) error {
	_ = os.Remove(path) // left by the last run
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	if err := os.Chmod(path, 0o600); err != nil { // whatever the umask and the folder allow
		return errors.Join(err, listener.Close())
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // by then the path may be the next process's
	r.listener = listener
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // out of files, for now
				time.Sleep(time.Second)
				continue
			}
			answer := reloadTaken
			if err := r.reload(); err != nil {
				answer = err.Error()
			}
			_, _ = io.WriteString(conn, answer)
			conn.Close()
		}
	}()
	return nil
}
