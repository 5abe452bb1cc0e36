package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A source that has kept no receipts, such as a codename, cannot check what a restore has taken. So a shard tells every connection when it has gone back.

func setbacksKey() key { return in(tableHold).byte('w') } // → setbacks
func cameBackKey() key { return in(tableHold).byte('o') } // → setbacks, with the To of the present hold

type setbacks []message.Setback

func (r *setbacks) fields(c *codec) {
	many(c, (*[]message.Setback)(r), func(s *message.Setback, c *codec) { numbers(c, &s.To, &s.At) })
}

// setbacksAt takes a damaged row for none, since the rest of the store must still serve.
func (t *txn) setbacksAt(k key) setbacks {
	row, err := t.snapshot.get(k)
	if at, written := t.written[string(k)]; written {
		row, err = t.writes[at].Value, nil
	}
	t.note(kv.UnlessLasting(err))
	all, malformed := decode[setbacks](row)
	if cmp.Or(err, malformed) != nil {
		return nil
	}
	return all
}

// noteComingBack precedes the hold of a shard that has not served since it came back. Only such a one knows its date.
func (t *txn) noteComingBack() {
	if written := t.headerBefore.Clock.Time; !t.isHeld() && written != 0 {
		t.save(cameBackKey(), &setbacks{{To: time.UnixMilli(written).Truncate(time.Hour).Unix()}})
	}
}

// noteResumption ends a hold's date, and adds a setback if later history is given up.
func (t *txn) noteResumption(wentBack bool) {
	latest := message.Setback{At: t.now.Unix()}
	if known := t.setbacksAt(cameBackKey()); len(known) > 0 {
		latest.To = known[0].To
		t.delete(cameBackKey())
	}
	if !wentBack {
		return
	}
	all := t.setbacksAt(setbacksKey())
	if len(all) > 0 {
		latest.At = max(latest.At, all[len(all)-1].At+1)
	}
	if all = append(all, latest); len(all) > message.MaxSetbacks {
		all[1].To = min(all[0].To, all[1].To)
		all = all[1:]
	}
	t.save(setbacksKey(), &all)
}

// knownSetbacks spares a connection the read, since each setback begins an era.
type knownSetbacks struct{ atomic.Pointer[eraSetbacks] }

type eraSetbacks struct {
	era [16]byte
	all setbacks
}

// tell returns those for the first batch of a stream's own connection.
func (k *knownSetbacks) tell(t *txn, batch Batch) setbacks {
	if !batch.First || batch.isTransfer() {
		return nil
	} else if known := k.Load(); known != nil && known.era == t.Era {
		return known.all
	}
	all := t.setbacksAt(setbacksKey())
	if t.err == nil {
		k.Store(&eraSetbacks{t.Era, all})
	}
	return all
}
