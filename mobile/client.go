// Package mobile is package lanternpost in the types that gomobile binds to Java
// and Objective-C. Each method does what its namesake there does. Those that take
// a [Scope] block, so call them off the main thread.
//
// [Cause] and [Refused] take the place of errors.Is, and [LossOf] gives the fields of a loss.
// Listeners take the place of callbacks and channels. They are called on any thread, and may
// throw only where that is declared. An empty array is null, so test a reply's body before you use it.
//
// Plain connections, Isolate, NewUser, a conversation's Send and a stream's Watch are not bound.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"lanternpost"
	"lanternpost/internal/transport/bridge"
)

// An app on Android has no home folder, so its default StateDir is stateFolder, beside the network file.
var hasNoHome = runtime.GOOS == "android"

const stateFolder = "lanternpost-state"

// Scope ends the calls that are given it. Where one is taken, null never ends.
type Scope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewScope returns a Scope that ends at Cancel, or after timeoutMillis unless that is 0.
func NewScope(timeoutMillis int64) *Scope {
	s := new(Scope)
	if timeoutMillis == 0 {
		s.ctx, s.cancel = context.WithCancel(context.Background())
	} else {
		s.ctx, s.cancel = context.WithTimeout(context.Background(), duration(timeoutMillis))
	}
	return s
}

// duration stops at the longest that there is, which is 292 years.
func duration(millis int64) time.Duration {
	const most = math.MaxInt64 / int64(time.Millisecond)
	return time.Duration(min(max(millis, -most), most)) * time.Millisecond
}

// Cancel ends the Scope. Any thread may call it.
func (s *Scope) Cancel() { s.cancel() }

func (s *Scope) context() context.Context {
	if s == nil {
		return context.Background()
	}
	return s.ctx
}

// Config describes a Client.
type Config struct {
	// NetworkFile is the path of the network file. It is required, unless there is an Invitation.
	NetworkFile string
	// Invitation takes its place, and may bring bridges. On Android it needs a StateDir.
	Invitation *Invitation
	// StateDir is a private folder for the consensus and the choice of entry. The default
	// is "lanternpost-state" beside the network file on Android, and elsewhere the library's.
	StateDir string
	// MemoryOnly keeps nothing on disk, unless StateDir is set. Every start then draws a new entry, which is less anonymous.
	MemoryOnly bool
	// NoEarlyData gives a stream's first message forward secrecy at once, for one more round trip.
	NoEarlyData bool
	// TwoExits spreads every stream's files over two exits, which is quicker on a busy network, and doubles the odds of a hostile one.
	// So it is off. Turn it on only where the waits for files matter more. See journal/balance.md.
	TwoExits bool
	// Proxy is the URL of an HTTP or SOCKS5 proxy for all traffic. The system's setting is not read.
	Proxy string
	// Bridges has a bridge on each line. Unless it is empty, the Client contacts no other host.
	Bridges string
	// Transports has a line for each pluggable transport that Bridges may use: "obfs4=PROGRAM", or
	// "obfs4=socks5://127.0.0.1:PORT" if the app runs it itself, as it must on iOS.
	Transports string
	// KeepAliveMillis is how long a Stream may be idle before its path and its inbox are tested: from
	// 1,000 to 100,000, or 0 for 25,000.
	KeepAliveMillis int64
}

func (c *Config) network() (lanternpost.Config, error) {
	if c.Invitation != nil {
		return c.Invitation.inner.Config(), nil
	}
	return lanternpost.LoadConfig(c.NetworkFile)
}

// Client opens message streams.
type Client struct{ inner *lanternpost.Client }

// NewClient is Start. Java would otherwise have an empty constructor, which makes an object that cannot work.
// So would Stream, State and Delivery.
func NewClient(config *Config) (*Client, error) { return Start(config) }

// Start returns a Client at once, which gets the consensus in the background.
func Start(config *Config) (*Client, error) {
	if config == nil {
		config = new(Config)
	}
	cfg, err := config.network()
	if err != nil {
		return nil, err
	}
	cfg.StateDir, cfg.MemoryOnly, cfg.NoEarlyData, cfg.Proxy = config.StateDir, config.MemoryOnly, config.NoEarlyData, config.Proxy
	cfg.TwoExits = config.TwoExits
	if config.Bridges != "" {
		own, err := bridge.ParseList(config.Bridges)
		if err != nil {
			return nil, fmt.Errorf("bridges: %w", err)
		}
		cfg.Bridges = append(cfg.Bridges, own...)
	}
	if cfg.Transports, err = bridge.ParseTransports(strings.Split(config.Transports, "\n")); err != nil {
		return nil, err
	}
	if hasNoHome && cfg.StateDir == "" && !cfg.MemoryOnly {
		if config.NetworkFile == "" {
			return nil, errors.New("without a network file, name a StateDir")
		}
		cfg.StateDir = filepath.Join(filepath.Dir(config.NetworkFile), stateFolder)
	}
	cfg.KeepAlive = duration(config.KeepAliveMillis)
	inner, err := lanternpost.New(cfg)
	if err != nil {
		return nil, err
	}
	return &Client{inner}, nil
}

// EraseState removes all that closed Clients have kept in a StateDir. On Android it must be named, even if it is the default.
func EraseState(stateDir string) error {
	if stateDir == "" && hasNoHome {
		return errors.New("name the folder to erase: the default is " + stateFolder + ", beside the network file")
	}
	return lanternpost.EraseState(stateDir)
}

// NetworkChanged tells the Client that the device has a new address or network.
func (c *Client) NetworkChanged() { c.inner.NetworkChanged() }

// Sleep lets the radio rest. The Client stops fetching the consensus, and each Stream disconnects once it
// has finished sending. Wake ends that, and so does a later new Stream, Send or transfer.
func (c *Client) Sleep() { c.inner.Sleep() }

// Wake undoes Sleep.
func (c *Client) Wake() { c.inner.Wake() }

// Close closes the Client and its Streams. It may block for two seconds.
func (c *Client) Close() error { return c.inner.Close() }

// Status is a Client's condition.
type Status struct {
	// State is "starting", "idle", "ready", "failing", "asleep" or "closed".
	State string
	// Problem says why it is starting or failing, or is empty.
	Problem string
	// Stale means that a newer consensus is overdue.
	Stale bool
	// Tunnelled means that the entry is reached over TLS, or through a bridge.
	Tunnelled bool
	// Exposed means that the network file names no entries, so an authority sees the device's address.
	Exposed bool
	// ClockErrorSeconds is how far the device's clock is ahead. The Client corrects for it.
	ClockErrorSeconds int64
}

func newStatus(s lanternpost.Status) *Status {
	return &Status{
		State: string(s.State), Problem: describe(s.Problem),
		Stale: s.Stale, Tunnelled: s.Tunnelled, Exposed: s.Exposed, ClockErrorSeconds: int64(s.ClockError / time.Second),
	}
}

// Status returns the present condition.
func (c *Client) Status() *Status { return newStatus(c.inner.Status()) }

// StatusListener is called on a thread of the library's. A slow one skips to the newest Status.
type StatusListener interface{ OnStatus(status *Status) }

// Watch returns at once. It reports the present Status and each change, until scope
// ends or the Client closes.
func (c *Client) Watch(scope *Scope, listener StatusListener) {
	if listener != nil {
		go func() {
			for status := range c.inner.Watch(scope.context()) {
				listener.OnStatus(newStatus(status))
			}
		}()
	}
}
