// Package journal is what a run's users, services and faults did and were told: a file of JSON
// lines, written before the fact and apart from the hosts' disks, so that it survives every fault.
// It judges nothing. The testnet's checker reads its tags, and the black-box checker the rest.
package journal

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"lanternpost/lab/history"
)

// Kind says what happened, and so which of an Event's fields are set.
type Kind string

const (
	// Of the lab. Text is the fault, or the host's role.
	Joined   Kind = "joined" // Peer is the host's address
	Struck   Kind = "struck" // of a replica, Number is how many connections sources had to it
	Mended   Kind = "mended"
	Burdened Kind = "burdened"  // a fault that excuses no broken connection
	DiskLost Kind = "disk-lost" // Number is how many so far, if known. Backup is what takes its place, or 0 for nothing
	BackedUp Kind = "backed-up" // Backup, from 1, is a copy of the disk at some time since Began
	Started  Kind = "started"   // an inbox has answered a call since Began, and Text is the cause of any hold
	Crashed  Kind = "crashed"
	Rebooted Kind = "rebooted" // its machine is back from a power cut
	Left     Kind = "left"     // its machine has played its whole part
	Logged   Kind = "logged"   // Text is a log line that holds a secret

	// Of a source. A message has a Number, and an attachment has a Name.
	Opened    Kind = "opened" // Name is the user, Peer the inbox, Number the replies taken, Size the messages saved
	Sent      Kind = "sent"
	Saved     Kind = "saved" // Span is the round trip that the path's distance alone would take
	Refused   Kind = "refused"
	Received  Kind = "received"  // a reply. Key is its ID, and Span is when it was posted, from time zero
	Announced Kind = "announced" // a reply that is a file, whose name is its Digest
	Fetched   Kind = "fetched"   // all of such a file, just before the inbox can hear of that
	FileGone  Kind = "file-gone" // its download was given up
	Ended     Kind = "ended"     // Text is the stream's error
	ToldLost  Kind = "told-lost" // of the messages in Numbers, and of so many Files
	Finished  Kind = "finished"
	InEpoch   Kind = "in-epoch"  // Number is the epoch, Began its start, Digest its hash
	Abandoned Kind = "abandoned" // the source no longer knows of the message, or cannot retry it
	Withdrawn Kind = "withdrawn" // a reply came without its body, which the service had deleted
	Corrupt   Kind = "corrupt"   // either end got other content than its tag stands for

	// Of an app on a conversation, whose ID is the Stream. Key is a letter's key, or a reply's ID.
	Written     Kind = "written"      // a text, or a file with a Name, is about to be given. Text is Directly for a Send
	Queued      Kind = "queued"       // Name is the letter's ID
	Cancelling  Kind = "cancelling"   // the letter with the ID in Name
	Flushed     Kind = "flushed"      // a Flush that was called at Began has succeeded
	Delivered   Kind = "delivered"    // a Send has succeeded
	PartSaved   Kind = "part-saved"   // of the letter with the ID in Name: its text with a Number, or the file that Text names
	Handed      Kind = "handed"       // a reply, as a new one
	HandedAgain Kind = "handed-again" // as one that the app has had
	Stored      Kind = "stored"       // the app has it on disk
	Emptied     Kind = "emptied"      // the load is over, and the outbox is empty
	AppFailed   Kind = "app-failed"   // Text is an error that no fault explains
	AppStruck   Kind = "app-struck"   // Text is the fault, and there is no Stream

	// Of a source's circuit. Text is why it ended.
	Built    Kind = "built"  // Number is its epoch, Began when it was dialled
	Closed   Kind = "closed" // Span is how long its exit had been silent
	NotBuilt Kind = "not-built"

	// Of the service behind an inbox. Key is an ID, and Began is when the call was made.
	Read         Kind = "read"         // its consumer was given a message
	Acknowledged Kind = "acknowledged" // all that it has read of Shard
	Held         Kind = "held"         // a stream's page shows a message that it was never given
	Deleted      Kind = "deleted"      // it deleted such a message, or tried to
	Offered      Kind = "offered"      // a reply is about to be posted
	Posted       Kind = "posted"
	Taken        Kind = "taken" // the inbox says so of a reply

	// Of a replicated inbox.
	AllCurrent Kind = "all-current" // its status says so of the replicas, after a wait since Began
	NotCurrent Kind = "not-current" // that wait was given up. Text is the status
	Listed     Kind = "listed"      // the process at Peer, asked at Began, shows the Numbers of a stream's messages
	Probed     Kind = "probed"      // a write to every shard, first tried at Began, has succeeded at the host, or the run has ended first
	Searched   Kind = "searched"    // a machine holds Number deleted texts. The oldest is Text, deleted at Began, in the file Name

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

// Directly is the Text of a Written event whose letter passes no outbox.
const Directly = "directly"

// AndDeleted is the Text of an Acknowledged event whose call also deleted the messages.
const AndDeleted = "and deleted"

// These are the Texts of Struck events that a replicated inbox bears as one fault, whatever the number of machines. ZoneLost is only the start of one.
const Growing, Shrinking, ZoneLost = "grow", "shrink", "zone "

// PrekeyRequest stands for the stream of a connection on which a destination is taken for an inbox.
const PrekeyRequest = "prekey request"

// Unreachable is the fault of a host whose machine does not answer the first one.
const Unreachable = "machine unreachable"

// Ending is how one direction of a connection ended for its reader.
type Ending string

const (
	Clean   Ending = "clean"
	Broken  Ending = "broken"
	Garbled Ending = "garbled"
)

// GivenUp is the Text of a Closed event whose circuit a stream gave up, as the oldest of too many spares.
const GivenUp = "given up by its stream"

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

	Tag    Tag           `json:"tag,omitzero"`
	Ends   [2]uint16     `json:"ends,omitzero"` // in Sent and Closed, the hosts of the entry and exit
	Span   time.Duration `json:"span,omitzero"`
	Began  time.Time     `json:"began,omitzero"`
	Place  uint64        `json:"place,omitzero"`
	Shard  int           `json:"shard,omitzero"` // which of an inbox's databases, from 1
	Backup uint64        `json:"backup,omitzero"`

	Numbers []uint64 `json:"numbers,omitempty"`

	// In ToldLost:
	Files uint32 `json:"files,omitzero"`
	// A source that has come back without its ledger may be unable to check these messages, and so many files.
	Unchecked      []uint64 `json:"unchecked,omitempty"`
	UncheckedFiles uint32   `json:"unchecked_files,omitzero"`
}

// Tag is what a message or a reply says of itself in its content. It is the run's own
// numbering, where an Event's Stream and Number are those of the system under test.
type Tag struct {
	Stream history.StreamID `json:"s"`
	Number uint32           `json:"n,omitzero"` // the message's place in the schedule, from 1
	Reply  uint32           `json:"r,omitzero"` // its reply's place among the stream's, or 0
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
	e.Host = l.host
	if e.Time.IsZero() {
		e.Time = time.Now()
	}
	if err := json.NewEncoder(l.file).Encode(e); err != nil {
		panic(err)
	}
}

// Sync makes the journal survive a power cut too.
func (l Log) Sync() error { return l.file.Sync() }

// Past passes each event that the log's host has added so far to apply.
func (l Log) Past(apply func(Event)) error {
	_, err := replay(l.file.Name(), l.host, apply)
	return err
}

// Mend is Open for a journal with one writer. It first drops what a power cut has torn.
func Mend(path string) (Log, error) {
	l, err := Open(path)
	if err != nil {
		return l, err
	}
	whole, err := replay(path, "", nil)
	return l, errors.Join(err, l.file.Truncate(whole))
}

// Replay passes each event to apply. A missing file is an empty journal.
func Replay(path string, apply func(Event)) error {
	if _, err := replay(path, "", apply); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Load merges journals in the order of their machines' clocks.
func Load(paths ...string) (events []Event, err error) {
	for _, path := range paths {
		if _, err := replay(path, "", func(e Event) { events = append(events, e) }); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events, nil
}

// replay reads one host's events, or all, up to a line that is still being written or has a
// hole from a power cut. It returns how many bytes came before that.
func replay(path, host string, apply func(Event)) (whole int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lines := bufio.NewReaderSize(file, 1<<16)
	for number := 1; ; number++ {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) || bytes.IndexByte(line, 0) >= 0 {
			return whole, nil
		} else if err != nil {
			return whole, err
		}
		whole += int64(len(line))
		if apply == nil || !bytes.Contains(line, []byte(host)) || len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return whole, fmt.Errorf("%s:%d: %w", path, number, err)
		}
		if host == "" || e.Host == host {
			apply(e)
		}
	}
}
