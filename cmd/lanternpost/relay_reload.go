package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lanternpost/internal/relay/relayd"
)

// A connection to reloadSocket asks for a reload. The answer is reloadTaken, or why it was refused.
const (
	reloadSocket  = "reload.sock"
	reloadTaken   = "Reloaded."
	reloadTimeout = time.Minute
)

type relayReloadCommand struct{ relayConfigFlag }

func (c *relayReloadCommand) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(cfg.StateDir, reloadSocket))
	if err != nil {
		return fmt.Errorf("no relay answers in %s; if `state_dir` has changed, that needs a restart: %w", cfg.StateDir, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(reloadTimeout))
	answer, err := io.ReadAll(conn)
	if err != nil || len(answer) == 0 {
		return errors.Join(errors.New("the relay did not say whether it has reloaded"), err)
	} else if string(answer) != reloadTaken {
		return fmt.Errorf("nothing was changed: %s", answer)
	}
	return printLine("%s", answer)
}

// reloader hands a running relay its configuration file, and tells whoever asked what came of it.
type reloader struct {
	file     relayConfigFlag
	logger   *slog.Logger
	manager  serviceManager
	configs  chan relayd.Config
	verdicts chan error
	turn     sync.Mutex
}

func (r *reloader) reload() error {
	r.turn.Lock()
	defer r.turn.Unlock()
	next, err := r.file.load()
	if err != nil {
		r.logger.Error("reload refused; nothing was changed", "error", err)
	} else {
		r.configs <- next
		err = <-r.verdicts
	}
	if err != nil {
		r.manager.show("The last reload was refused, and the log says why.")
	} else {
		r.manager.show(reloadTaken)
	}
	return err
}

// listen answers `relay reload` until stop is called. The caller holds the state folder's lock.
func (r *reloader) listen(stateDir string) (stop func()) {
	path := filepath.Join(stateDir, reloadSocket)
	_ = os.Remove(path) // left by a crash
	listener, err := net.Listen("unix", path)
	if err != nil {
		r.logger.Warn("`lanternpost relay reload` cannot reach this relay, so reload it with SIGHUP", "error", err)
		return func() {}
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // by then the path may be the next relay's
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
	return func() { listener.Close() }
}
