package bridge

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"lanternpost/internal/transport/tcp"
)

const launchTimeout = 10 * time.Second

// transport is a client of Tor's pluggable transport specification, version 1. Its program
// starts when a bridge first needs it, and again if it has died or hangs.
type transport struct {
	name, program string
	proxy         string          // a URL, or ""
	ctx           context.Context // whose end stops the program
	workers       *sync.WaitGroup

	mu  sync.Mutex
	run *run // nil while no program runs
}

// run is one life of a program.
type run struct {
	ready chan struct{} // closes once the rest is set
	socks string
	kill  context.CancelFunc
	err   error
}

var errHangs = errors.New("hangs, and is started again")

// localCall dials a program, and notes whether that says anything. One that works answers the first step of SOCKS5 by itself.
type localCall struct {
	net.Conn
	answered bool
}

func (c *localCall) Dial(network, address string) (net.Conn, error) {
	return c.DialContext(context.Background(), network, address)
}

func (c *localCall) DialContext(ctx context.Context, network, address string) (_ net.Conn, err error) {
	c.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
	return c, err
}

func (c *localCall) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.answered = c.answered || n > 0
	return n, err
}

func newTransport(ctx context.Context, workers *sync.WaitGroup, name, program string, via *url.URL) (*transport, error) {
	t := &transport{name: name, program: program, ctx: ctx, workers: workers}
	socks, running := strings.CutPrefix(program, "socks5://")
	switch {
	case running && !isLoopback(socks):
		return nil, fmt.Errorf(`the transport %s is not at a loopback address like "socks5://127.0.0.1:47351"`, name)
	case running && via != nil:
		return nil, fmt.Errorf(`the transport %s is running already, so it cannot be told of the proxy; tell it yourself, and set the proxy to "direct"`, name)
	case running:
		t.run = &run{ready: make(chan struct{}), socks: socks}
		close(t.run.ready)
	case via != nil:
		t.proxy = strings.Replace(via.String(), "socks5h://", "socks5://", 1)
	}
	return t, nil
}

func isLoopback(address string) bool {
	addr, err := netip.ParseAddrPort(address)
	return err == nil && addr.Addr().IsLoopback()
}

func (t *transport) opener(line Line) opener {
	var account *proxy.Auth // its two fields carry the arguments
	if text := line.arguments; len(text) > socksField {
		account = &proxy.Auth{User: text[:socksField], Password: text[socksField:]}
	} else if text != "" {
		account = &proxy.Auth{User: text, Password: "\x00"}
	}
	return func(ctx context.Context) (net.Conn, error) {
		r := t.start()
		select {
		case <-r.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if r.err != nil {
			return nil, fmt.Errorf("the program for %s %w", t.name, r.err)
		}
		var call localCall
		dialer, _ := proxy.SOCKS5("tcp", r.socks, account, &call) // it never fails
		conn, err := dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", line.address)
		timedOut := (ctx.Err() != nil || os.IsTimeout(err)) && !errors.Is(context.Cause(ctx), context.Canceled)
		if err != nil && timedOut && !call.answered && r.kill != nil {
			r.kill()
			return nil, fmt.Errorf("the program for %s %w", t.name, errHangs)
		} else if err != nil {
			return nil, fmt.Errorf("%s gave no connection: %s", t.name, strings.TrimPrefix(tcp.WithoutAddresses(err).Error(), "unknown error "))
		}
		return conn, nil
	}
}

// start returns the present run, which it begins if there is none.
func (t *transport) start() *run {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.run == nil {
		r := &run{ready: make(chan struct{})}
		t.run = r
		t.workers.Go(func() {
			if err := t.execute(r); err != nil {
				r.err = err
				close(r.ready)
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			t.run = nil
		})
	}
	return t.run
}

// execute returns when the program has ended. It returns an error if it has not made r ready.
func (t *transport) execute(r *run) error {
	state, err := os.MkdirTemp("", "")
	if err != nil {
		return fmt.Errorf("has no folder to work in: %w", err)
	}
	defer os.RemoveAll(state)
	ctx, kill := context.WithCancel(t.ctx)
	defer kill()
	cmd := exec.CommandContext(ctx, t.program)
	cmd.Env = t.environment(state)
	_, inErr := cmd.StdinPipe() // it closes, and so stops the program, even if this process is killed
	output, outErr := cmd.StdoutPipe()
	if err = errors.Join(inErr, outErr); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return fmt.Errorf("does not start: %w", err)
	}
	defer func() {
		kill()
		_ = cmd.Wait() // it was killed
	}()
	context.AfterFunc(ctx, func() { _ = output.Close() }) // which a child of the program may hold open
	late := time.AfterFunc(launchTimeout, kill)
	r.socks, err = t.readMethod(output)
	if late.Stop(); err != nil {
		return err
	}
	r.kill = kill
	close(r.ready)
	_, _ = io.Copy(io.Discard, output)
	return nil
}

func (t *transport) environment(state string) []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(variable), "=")
		return strings.HasPrefix(name, "TOR_PT_") || strings.HasSuffix(name, "_PROXY")
	})
	if t.proxy != "" {
		env = append(env, "TOR_PT_PROXY="+t.proxy)
	}
	return append(env, "TOR_PT_MANAGED_TRANSPORT_VER=1", "TOR_PT_EXIT_ON_STDIN_CLOSE=1", "TOR_PT_CLIENT_TRANSPORTS="+t.name, "TOR_PT_STATE_LOCATION="+state)
}

// readMethod returns where the program serves SOCKS5. It repeats none of the program's words, which may hold the proxy's password.
func (t *transport) readMethod(output io.Reader) (socks string, _ error) {
	obeysProxy := t.proxy == ""
	for lines := bufio.NewScanner(output); lines.Scan(); {
		words := append(strings.Fields(lines.Text()), "", "", "", "")
		if words[0] == "CMETHODS" || strings.HasSuffix(words[0], "-ERROR") {
			break
		}
		obeysProxy = obeysProxy || words[0] == "PROXY" && words[1] == "DONE"
		if words[0] == "CMETHOD" && words[1] == t.name && words[2] == "socks5" && isLoopback(words[3]) {
			socks = words[3]
		}
	}
	switch {
	case !obeysProxy:
		return "", errors.New("does not agree to use the proxy")
	case socks == "":
		return "", errors.New("does not offer that transport")
	}
	return socks, nil
}
