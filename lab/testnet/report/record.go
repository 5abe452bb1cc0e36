// Package report folds what one machine saw into a small record, and any number of
// records into a checked report.
package report

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/history"
	"lanternpost/lab/netem"
	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/procfs"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/traffic/messages"
)

const recordVersion = 7

// Record is one machine's account of a run. Its size follows the number of streams,
// not of messages.
type Record struct {
	Version int
	Plan    string // its fingerprint
	Machine int
	Zero    time.Time
	Cores   int
	CPU     time.Duration // the supervisor's own, up to the last send
	Busy    float64       // the CPUs' busy share in that time, whoever used them
	Stolen  float64       // the part of that share which their host took
	// Packets went through the interface that faces the other machines in that time. Drops are the whole machine's.
	Packets procfs.Packets
	Drops   map[string]int64
	Effort  map[int]Effort // by step of the timeline
	// Switch and SwitchCPU are of that time too.
	Switch    bundle.Stats  `json:",omitzero"`
	SwitchCPU time.Duration `json:",omitempty"`

	Hosts     map[int]*HostRecord
	Periods   map[int64]time.Duration // how long each epoch overlapped the traffic
	Census    *layout.Census          // of the last consensus seen
	Drills    map[int][]Drill         `json:",omitempty"` // by authority
	Traffic   Traffic
	Streams   history.Streams
	Directory *history.Directory
	// Problems make the run fail: a node that crashed, or a fault that could not be applied.
	Problems []string
	Warnings []string
}

// HostRecord is what one host used, over all of its lives.
type HostRecord struct {
	Sending  map[int64]Use // by epoch
	Draining netem.Usage
	CPU      time.Duration // up to the last send
	PeakRSS  int64
	// Counts adds up a relay's own counters, and ReorderPeak is the most that one life held out of order.
	Counts      map[string]float64 `json:",omitempty"`
	ReorderPeak int64              `json:",omitempty"`
}

// Drill is one that an authority has logged.
type Drill struct {
	Ended    time.Time `json:"ended"`
	Second   float64   `json:"second"` // in a report, from time zero
	Called   int64     `json:"called"`
	Answered int64     `json:"answered"`
}

// Use is a host's use in one epoch.
type Use struct {
	netem.Usage
	Datagrams, Resent int64
	ExitCircuits      int `json:",omitempty"` // at its end
}

// Class is a kind of message.
type Class string

// The classes. All but Attachments are of small messages.
const (
	Small       Class = "small"
	Warm        Class = "warm"
	Settled     Class = "open before" // on streams that were open at time zero
	ColdFirst   Class = "cold first"
	Attachments Class = "attachments"
	Calm        Class = "no fault"
	Bystanding  Class = "ends intact"
	Struck      Class = "ends struck"
	HostsUp     Class = "own hosts up" // due during a fault that spared the user's own host and inbox
	PathStruck  Class = "path struck"  // those of HostsUp whose entry or exit had the fault

	// Receipts are the waits of small messages with intact ends, without any reply.
	Receipts Class = "receipts"

	// These are the waits of replies, from the service to the source.
	ToSource        Class = "to source"
	ToIdleSource    Class = "to, idle" // replies that were held back
	ToSourceHostsUp Class = "to, hosts up"
)

// Traffic sums up the messages of some client hosts.
type Traffic struct {
	Waits Histograms[Class]
	// These are of small messages, by the step of the timeline in which they were due: those of
	// the class Settled, and the others. Carried is the payload answered in each step.
	SettledTimeline, LateTimeline Histograms[int]
	Carried                       map[int]float64
	Due                           map[int]float64 // the payload offered in each step
	Phases                        phasesTraffic
	// Breaks are the first of the circuits that broke although their ends had no fault.
	Breaks []Break
	// Floors is each small message's distance floor, Lateness how late it was handed
	// to the client package, and Rates each attachment's goodput.
	Floors, Lateness, Rates figures.Histogram
	// Regions counts small messages by their client's region, then their destination's.
	Regions map[string]map[string]float64

	Offered, Answered, AnsweredInTime float64 // payload bytes
	// Abandoned counts the small messages that a lost disk left with nobody to wait for them.
	Abandoned   int
	Users       int
	WarmStreams int
	Circuits    messages.Circuits
	Room        Room
}

// Histograms makes each histogram on first use.
type Histograms[K comparable] map[K]figures.Histogram

func (h Histograms[K]) of(key K) figures.Histogram {
	if h[key] == nil {
		h[key] = figures.Histogram{}
	}
	return h[key]
}

func (h Histograms[K]) merge(other Histograms[K]) {
	for key, histogram := range other {
		h.of(key).Merge(histogram)
	}
}

func (h Histograms[K]) all() figures.Histogram {
	sum := figures.Histogram{}
	for _, histogram := range h {
		sum.Merge(histogram)
	}
	return sum
}

// NewRecord returns an empty record.
func NewRecord(plan string, machine int) *Record {
	return &Record{
		Version: recordVersion, Plan: plan, Machine: machine,
		Effort: map[int]Effort{}, Drills: map[int][]Drill{}, Hosts: map[int]*HostRecord{}, Periods: map[int64]time.Duration{},
		Streams: history.NewStreams(), Directory: history.NewDirectory(),
		Traffic: Traffic{
			Waits: Histograms[Class]{}, LateTimeline: Histograms[int]{}, SettledTimeline: Histograms[int]{}, Carried: map[int]float64{},
			Due: map[int]float64{}, Phases: phasesTraffic{},
			Floors: figures.Histogram{}, Lateness: figures.Histogram{}, Rates: figures.Histogram{},
			Regions: map[string]map[string]float64{}, Circuits: messages.NewCircuits(), Room: Room{Ready: map[int]float64{}},
		},
	}
}

// Absorb adds what AddClient and AddService have put in another record.
func (r *Record) Absorb(other *Record) {
	r.Traffic.merge(other.Traffic)
	r.Streams.Merge(other.Streams)
	r.Directory.Merge(other.Directory)
}

func (t *Traffic) countEnds(from, to string, count float64) {
	if t.Regions[from] == nil {
		t.Regions[from] = map[string]float64{}
	}
	t.Regions[from][to] += count
}

func (t *Traffic) merge(other Traffic) {
	t.Waits.merge(other.Waits)
	t.LateTimeline.merge(other.LateTimeline)
	t.SettledTimeline.merge(other.SettledTimeline)
	addCounts(t.Carried, other.Carried)
	addCounts(t.Due, other.Due)
	for phase, traffic := range other.Phases {
		t.Phases.of(phase).merge(traffic)
	}
	t.Breaks = append(t.Breaks, other.Breaks...)
	t.Floors.Merge(other.Floors)
	t.Lateness.Merge(other.Lateness)
	t.Rates.Merge(other.Rates)
	for from, counts := range other.Regions {
		for to, count := range counts {
			t.countEnds(from, to, count)
		}
	}
	t.Offered, t.Answered, t.AnsweredInTime = t.Offered+other.Offered, t.Answered+other.Answered, t.AnsweredInTime+other.AnsweredInTime
	t.Abandoned += other.Abandoned
	t.Users, t.WarmStreams = t.Users+other.Users, t.WarmStreams+other.WarmStreams
	t.Room.merge(other.Room)
	c := &t.Circuits
	c.Built, c.Rebuilt = c.Built+other.Circuits.Built, c.Rebuilt+max(other.Circuits.Rebuilt, 0)
	addCounts(c.Closed, other.Circuits.Closed)
	addCounts(c.Broken, other.Circuits.Broken)
	addCounts(c.NotBuilt, other.Circuits.NotBuilt)
	addCounts(c.StreamsEnded, other.Circuits.StreamsEnded)
}

func addCounts[K comparable, N int | float64](total, more map[K]N) {
	for key, n := range more {
		total[key] += n
	}
}

// Write saves the record as gzipped JSON.
func (r *Record) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(store(*r)), zipped.Close(), file.Close())
}

// ReadRecord loads what Write saved.
func ReadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := stored{Record: NewRecord("", 0)}
	zipped, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zipped).Decode(&r)
	}
	if err == nil {
		err = r.restore()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: not a testnet record: %w", path, err)
	}
	if r.Version != recordVersion {
		return nil, fmt.Errorf("%s: this program reads records of version %d, not %d", path, recordVersion, r.Version)
	}
	return r.Record, nil
}
