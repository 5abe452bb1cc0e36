package store

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// A request can arrive after its caller has given it up. So a request that names no refs must carry an AsOf,
// which its caller has read just before, and then touches nothing that has come since.

// AsOf says how a stream or a consumer stood at one moment. A call from within the process may leave it empty, and then goes by the moment of its commit.
type AsOf string

// ErrOutdated is the answer to a call that would undo what has been done since its AsOf.
var ErrOutdated = errors.New("another call or a restore has come since as_of or the horizon was read: read it again")

var errForeignAsOf = fmt.Errorf("%w: as_of is not one that was read for this stream or consumer", ErrInvalid)

// asOfRecord is what an AsOf encodes. A consumer's has a part for each shard, which is nil for one that a call is to leave alone.
type asOfRecord[Part any, P recordOf[Part]] struct {
	owner [16]byte
	parts []*Part
}

func (r *asOfRecord[Part, P]) fields(c *codec) {
	c.array(r.owner[:])
	many(c, &r.parts, optionalPart[Part, P])
}

func optionalPart[Part any, P recordOf[Part]](part **Part, c *codec) {
	optional(c, part, func(part *Part, c *codec) { P(part).fields(c) })
}

func asOfFrom[Part any, P recordOf[Part]](owner [16]byte, parts ...*Part) AsOf {
	return AsOf(base64.RawURLEncoding.EncodeToString(encode(&asOfRecord[Part, P]{owner, parts})))
}

func parseAsOf[Part any, P recordOf[Part]](asOf AsOf) (asOfRecord[Part, P], error) {
	value, textErr := base64.RawURLEncoding.DecodeString(string(asOf))
	record, err := decode[asOfRecord[Part, P]](value)
	return record, cmp.Or(textErr, err)
}

func partsOf[Part any, P recordOf[Part]](asOf AsOf, owner [16]byte, count int) ([]*Part, error) {
	if asOf == "" {
		return make([]*Part, count), nil
	}
	record, err := parseAsOf[Part, P](asOf)
	if err != nil || len(record.parts) != count || cmp.Or(record.parts...) == nil || asOfFrom[Part, P](owner, record.parts...) != asOf {
		return nil, errForeignAsOf
	}
	return record.parts, nil
}

// verdict stands for the last of the calls that can undo each other: bans and their lifting, drops of consumers, or deletions of streams.
// Owners whose last bytes agree share one, as they do a lane. So the rows are few, and outlast their owners.
type verdict [8]byte

const banVerdicts, dropVerdicts, deletionVerdicts = 'b', 'd', 'e'

func (v *verdict) fields(c *codec) { c.array(v[:]) }

func verdictKey(kind byte, owner [16]byte) key { return in(tableVerdict).byte(kind).byte(owner[15]) }

func (t *txn) verdict(kind byte, owner [16]byte) verdict {
	last, _ := load[verdict](t, verdictKey(kind, owner))
	return last
}

func (t *txn) renewVerdict(kind byte, owner [16]byte) {
	random := randomID()
	t.save(verdictKey(kind, owner), (*verdict)(random[:]))
}

// streamPast is how a stream stood. It has only the stream's own places, since its mark vouches for no others.
type streamPast struct {
	extent
	mark       message.Mark
	ban        verdict
	unfinished []bodyEnd // its uploads and spools
	partial    bool      // it had more uploads than are named
	banned     bool      // never set beside the seventh release, which would refuse the AsOf
}

// bodyEnd is enough of a BodyID to tell a stream's unfinished bodies apart.
type bodyEnd [6]byte

func endOf(body BodyID) bodyEnd { return bodyEnd(body[len(body)-len(bodyEnd{}):]) }

func (p *streamPast) fields(c *codec) {
	numbers(c, (*uint64)(&p.place), &p.reply)
	c.marks(&p.mark)
	p.ban.fields(c)
	many(c, &p.unfinished, func(end *bodyEnd, c *codec) { c.array(end[:]) })
	c.flags(&p.partial, &p.banned)
}

// had reports whether an unfinished body had been begun. The past may be nil.
func (p *streamPast) had(body BodyID) bool {
	return p == nil || slices.Contains(p.unfinished, endOf(body))
}

// descendsFrom is false if a restore may have given the past's places and numbers to other things, as when its mark is too old to tell.
func (t *txn) descendsFrom(s *stream, p *streamPast) bool {
	return p == nil || p.mark.Count == 0 || t.hasMark(s, p.mark)
}

func (t *txn) pastOf(s *stream) *streamPast {
	spools, _ := rowsOf[spoolRecord](t, in(tableSpool).id(s.alias))
	uploads, allUploads := rowsOf[uploadRecord](t, in(tableUpload).id(s.alias))
	past := streamPast{extent{s.newestEntry().Place, s.Replies.Count}, s.newestMark(), t.verdict(banVerdicts, s.id), nil, !allUploads, s.Banned && t.allAreUpgraded()}
	for body := range spools {
		past.unfinished = append(past.unfinished, endOf(body))
	}
	for _, upload := range uploads {
		past.unfinished = append(past.unfinished, endOf(upload.Body))
	}
	return &past
}

// StreamNow returns the AsOf for deleting or banning a stream, which need not exist.
func (store *Store) StreamNow(ctx context.Context, id message.StreamID) (AsOf, error) {
	call := streamNowCall{stream: id}
	err := store.readPast(ctx, store.of(id), &call)
	return asOfFrom(id, call.past), err
}

type streamNow struct {
	past *streamPast
	head *knownPlace
}

type streamNowCall struct {
	smallCall
	stream message.StreamID
	streamNow
}

func (n *streamNowCall) request(c *codec) { c.array(n.stream[:]) }

func (n *streamNowCall) answer(c *codec) {
	optional(c, &n.past, (*streamPast).fields)
	optionalPart(&n.head, c)
}

func (n *streamNowCall) on(ctx context.Context, s *shard) (err error) {
	id := n.stream
	n.streamNow, err = transact(ctx, s.lane, operation{looks: true}, func(t *txn) (streamNow, error) {
		return streamNow{t.pastOf(t.stream(id)), t.sealedPlace(t.Head)}, nil
	})
	return err
}

// consumerPast is how a consumer stood in one shard.
type consumerPast struct {
	saved, acked Place // the last of each
	drop         verdict
	reading      verdict // see readings
}

func (p *consumerPast) fields(c *codec) {
	numbers(c, &p.saved, &p.acked)
	p.drop.fields(c)
	p.reading.fields(c)
}

// readings stand for the last pasts that were read. A store that lacks one may have given its places to other messages.
type readings struct {
	Head   Place // at the last
	Random []verdict
}

const (
	readingsKind = 'r'
	readingsKept = 32
)

func (r *readings) fields(c *codec) {
	numbers(c, &r.Head)
	list(c, &r.Random, func(one *verdict) { one.fields(c) })
}

// readingOf returns a reading that vouches for the places up to one.
func (t *txn) readingOf(c consumer, through Place) verdict {
	k := verdictKey(readingsKind, c.hash())
	all, _ := load[readings](t, k)
	if random := randomID(); len(all.Random) == 0 || all.Head < through {
		all = readings{t.Head, append(all.Random[max(0, len(all.Random)+1-readingsKept):], verdict(random[:]))}
		t.save(k, &all)
	}
	return all.Random[len(all.Random)-1]
}

// isOutdated reports whether a drop or a restore may have come since a past, which may be nil.
func (t *txn) isOutdated(c consumer, p *consumerPast) bool {
	if p == nil {
		return false
	}
	all, _ := load[readings](t, verdictKey(readingsKind, c.hash()))
	return p.drop != t.verdict(dropVerdicts, c.hash()) || !slices.Contains(all.Random, p.reading)
}

// ConsumerNow returns the AsOf for a consumer's skip or drop.
func (store *Store) ConsumerNow(ctx context.Context, name string) (AsOf, error) {
	c, err := consumerNamed(name)
	if err != nil {
		return "", err
	}
	pasts := make([]*consumerPast, store.count)
	err = together(store.count, func(i int) error {
		call := consumerNowCall{consumer: c, through: All}
		err := store.do(ctx, i, &call)
		pasts[i] = call.past
		return err
	})
	return asOfFrom(c.hash(), pasts...), err
}

// Within narrows a consumer's AsOf to the shards that another names. An empty one narrows nothing.
func Within(a, other AsOf) AsOf {
	record, _ := parseAsOf[consumerPast](a) // a foreign one has no shards
	named, _ := parseAsOf[consumerPast](other)
	if other == "" || len(named.parts) != len(record.parts) {
		return a
	}
	for i, past := range named.parts {
		if past == nil {
			record.parts[i] = nil
		}
	}
	return asOfFrom(record.owner, record.parts...)
}

// OutdatedPart is ErrOutdated for a consumer's call that all shards have carried out, except those that Left names.
type OutdatedPart struct{ Left AsOf }

func (OutdatedPart) Error() string { return ErrOutdated.Error() }
func (OutdatedPart) Unwrap() error { return ErrOutdated }

// inShards makes a call on a consumer in one shard, counted from 1, or with 0 in all. It gives each shard its own past.
func (store *Store) inShards(ctx context.Context, shard int, name string, asOf AsOf, callFor func(consumer, *consumerPast) call) error {
	c, err := consumerNamed(name)
	if err != nil {
		return err
	}
	pasts, err := partsOf[consumerPast](asOf, c.hash(), store.count)
	if err != nil {
		return err
	}
	left := make([]*consumerPast, store.count)
	err = together(store.count, func(i int) error {
		if shard != 0 && shard != i+1 || asOf != "" && pasts[i] == nil {
			return nil
		}
		err := store.do(ctx, i, callFor(c, pasts[i]))
		if pasts[i] != nil && errors.Is(err, ErrOutdated) {
			left[i], err = pasts[i], nil
		}
		return err
	})
	if err == nil && cmp.Or(left...) != nil {
		return OutdatedPart{asOfFrom(c.hash(), left...)}
	}
	return err
}

type consumerNowCall struct {
	smallCall
	consumer consumer
	through  Place // the past ends here at the latest
	past     *consumerPast
}

func (n *consumerNowCall) request(c *codec) {
	characters(&n.consumer, c)
	numbers(c, &n.through)
}

func (n *consumerNowCall) answer(c *codec) { optional(c, &n.past, (*consumerPast).fields) }

func (n *consumerNowCall) on(ctx context.Context, s *shard) (err error) {
	c, through := n.consumer, n.through
	n.past, err = transact(ctx, s.lane, operation{harmless: true}, func(t *txn) (*consumerPast, error) {
		saved := min(t.Head, through)
		return &consumerPast{saved, t.acked(c).last(), t.verdict(dropVerdicts, c.hash()), t.readingOf(c, saved)}, nil
	})
	return err
}

// asOfThrough returns an AsOf that ends at a place of this shard, and leaves the other shards alone.
func (s *shard) asOfThrough(ctx context.Context, c consumer, through Place) (AsOf, error) {
	call, pasts := consumerNowCall{consumer: c, through: through}, make([]*consumerPast, s.ordinal.Count)
	err := call.on(ctx, s)
	pasts[s.ordinal.Index] = call.past
	return asOfFrom(c.hash(), pasts...), err
}
