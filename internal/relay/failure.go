package relay

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"lanternpost/internal/base/reason"
)

// errNoRoute means that this machine's own table has no way to a destination.
var errNoRoute = errors.New("this machine has no route to the destination")

// routeErrors are what a missing or forbidding route gives.
var routeErrors = []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.EACCES, syscall.EINVAL, syscall.EADDRNOTAVAIL}

// noteNoRoute tells a missing route from a router's or the destination's word, which the kernel reports alike.
func noteNoRoute(err error) error {
	failure, ok := errors.AsType[*net.OpError](err)
	if !ok || !isAny(err, routeErrors...) {
		return err
	}
	to, ok := failure.Addr.(*net.TCPAddr)
	if !ok {
		return err
	}
	// Connecting a UDP socket sends nothing, and fails if there is no route.
	probe, probeErr := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to.AddrPort()))
	if probeErr == nil {
		_ = probe.Close()
	} else if isAny(probeErr, routeErrors...) {
		return errNoRoute
	}
	return err
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// Destinations counts an exit's attempts to connect, by outcome.
type Destinations struct {
	Connected uint64 `json:"connected"`
	// LookupFailed counts names that do not exist, and those for which the resolver failed.
	LookupFailed uint64 `json:"lookup_failed"`
	Unreachable  uint64 `json:"unreachable"`

	// These are the exit's own shortages.
	NoPort   uint64 `json:"no_port"`
	NoFile   uint64 `json:"no_file"`
	NoMemory uint64 `json:"no_memory"`
	NoRoute  uint64 `json:"no_route"`
}

// count notes an attempt's outcome, and returns what its client is told.
func (d *Destinations) count(err error) reason.Code {
	switch lookup, ofLookup := errors.AsType[*net.DNSError](err); {
	case err == nil:
		d.Connected++
		return reason.None
	case errors.Is(err, reason.NotAllowed):
		return reason.NotAllowed
	case errors.Is(err, context.Canceled):
		return reason.Unreachable
	case ofLookup:
		if d.LookupFailed++; lookup.IsNotFound {
			return reason.Unreachable
		}
	case isAny(err, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EAGAIN):
		d.NoPort++
	case isAny(err, syscall.EMFILE, syscall.ENFILE):
		d.NoFile++
	case isAny(err, syscall.ENOBUFS, syscall.ENOMEM, syscall.ENOSPC):
		d.NoMemory++
	case isAny(err, errNoRoute, syscall.ENETDOWN, syscall.EAFNOSUPPORT, syscall.EPERM):
		d.NoRoute++
	default:
		d.Unreachable++
		return reason.Unreachable
	}
	return reason.ExitUnable
}

// mayPass reports whether err is a failure of the destination's that trying again could mend.
// After one of the exit's own, its client does better with another exit.
func mayPass(err error) bool {
	var outcome Destinations
	_ = outcome.count(err)
	return outcome.Unreachable > 0
}
