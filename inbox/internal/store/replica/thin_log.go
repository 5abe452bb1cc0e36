package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// thinLog writes each piece once, to the state's slots, and keeps only a pointer. It is a prototype, and cannot read such a log back.
type thinLog struct {
	*raftlog.File
	state *state
}

func (l thinLog) thin(r raftlog.Record) (_ raftlog.Record, all []kv.Pair, _ error) {
	r.Entries = slices.Clone(r.Entries)
	for i, entry := range r.Entries {
		if len(entry.Data) < kv.PieceBytes/4 {
			continue
		}
		writes := core.WritesIn(entry.Data)
		thin, err := l.state.Stage(writes)
		if err != nil {
			return r, nil, err
		}
		data, err := core.Encode(thin)
		if err != nil {
			return r, nil, err
		}
		data[0], all = entry.Data[0], append(all, writes...)
		r.Entries[i] = &pb.Entry{Index: entry.Index, Term: entry.Term, Data: data}
	}
	return r, all, nil
}

func (l thinLog) Append(r raftlog.Record) error {
	r, _, err := l.thin(r)
	if err != nil {
		return err
	}
	return l.File.Append(r)
}

func (l thinLog) Replace(r raftlog.Record) error {
	r, kept, err := l.thin(r)
	if err == nil {
		err = l.File.Replace(r)
	}
	if err == nil {
		l.state.Unstage(kept)
	}
	return err
}
