// Package reason names the ways in which a circuit is refused or ends.
package reason

import (
	"cmp"
	"fmt"
	"time"
)

// Code is a reason as it travels on the wire. The zero value means success.
type Code uint8

// The values are part of the protocol. A later release may add more, and a reader treats one that it does not know as a failure.
const (
	None Code = iota
	Overloaded
	Draining
	NotAllowed
	Unreachable
	StaleEpoch
	EntryLost
	ExitLost
	PathLost
	Reset
	Closed
	Expired
	NoPath
	Protocol
	Silent
	Unknown
	ExitSilent
	Version
	// ExitUnable is an exit's word that it could not connect through a fault of its own. See Detailed.
	ExitUnable
)

// Detailed returns an ending's reason as it travels, with a detail that readers may skip.
// One that does so takes ExitUnable for Unreachable, and also leaves that exit.
func (c Code) Detailed() (code, detail byte) {
	if c == ExitUnable {
		return byte(Unreachable), 1
	}
	return byte(c), 0
}

// WithDetail undoes Detailed. The detail is the first byte of rest, if that has any.
func (c Code) WithDetail(rest []byte) Code {
	if c == Unreachable && len(rest) > 0 && rest[0] == 1 {
		return ExitUnable
	}
	return c
}

var texts = [...]string{
	None:        "no error",
	Overloaded:  "a relay is overloaded",
	Draining:    "a relay is shutting down",
	NotAllowed:  "the network does not allow this destination",
	Unreachable: "one exit could not connect to the destination, and the fault may be the exit's",
	StaleEpoch:  "the consensus is out of date",
	EntryLost:   "the entry relay does not answer: it is down, overloaded or out of reach",
	ExitLost:    "the exit relay does not answer",
	PathLost:    "no middle relay answers",
	Reset:       "the other end reset the connection",
	Closed:      "closed",
	Expired:     "the circuit expired",
	NoPath:      "the consensus offers no path",
	Protocol:    "a peer broke the protocol",
	Silent:      "the peer fell silent",
	Unknown:     "the relay does not know this circuit",
	Version:     "the relay speaks another version of the protocol: upgrade the older program",
	ExitSilent:  "a middle relay has stopped hearing the exit",
	ExitUnable:  "the exit relay is short of ports, files or memory, its resolver or route has failed, or its consensus is out of date",
}

func (c Code) Error() string {
	if int(c) < len(texts) {
		return texts[c]
	}
	return fmt.Sprintf("reason %d", uint8(c))
}

// Error is a reason with advice on when to try again.
type Error struct {
	Code       Code
	RetryAfter time.Duration // zero if the relay gave none
	// Text, if set, is said in place of the Code's own, which would claim more than is known. It never travels.
	Text string
	// OtherExits is how many exits before the last have said Unreachable too. It never travels.
	OtherExits int
}

func (e *Error) Error() string {
	text := cmp.Or(e.Text, e.Code.Error())
	if e.OtherExits > 0 {
		text = fmt.Sprintf("%d exits could not connect to the destination, and the fault may be theirs", e.OtherExits+1)
	}
	if e.RetryAfter > 0 {
		return fmt.Sprintf("%v; retry in %v", text, e.RetryAfter.Round(100*time.Millisecond))
	}
	return text
}

// Unwrap lets errors.Is match the Code.
func (e *Error) Unwrap() error { return e.Code }
