package directory

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

const (
	timePurpose = "lanternpost time 1"
	// An entry puts all of its clients' nonces into one request to each authority, at
	// most once in batchGap, so that they cannot use it to flood the authorities.
	batchGap  = 250 * time.Millisecond
	maxBatch  = 255
	batchLife = 5 * time.Second
)

type nonce [16]byte

// challengeFor is the text that authorities sign with the time, for a batch of nonces.
func challengeFor(batch []nonce) string {
	digest := sha256.New()
	for _, n := range batch {
		digest.Write(n[:])
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// signedTime's fields are sent in this order.
type signedTime struct {
	Authority keys.ID
	UnixNano  int64
	Signature [ed25519.SignatureSize]byte
}

func timeMessage(unixNano int64, challenge string) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(unixNano)), challenge...)
}

func (s signedTime) answers(challenge string) bool {
	return s.Authority.Verify(timePurpose, timeMessage(s.UnixNano, challenge), s.Signature[:])
}

// signedTimes yields answers as they come, unchecked, each with its challenge.
type signedTimes = iter.Seq2[string, signedTime]

// askTimes asks every authority at once.
func (t *Tracker) askTimes(ctx context.Context, batch ...nonce) signedTimes {
	return func(yield func(string, signedTime) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var asking sync.WaitGroup
		defer asking.Wait()
		defer cancel()
		authorities := t.Authorities()
		challenge, answers := challengeFor(batch), make(chan *signedTime, len(authorities))
		for _, authority := range authorities {
			asking.Go(func() { answers <- t.askTime(ctx, authority, challenge) })
		}
		for range authorities {
			if answer := <-answers; answer != nil && !yield(challenge, *answer) {
				return
			}
		}
	}
}

// askTime returns one authority's answer, unchecked, or nil.
func (t *Tracker) askTime(ctx context.Context, authority consensus.Authority, challenge string) *signedTime {
	body, err := fetch.Get(ctx, t.client, authority.Address, "/v1/time?nonce="+challenge, 1024)
	if err != nil || len(body) < 8+ed25519.SignatureSize {
		return nil
	}
	return &signedTime{authority.ID, int64(binary.BigEndian.Uint64(body)), [ed25519.SignatureSize]byte(body[8:])}
}

// timeBatch is the clients of an entry that share one request to the authorities.
// Its fields are fixed once it has left timeBatches.open.
type timeBatch struct {
	nonces  []nonce
	clients []chan signedTime // each has room for every authority's answer
}

type timeBatches struct {
	mu     sync.Mutex
	open   *timeBatch
	sentAt time.Time
}

// serveTime writes the nonces of a batch that has the client's, and then each authority's answer.
func (t *Tracker) serveTime(w io.Writer, own nonce) error {
	batch, answers := t.joinBatch(own)
	if batch == nil {
		return errors.New("too many clients are asking for the time")
	}
	began := false
	for answer := range answers {
		var data []byte
		if !began {
			began, data = true, []byte{byte(len(batch.nonces))}
			data, _ = binary.Append(data, binary.BigEndian, batch.nonces) // these types are of fixed size
		}
		data, _ = binary.Append(data, binary.BigEndian, answer)
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) joinBatch(own nonce) (*timeBatch, <-chan signedTime) {
	b := &t.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil {
		b.open = new(timeBatch)
		time.AfterFunc(batchGap-min(time.Since(b.sentAt), batchGap), t.sendBatch)
	}
	if len(b.open.nonces) == maxBatch {
		return nil, nil
	}
	answers := make(chan signedTime, consensus.MaxAuthorities)
	b.open.nonces, b.open.clients = append(b.open.nonces, own), append(b.open.clients, answers)
	return b.open, answers
}

func (t *Tracker) sendBatch() {
	b := &t.batches
	b.mu.Lock()
	batch := b.open
	b.open, b.sentAt = nil, time.Now()
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), batchLife)
	defer cancel()
	for _, answer := range t.askTimes(ctx, batch.nonces...) {
		for _, client := range batch.clients {
			client <- answer
		}
	}
	for _, client := range batch.clients {
		close(client)
	}
}

// readTimes reads what serveTime wrote. A batch without the own nonce may be a replay, and yields nothing.
func readTimes(r io.Reader, own nonce, yield func(string, signedTime) bool) {
	var count uint8
	if binary.Read(r, binary.BigEndian, &count) != nil {
		return
	}
	batch := make([]nonce, count)
	if binary.Read(r, binary.BigEndian, batch) != nil || !slices.Contains(batch, own) {
		return
	}
	challenge := challengeFor(batch)
	for range consensus.MaxAuthorities {
		var answer signedTime
		if binary.Read(r, binary.BigEndian, &answer) != nil || !yield(challenge, answer) {
			return
		}
	}
}
