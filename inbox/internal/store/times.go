package store

import "time"

// A stamp is the stored time of a message, a file or a reply. Its low stampTimeBits are the start of a step, in Unix
// milliseconds. The rest are that step's length in seconds, so that a change of the setting deletes nothing early.
// An earlier format's exact time is a stamp with no length.
const stampTimeBits = 44

// MaxTimeStep bounds Limits.TimeStep.
const MaxTimeStep = 24 * time.Hour

func stampOf(at time.Time, step time.Duration) int64 {
	step = step.Truncate(time.Second)
	return int64(step.Seconds())<<stampTimeBits | max(1, at.Truncate(step).UnixMilli())
}

// stamp returns the time to store with a message, a file or a reply. It follows a jump back only by having the transaction record that.
func (t *txn) stamp() int64 {
	if t.unwatched >= leastJump {
		t.unwatched, t.owesReading = 0, true
	}
	return stampOf(t.now.Add(t.unwatched), t.limits.TimeStep)
}

// stepStart and stepEnd are the Unix milliseconds between which a stamp was given.
func stepStart(stamp int64) int64 { return stamp & (1<<stampTimeBits - 1) }
func stepEnd(stamp int64) int64   { return stepStart(stamp) + 1000*(stamp>>stampTimeBits) }

// timeOf returns the start of a stamp's step, or for 0 the zero Time.
func timeOf(stamp int64) time.Time {
	if stamp == 0 {
		return time.Time{}
	}
	return time.UnixMilli(stepStart(stamp)).UTC()
}

// restampEntry changes an entry's stamp wherever that is stored, unless another process has.
func (t *txn) restampEntry(place Place, from, to int64) {
	entry, found := load[entryRecord](t, logKey(place))
	if !found || entry.Time != from {
		return
	}
	entry.Time = to
	t.save(logKey(place), &entry)
	s := t.stream(entry.Stream)
	if i := s.inRecordAt(place); i >= 0 {
		s.Newest[i].Time = to
	} else {
		t.save(indexKey(s.alias, place), &indexRecord{to})
	}
}

// blurred returns what is to be stored of an unfinished transfer's last activity. That is exact for
// as long as it shows whether the transfer moves, and then rounded up, so that nothing is given up early.
func blurred(active int64, step time.Duration, now time.Time) int64 {
	if end := time.UnixMilli(active).Add(step - 1).Truncate(step); step > 0 && now.Sub(end) >= MaxAttemptPause {
		return end.UnixMilli()
	}
	return active
}
