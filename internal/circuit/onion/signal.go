package onion

import "lanternpost/internal/base/reason"

// A reusable circuit carries connections one after another, and signals among its bytes part them.
// The client's signal gives up the present connection, and may ask for the next. The exit sends one
// signal for each connection, after its last byte. A reader ignores what follows the fields that it knows.

// The client's signal is flags(1) length(1) destination.
const connectFlag = 2

// HangUpSignal gives up the present connection.
func HangUpSignal() []byte { return []byte{0, 0} }

// ConnectSignal asks for a connection to r's destination, padded as in a build.
func (r *Request) ConnectSignal() []byte {
	size := MaxDestination
	if r.Short && len(r.Destination) <= ShortDestination {
		size = ShortDestination
	}
	note := make([]byte, 2+size)
	note[0], note[1] = connectFlag|flag(r.Persist, persistFlag), byte(len(r.Destination))
	copy(note[2:], r.Destination)
	return note
}

// ParseSignal reads a client's signal, and reports whether it asks for a connection.
func ParseSignal(note []byte) (destination string, persist, connect bool) {
	if len(note) < 2 || note[0]&connectFlag == 0 || int(note[1]) > len(note[2:]) {
		return "", false, false
	}
	return string(note[2:][:note[1]]), note[0]&persistFlag != 0, true
}

// EndSignal is the exit's word that a connection has ended. Closed means that the destination ended it cleanly.
func EndSignal(why reason.Code) []byte {
	code, detail := why.Detailed()
	return []byte{code, detail}
}

// ParseEndSignal reads the exit's signal, which is never empty.
func ParseEndSignal(note []byte) reason.Code { return reason.Code(note[0]).WithDetail(note[1:]) }
