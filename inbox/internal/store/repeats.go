package store

import (
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
)

// A ban or a drop outdates its own AsOf. So that a caller who has had no answer can repeat it, each verdict remembers the last calls that have renewed it.

const callsKept = 16

type lastCalls []verdict

func (l *lastCalls) fields(c *codec) {
	list(c, (*[]verdict)(l), func(call *verdict) { call.fields(c) })
}

// verdictCall is a call with an AsOf. Two that agree in all of it are one.
type verdictCall struct {
	row    key
	digest verdict
}

func (t *txn) verdictCall(kind byte, owner [16]byte, request []byte) verdictCall {
	sum := t.names.sum(in(tableVerdict).byte(kind).id(owner), request)
	return verdictCall{keyBuilder(verdictKey(kind, owner)).byte('c'), verdict(sum[:])}
}

// lastCalls takes a damaged row for none, which leaves a repeat outdated.
func (t *txn) lastCalls(call verdictCall) lastCalls {
	if _, err := t.snapshot.get(call.row); kv.IsLasting(err) {
		return nil
	}
	last, _ := load[lastCalls](t, call.row)
	return last
}

// refuseOutdated returns nil for a call that has outdated itself.
func (t *txn) refuseOutdated(call verdictCall) error {
	if slices.Contains(t.lastCalls(call), call.digest) {
		return nil
	}
	return ErrOutdated
}

func (t *txn) rememberCall(call verdictCall) {
	last := t.lastCalls(call)
	last = append(last[max(0, len(last)+1-callsKept):], call.digest)
	t.save(call.row, &last)
}

func (t *txn) banCall(id [16]byte, banned bool, past *streamPast) verdictCall {
	return t.verdictCall(banVerdicts, id, fmt.Append(encode(past), banned))
}

func (t *txn) dropCall(c consumer, past *consumerPast) verdictCall {
	return t.verdictCall(dropVerdicts, c.hash(), encode(past))
}

// ByShard splits a consumer's AsOf into one for each shard, which leaves the others alone.
func (a AsOf) ByShard() (each []AsOf) {
	record, _ := parseAsOf[consumerPast](a) // a foreign one has no shards
	for i, past := range record.parts {
		alone := make([]*consumerPast, len(record.parts))
		alone[i] = past
		each = append(each, asOfFrom(record.owner, alone...))
	}
	return each
}
