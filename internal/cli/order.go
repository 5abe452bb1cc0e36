package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"
)

// A daemon has a socket in its state folder for each order that it takes. A connection gives the order, and gets the answer. Nothing is read from it.

const orderTimeout = time.Minute

var errNoAnswer = errors.New("did not say whether it has obeyed")

// GiveOrder returns the answer of the daemon of a role, such as "relay".
func GiveOrder(ctx context.Context, role, stateDir, socket string) (string, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(stateDir, socket))
	if errors.Is(err, fs.ErrPermission) {
		return "", fmt.Errorf("run this as the %s's own user: %w", role, err)
	} else if err != nil {
		return "", fmt.Errorf("no %s answers in %s; start it, or restart it if `state_dir` or the program has changed: %w", role, stateDir, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(orderTimeout))
	answer, err := io.ReadAll(conn)
	if err != nil || len(answer) == 0 {
		return "", errors.Join(fmt.Errorf("the %s %w", role, errNoAnswer), err)
	}
	return string(answer), nil
}

// TakeOrders calls obey for each connection to a socket, until the listener is closed. The caller holds the state folder's lock.
func TakeOrders(stateDir, socket string, obey func() (answer string)) (net.Listener, error) {
	path := filepath.Join(stateDir, socket)
	_ = os.Remove(path) // left by the last run
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil { // whatever the umask and the folder allow
		return nil, errors.Join(err, listener.Close())
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // by then the path may be the next process's
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // out of files, for now
				time.Sleep(time.Second)
				continue
			}
			_, _ = io.WriteString(conn, obey())
			conn.Close()
		}
	}()
	return listener, nil
}
