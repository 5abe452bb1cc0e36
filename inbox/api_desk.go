package inbox

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// These calls let a reporter keep an index of many streams, and write to colleagues.

const (
	routeDigests = "GET /v1/digests"
	routeStarts  = "GET /v1/starts"

	// MaxStarts is the most streams that one call of [Remote.Starts] reads.
	MaxStarts = 128
	// A start has at most startMessages, and all those of one call have at most startsBytes.
	startMessages, startsBytes = 16, 1 << 20
)

// NotesStream is the stream whose replies are reporters' sealed notes to each other. No source has a key with this ID, so none can fetch them.
var NotesStream = store.NotesStream

// ClaimKey starts the key of a note by which a reporter begins a deletion. A full inbox still has some room for those.
const ClaimKey = store.ClaimKey

// Digest sums up some streams. It changes whenever one of them does.
type Digest struct {
	Streams int    `json:"streams"`
	Sum     uint64 `json:"sum,string"`
}

// Digests has a Digest for each first byte of a stream's ID.
type Digests [256]Digest

// Add counts a stream in.
func (d *Digests) Add(s Stream) {
	d[s.ID[0]].Streams++
	d[s.ID[0]].Sum += StreamSum(s)
}

// StreamSum changes with what a stream holds, but not when its source only connects.
func StreamSum(s Stream) uint64 {
	fields := append(make([]byte, 0, 128), s.ID[:]...)
	for _, n := range []uint64{uint64(s.Messages), uint64(s.Bytes), s.Replies, s.RepliesReceived, s.Lost, uint64(s.Newest), uint64(s.Active.Unix())} {
		fields = binary.BigEndian.AppendUint64(fields, n)
	}
	if s.Banned {
		fields = append(fields, 1)
	}
	if s.RepliesTaken != s.RepliesReceived { // only then, so that earlier releases' sums agree for most streams
		fields = binary.BigEndian.AppendUint64(fields, s.RepliesTaken)
	}
	sum := sha256.Sum256(fields)
	return binary.BigEndian.Uint64(sum[:])
}

func (in *Inbox) serveDigests(r *request) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		var mu sync.Mutex
		var digests Digests
		var notesAge bool
		err := in.do(ctx, func(ctx context.Context) error {
			return in.store.EachStream(ctx, func(page []Stream) {
				mu.Lock()
				defer mu.Unlock()
				for _, s := range page {
					digests.Add(s)
					notesAge = notesAge || s.ID == NotesStream && s.Expires.Sub(in.store.Now()) < message.Lifetime/2
				}
			})
		})
		if notesAge {
			_ = in.keepNotes(ctx) // there are months left in which to try again
		}
		return &digests, err
	})
}

func (in *Inbox) keepNotes(ctx context.Context) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.Keep(ctx, NotesStream) })
}

// Digests shows which streams have changed since they were listed.
func (r *Remote) Digests(ctx context.Context) (Digests, error) {
	return get[Digests](ctx, r, "digests")
}

// TokenDigest tells a Remote's token from others. No named token outlasts a restore, which can leave a [Digest] as it was.
func (r *Remote) TokenDigest() string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(r.token))) }

// LastMasthead returns the path of the last masthead that the inbox has had on this machine, if any.
func (c Config) LastMasthead() string { return filepath.Join(c.Dir, mastheadFile) }

func (in *Inbox) serveStarts(r *request) (any, error) {
	words := strings.SplitN(r.value("streams"), ",", MaxStarts)
	streams := make([]StreamID, len(words))
	for i, word := range words {
		if streams[i].UnmarshalText([]byte(word)) != nil {
			r.refuse(fmt.Errorf("%w: streams must be up to %d IDs, with commas between them", errBadRequest, MaxStarts))
		}
	}
	return in.withPage(r, 0, func(ctx context.Context) (any, error) {
		starts, room := make([][]Message, len(streams)), startsBytes
		for i, stream := range streams {
			page, err := in.ReadStream(ctx, stream, Ref{}, startMessages)
			size := 0
			for j, m := range page {
				size += len(m.Body)
				page[j].Withheld = r.withholds(&page[j].Body, m.Attachment)
			}
			if err == nil && size <= room { // or else the stream's own call has the messages or the error
				starts[i], room = page, room-size
			}
		}
		return starts, context.Cause(ctx)
	})
}

// Starts returns the first few messages of each of up to MaxStarts streams. It may leave any stream's out.
func (r *Remote) Starts(ctx context.Context, streams []StreamID) ([][]Message, error) {
	words := make([]string, len(streams))
	for i, stream := range streams {
		words[i] = stream.String()
	}
	starts, err := get[[][]Message](ctx, r, "starts?streams=%s", strings.Join(words, ","))
	if err == nil && len(starts) != len(streams) {
		return nil, fmt.Errorf("the inbox answered for %d of %d streams", len(starts), len(streams))
	}
	return starts, err
}
