package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
)

var errStalled = errors.New("no answer in time")

// source is an authority or an entry, as a follower asks it.
type source interface {
	// open sends a request, and returns the update that answers it, and its length.
	open(ctx context.Context, q query) (io.ReadCloser, int64, error)
	times(ctx context.Context, own nonce) signedTimes
}

// query asks for what is newer than an epoch, or else for stems.
type query struct {
	stems    *stemRequest
	have     uint64
	base     *consensus.Document // of that epoch, if an entry may answer with a leap
	hold     time.Duration       // how long the source may wait for something newer
	patience time.Duration       // how long it may keep silent after that
	began    func(length int64)  // if set, is called when the answer begins
}

type authoritySource struct {
	tracker *Tracker
	address string
}

func (s authoritySource) open(ctx context.Context, q query) (io.ReadCloser, int64, error) {
	url := fmt.Sprintf("http://%s/v1/update?have=%d&hold_ms=%d", s.address, q.have, q.hold.Milliseconds())
	if q.stems != nil {
		names, _ := binary.Append(nil, binary.BigEndian, q.stems) // it is of fixed size
		url = fmt.Sprintf("http://%s/v1/stems?names=%x", s.address, names)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, 0, err
	}
	response, err := s.tracker.client.Do(request)
	if err != nil {
		return nil, 0, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, 0, errors.Join(fmt.Errorf("HTTP status %d", response.StatusCode), response.Body.Close())
	}
	return response.Body, response.ContentLength, nil
}

func (s authoritySource) times(ctx context.Context, own nonce) signedTimes {
	return s.tracker.askTimes(ctx, own)
}

type entrySource struct {
	tracker *Tracker
	entry   *consensus.Relay // nil for the client's own
}

// request's stream closes when ctx ends.
func (s entrySource) request(ctx context.Context, kind uint8, body any, additions ...byte) (net.Conn, error) {
	open := s.tracker.cfg.Mirror
	if open == nil {
		open = func(ctx context.Context, entry *consensus.Relay) (net.Conn, error) {
			return s.tracker.cfg.LastResort(ctx, s.tracker, entry)
		}
	}
	conn, err := open(ctx, s.entry)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	request, _ := binary.Append([]byte{kind}, binary.BigEndian, body) // it is of fixed size
	_, err = conn.Write(append(request, additions...))
	return conn, err
}

func (s entrySource) open(ctx context.Context, q query) (io.ReadCloser, int64, error) {
	var length uint32
	var conn net.Conn
	var err error
	if q.stems != nil {
		conn, err = s.request(ctx, wantStems, q.stems)
	} else {
		conn, err = s.request(ctx, wantUpdate, updateRequest{q.have, uint32(q.hold.Milliseconds())}, bit(q.base != nil, takesLeap))
	}
	if err == nil {
		err = binary.Read(conn, binary.BigEndian, &length)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("entry: %w", err)
	}
	return io.NopCloser(conn), int64(length), nil
}

func (s entrySource) times(ctx context.Context, own nonce) signedTimes {
	return func(yield func(string, signedTime) bool) {
		if conn, err := s.request(ctx, wantTime, own); err == nil {
			readTimes(conn, own, yield)
		}
	}
}

// reply is what came of a query.
type reply struct {
	update
	from source
	err  error
	// The source read its clock between these two readings of the local one.
	sent, received time.Time
}

// query is safe for concurrent use.
func (t *Tracker) query(ctx context.Context, from source, q query) reply {
	r := reply{from: from, sent: t.cfg.Clock().Round(0)}
	data, err := download(ctx, from, q)
	r.received, r.err = t.cfg.Clock().Round(0), err
	if err == nil {
		r.update, r.err = decodeUpdate(data)
		r.askedWith = q.base
	}
	return r
}

func download(ctx context.Context, from source, q query) (data []byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, silence := time.Now(), time.AfterFunc(q.hold+q.patience, func() { cancel(errStalled) })
	defer silence.Stop()
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if failure, ok := errors.AsType[*net.OpError](err); ok {
			err = failure.Err // the rest names this device's address
		}
	}()
	body, length, err := from.open(ctx, q)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if length < 0 || length > maxUpdateBytes {
		return nil, fmt.Errorf("an update needs a length of at most %d bytes", maxUpdateBytes)
	}
	if q.began != nil {
		q.began(length)
	}
	const chunk, trusted = 4 << 10, 1 << 20 // only so much is set aside on the sender's word
	for data = make([]byte, 0, min(length, trusted)); int64(len(data)) < length; silence.Reset(q.patience) {
		from, size := len(data), min(chunk, int(length)-len(data))
		data = slices.Grow(data, size)[:from+size]
		if _, err := io.ReadFull(body, data[from:]); err != nil {
			return nil, err
		}
		if time.Since(began) > transferLimit {
			return nil, errStalled
		}
	}
	return data, nil
}
