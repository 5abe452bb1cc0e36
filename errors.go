package lanternpost

import (
	"errors"
	"net"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/bridge"
	"lanternpost/internal/transport/tunnel"
)

// The kinds of [Error]. Test for them with errors.Is.
var (
	// ErrOverloaded means that relays still took no new circuit after about 15 seconds of tries, that exits could not connect through faults of their own, or that a dial had no answer from beyond a sound link to its entry.
	ErrOverloaded = errors.New("the network is overloaded")
	// ErrNotAllowed means that exits may not connect to the destination.
	ErrNotAllowed = errors.New("the destination is not allowed")
	// ErrExitsCannotConnect means that the exits which were tried did not find the destination's name, or were refused or not answered.
	// The destination may be down, or the fault may be theirs, as with a firewall. [Error.Exits] says how many tried.
	ErrExitsCannotConnect = errors.New("exits could not connect to the destination")
	// ErrStaleDirectory means that the client could not get the current consensus.
	ErrStaleDirectory = errors.New("no current consensus")
	// ErrNoPath means that the consensus has too few usable relays.
	ErrNoPath = errors.New("no usable path")
	// ErrPathLost means that a relay is silent, the line to the entry loses too many packets, or the exit no longer has the circuit.
	ErrPathLost = errors.New("the path was lost")
	// ErrReset means that the destination reset the connection.
	ErrReset = errors.New("the connection was reset")
	// ErrVersion means that the network's relays or its consensus are of another version
	// than this program. The older of the two must be upgraded.
	ErrVersion = errors.New("the network is of another version")
	// ErrClosed means that the Client or Conn was closed. It is net.ErrClosed.
	ErrClosed = net.ErrClosed
)

// Causes that an [Error] or Status.Problem may wrap beside its kind.
var (
	// ErrProxy means that the proxy could not be reached, or gave no connection.
	ErrProxy = tunnel.ErrProxy
	// ErrBridge means that no bridge could be reached, or that none passes anything on.
	ErrBridge = bridge.ErrBridge
	// ErrCrowdedAddress means that the entry takes no more TLS tunnels from the client's address for now.
	ErrCrowdedAddress = tunnel.ErrCrowded
	// ErrMayHaveArrived means that [Client.DialEarly] has failed, or was not waited for, after its first bytes were written. To send them again may deliver them twice.
	ErrMayHaveArrived = errors.New("what was written may have reached the destination, or may yet")
)

// ErrInboxVersion means that the inbox is of another version than this program. That includes
// an inbox of a release that cannot tell a source of every loss.
var ErrInboxVersion error = message.ErrVersion

// Error is a failure to open or keep a connection. It never holds an address.
type Error struct {
	// Kind is one of this package's Err values.
	Kind error
	// RetryAfter is the least time to wait before a retry, if a relay named one.
	RetryAfter time.Duration
	// Exits is how many exits have tried, for [ErrExitsCannotConnect].
	Exits int

	cause error
}

func (e *Error) Error() string { return "lanternpost: " + e.Unwrap()[0].Error() }

// Unwrap returns the underlying cause, if any, and then the Kind.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Kind}
	}
	return []error{e.cause, e.Kind}
}

// Retryable reports whether a later dial could succeed.
func (e *Error) Retryable() bool {
	return !errors.Is(e.Kind, ErrNotAllowed) && !errors.Is(e.Kind, ErrClosed) && !errors.Is(e, ErrVersion)
}

var (
	errClientClosed = publicError(&reason.Error{Code: reason.Closed})
	errOffline      = publicError(&reason.Error{Code: reason.EntryLost})
)

// publicError gives a circuit's error its Kind. Others, such as io.EOF, pass unchanged.
func publicError(err error) error {
	var code reason.Code
	if err == nil || !errors.As(err, &code) {
		return err
	}
	public := &Error{Kind: kindOf(code), cause: err}
	if code == reason.Unreachable {
		public.Exits = 1
	}
	if advice, ok := errors.AsType[*reason.Error](err); ok {
		public.RetryAfter, public.Exits = advice.RetryAfter, public.Exits+advice.OtherExits
	}
	return public
}

func kindOf(code reason.Code) error {
	switch code {
	case reason.Overloaded, reason.Draining, reason.ExitUnable:
		return ErrOverloaded
	case reason.NotAllowed:
		return ErrNotAllowed
	case reason.Unreachable:
		return ErrExitsCannotConnect
	case reason.StaleEpoch:
		return ErrStaleDirectory
	case reason.NoPath:
		return ErrNoPath
	case reason.Reset:
		return ErrReset
	case reason.Version:
		return ErrVersion
	case reason.Closed:
		return ErrClosed
	default:
		return ErrPathLost
	}
}
