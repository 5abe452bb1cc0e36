// Package record is what a run saw: a file of JSON lines on each machine,
// to which every process there appends.
package record

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// Kind says what happened, and so which of an Event's fields are set.
type Kind string

const (
	// Of the lab. Text is the fault, or the host's role.
	Joined   Kind = "joined" // Peer is the host's address
	Struck   Kind = "struck"
	Mended   Kind = "mended"
	DiskLost Kind = "disk-lost"
	Crashed  Kind = "crashed"
	Rebooted Kind = "rebooted" // its machine is back from a power cut
	Left     Kind = "left"     // its machine has played its whole part
	Logged   Kind = "logged"   // Text is a log line that holds a secret

	// Of a source. A message has a Number, and an attachment has a Name.
	Opened   Kind = "opened" // Name is the user, Peer the inbox, Number the replies taken
	Sent     Kind = "sent"
	Saved    Kind = "saved"
	Refused  Kind = "refused"
	Received Kind = "received" // a reply
	Ended    Kind = "ended"    // Text is the stream's error
	ToldLost Kind = "told-lost"
	Finished Kind = "finished"
	InEpoch  Kind = "in-epoch"

	// Of the service behind an inbox.
	Read    Kind = "read"
	Rewound Kind = "rewound" // the inbox did not know the cursor
	Offered Kind = "offered" // a reply is about to be posted
	Posted  Kind = "posted"

	// Of a SOCKS connection, which Stream names.
	Dialled    Kind = "dialled"
	Declined   Kind = "declined" // Text is the cause
	Connected  Kind = "connected"
	Accepted   Kind = "accepted" // Peer is the address that the destination saw
	UserEnd    Kind = "user-end" // Size of Number bytes came, Ending says how, Text is the error
	ServiceEnd Kind = "service-end"

	// Of an authority. Item is a signed consensus.
	Current  Kind = "current"
	Archived Kind = "archived"
)

// Unreachable is the fault of a host whose machine does not answer the first one.
const Unreachable = "machine unreachable"

// Ending is how one direction of a connection ended for its reader.
type Ending string

const (
	Clean   Ending = "clean"
	Broken  Ending = "broken"
	Garbled Ending = "garbled"
)

// Event is one line of the record.
type Event struct {
	Time   time.Time `json:"time"`
	Kind   Kind      `json:"kind"`
	Host   string    `json:"host,omitempty"`
	Peer   string    `json:"peer,omitempty"`
	Stream string    `json:"stream,omitempty"`
	Number uint64    `json:"number,omitempty"`
	Name   string    `json:"name,omitempty"`
	Digest string    `json:"digest,omitempty"`
	Size   uint64    `json:"size,omitempty"`
	Ending Ending    `json:"ending,omitempty"`
	Text   string    `json:"text,omitempty"`
	Key    string    `json:"key,omitempty"` // an authority's, in Joined
	Item   []byte    `json:"item,omitempty"`
}

// Digest stands for content in the record.
func Digest(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:10])
}

// Log appends events of one host. It is safe for concurrent use.
type Log struct {
	file *os.File
	host string
}

// Open opens the record for appending.
func Open(path string) (Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return Log{file: file}, err
}

// For returns the same record, for another host.
func (l Log) For(host string) Log { return Log{l.file, host} }

// Add writes at once, so that a kill loses nothing. It panics if it cannot,
// because a record with a hole proves nothing.
func (l Log) Add(e Event) {
	if e.Host = l.host; e.Time.IsZero() {
		e.Time = time.Now()
	}
	if err := json.NewEncoder(l.file).Encode(e); err != nil {
		panic(err)
	}
}

// Load merges records in the order of their machines' clocks.
func Load(paths ...string) (events []Event, err error) {
	for _, path := range paths {
		more, err := load(path)
		if err != nil {
			return nil, err
		}
		events = append(events, more...)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events, nil
}

// load reads a record, but for a last line that is still being written.
func load(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for decoder := json.NewDecoder(file); ; {
		var e Event
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return events, nil
		case err != nil:
			return nil, fmt.Errorf("%s, event %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
}
