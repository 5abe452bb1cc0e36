package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"lanternpost/internal/message"
)

// An acknowledgement or a reply that arrives late must not undo a later drop of its consumer, or deletion of its stream.
// They are too frequent to read an AsOf first. So each drop and deletion takes a place, and such a call says how far its
// caller knew the shard to have come. If that is not as far, it is refused and told more, and a caller that still waits repeats it.

// Horizon says how far some shards are known to have come. Its text is a list of SHARD:NUMBER, with commas.
// A shard's last number is its place, and any before that is the seal by which the shard knows that it has given that place out.
// A held shard gives no seal.
type Horizon struct {
	mu     sync.Mutex
	places [MaxShards]knownPlace
	named  [MaxShards]bool
}

func (h *Horizon) set(shard int, place knownPlace) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.places[shard], h.named[shard] = place, true
}

// Take replaces what is known of the shards that a text names.
func (h *Horizon) Take(text string) error {
	var earlier [MaxShards]uint64
	for item := range strings.SplitSeq(text, ",") {
		first, second, _ := strings.Cut(strings.TrimSpace(item), ":")
		shard, shardErr := strconv.Atoi(first)
		place, placeErr := strconv.ParseUint(second, 10, 53)
		if shardErr != nil || placeErr != nil || shard < 1 || shard > MaxShards {
			return fmt.Errorf("%w: a horizon is a list of SHARD:PLACE, with commas", ErrInvalid)
		}
		h.set(shard-1, knownPlace{Place(place), earlier[shard-1]})
		earlier[shard-1] = place
	}
	return nil
}

func (h *Horizon) String() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var items []string
	for shard, known := range h.places {
		if known.seal != 0 {
			items = append(items, fmt.Sprint(shard+1, ":", known.seal))
		}
		if h.named[shard] {
			items = append(items, fmt.Sprint(shard+1, ":", known.place))
		}
	}
	return strings.Join(items, ",")
}

// Horizons are those of one request.
type Horizons struct {
	Known Horizon // by its caller, as it set out
	Found Horizon // for its answer
}

type horizonsKey struct{}

// WithHorizons returns a context whose acknowledgements and replies get ErrOutdated if they may have been overtaken.
func WithHorizons(ctx context.Context, h *Horizons) context.Context {
	return context.WithValue(ctx, horizonsKey{}, h)
}

// knownPlace is one shard's part of a Horizon.
type knownPlace struct {
	place Place
	seal  uint64 // or zero
}

func (k *knownPlace) fields(c *codec) {
	numbers(c, &k.place)
	numbers(c, &k.seal)
}

// sealedPlace is as sealed is for a mark.
func (t *txn) sealedPlace(place Place) *knownPlace { return sealPlace(t.seals, t.servedEra(), place) }

func sealPlace(seals *names, era [16]byte, place Place) *knownPlace {
	if era == [16]byte{} {
		return &knownPlace{place: place}
	}
	seal := seals.sum(in(tableHold).id(era).number(uint64(place)))
	return &knownPlace{place, binary.BigEndian.Uint64(seal[:]) >> (64 - 53)}
}

// horizon is that of the last commit.
func (s *shard) horizon() *knownPlace {
	s.mu.Lock()
	defer s.mu.Unlock()
	return sealPlace(s.seals, s.era, s.seen.head)
}

// checkServes comes before a consumer's step.
func (t *txn) checkServes(known *knownPlace) error {
	if t.judgeHorizon(known); t.isHeld() {
		return ErrHeld
	}
	return nil
}

// judgeHorizon holds a shard that has given out a later place than it has.
func (t *txn) judgeHorizon(known *knownPlace) {
	if known != nil && known.seal != 0 && known.place > t.Head && *known == *sealPlace(t.seals, t.Era, known.place) {
		t.hold(WentBack)
	}
}

// knownOf returns nil for a call from within the process.
func knownOf(ctx context.Context, shard int) *knownPlace {
	if h, given := ctx.Value(horizonsKey{}).(*Horizons); given {
		return new(h.Known.places[shard])
	}
	return nil
}

// readPast also finds a shard's horizon.
func (store *Store) readPast(ctx context.Context, shard int, call *streamNowCall) error {
	err := store.do(ctx, shard, call)
	if err == nil {
		tellHorizon(ctx, shard, call.head)
	}
	return err
}

func tellHorizon(ctx context.Context, shard int, head *knownPlace) {
	if h, given := ctx.Value(horizonsKey{}).(*Horizons); given && head != nil {
		h.Found.set(shard, *head)
	}
}

// FindHorizon sets the horizon for a request's answer. It asks the shard of a stream, or for the zero ID every shard.
func (store *Store) FindHorizon(ctx context.Context, id message.StreamID) error {
	if id != (message.StreamID{}) {
		return store.readPast(ctx, store.of(id), &streamNowCall{})
	}
	return together(store.count, func(i int) error { return store.readPast(ctx, i, &streamNowCall{}) })
}

// findHorizonAfter follows a call that has ended with err.
func (store *Store) findHorizonAfter(ctx context.Context, shard int, err error) {
	if errors.Is(err, ErrOutdated) {
		_ = store.readPast(ctx, shard, &streamNowCall{}) // or else the repeat does
	}
}
