package cli

import (
	"context"
	"log/slog"
	"sync"

	"github.com/coreos/go-systemd/v22/daemon"
)

// ServiceManager tells systemd how a daemon is doing. It does nothing unless systemd has asked for that.
type ServiceManager struct{ Logger *slog.Logger }

// announceStop reports that the daemon is stopping once ctx ends. If it has ended, wait returns when that is sent.
func (m ServiceManager) announceStop(ctx context.Context) (wait func()) {
	send := sync.OnceFunc(func() { m.notify(daemon.SdNotifyStopping) })
	context.AfterFunc(ctx, send)
	return func() {
		if ctx.Err() != nil {
			send()
		}
	}
}

func (m ServiceManager) Ready() { m.notify(daemon.SdNotifyReady) }

// Show sets the line that `systemctl status` prints. Every user of the machine can read it.
func (m ServiceManager) Show(line string) { m.notify("STATUS=" + line) }

func (m ServiceManager) notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		m.Logger.Warn("cannot notify systemd", "error", err)
	}
}
