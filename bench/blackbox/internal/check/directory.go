package check

import (
	"crypto/ed25519"
	"encoding/hex"
	"maps"
	"slices"

	"lanternpost/lab/journal"
)

// mostFirstWeight bounds a weight that follows none. Last is what the relay once had in the position, or 0.
func mostFirstWeight(capacity, last uint64, witnessAtExit bool) uint64 {
	const newcomerKbit, newcomerPercent, headroomPercent = 5000, 21, 109
	if last > 0 {
		return max(newcomerKbit, last)
	}
	if witnessAtExit { // its full weight can pass its capacity
		capacity = capacity * headroomPercent / 100
	}
	return max(newcomerKbit, capacity*newcomerPercent/100)
}

type sighting struct {
	document
	first journal.Event
}

func (v Verdict) directory(events []journal.Event) {
	var authorities []ed25519.PublicKey
	epochs := map[uint64]sighting{}
	held := map[string]journal.Event{} // each host's latest epoch, in Number
	follow := func(e journal.Event) {
		if before := held[e.Host].Number; e.Number < before {
			v.broke(Epoch, e, "went back from epoch %d to %d", before, e.Number)
		}
		held[e.Host] = e
	}
	var lastMended uint64 // the newest epoch when the last fault ended
	var newest uint64
	for _, e := range events {
		switch e.Kind {
		case journal.Joined:
			if key, err := hex.DecodeString(e.Key); err == nil && len(key) == ed25519.PublicKeySize {
				authorities = append(authorities, key)
			}
		case journal.Mended, journal.Rebooted:
			lastMended = newest
		case journal.DiskLost:
			// A client forgets with its disk. An authority must catch up before it answers.
			if held[e.Host].Kind == journal.InEpoch {
				delete(held, e.Host)
			}
		case journal.InEpoch:
			follow(e)
		case journal.Current, journal.Archived:
			d, err := parseItem(e.Item)
			if err != nil {
				v.broke(Signature, e, "%v", err)
				continue
			}
			v.Counts["consensus copies compared"]++
			if signers := d.signers(authorities); 3*signers <= 2*len(authorities) {
				v.broke(Signature, e, "epoch %d has %d signatures", d.epoch, signers)
			}
			if seen, known := epochs[d.epoch]; !known {
				epochs[d.epoch] = sighting{d, e}
			} else if seen.hash != d.hash {
				v.broke(Fork, e, "its epoch %d differs from %s's", d.epoch, seen.first.Host)
			}
			e.Number = d.epoch
			if e.Kind == journal.Current {
				newest = max(newest, d.epoch)
				follow(e)
			}
		}
	}
	for _, e := range held {
		if e.Number <= lastMended {
			v.broke(Stuck, e, "still in epoch %d after the last fault", e.Number)
		}
	}
	v.Counts["epochs"] = len(epochs)
	v.succession(epochs)
}

func (v Verdict) succession(epochs map[uint64]sighting) {
	past := map[[32]byte]relay{} // each relay's side, its highest capacity, and its last weights that were not zero
	lowest := uint64(100)
	for _, epoch := range slices.Sorted(maps.Keys(epochs)) {
		child := epochs[epoch]
		if parent, known := epochs[epoch-1]; known {
			if child.parent != parent.hash {
				v.broke(Fork, child.first, "epoch %d has another parent", epoch)
			}
			for _, at := range []position{middle, entry, exit} {
				v.growth(parent, child, past, at)
			}
		}
		var filled [3]bool
		for id, now := range child.relays {
			was := past[id]
			if was.side != middle && now.side != middle && was.side != now.side {
				v.broke(Side, child.first, "%x changed sides in epoch %d", id[:4], epoch)
			}
			was.side, was.capacity = max(was.side, now.side), max(was.capacity, now.capacity, 1)
			lowest = min(lowest, 100*now.capacity/was.capacity)
			if now.side == entry && now.weight[entry] == 0 {
				v.Counts["epochs that an entry spent without entry weight"]++
			}
			for at, weight := range now.weight {
				if weight > 0 {
					was.weight[at], filled[at] = weight, true
				}
			}
			past[id] = was
		}
		if slices.Contains(filled[:], false) {
			v.Counts["epochs with no path"]++
		}
	}
	v.Counts["percent of its capacity that the worst measured relay kept"] = int(lowest)
}

func (v Verdict) growth(parent, child sighting, past map[[32]byte]relay, at position) {
	var totalBefore, totalNow uint64 // of the relays that have weight in both
	var arrivals uint64
	for id, listed := range child.relays {
		if before, now := parent.relays[id].weight[at], listed.weight[at]; before > 0 && now > 0 {
			totalBefore, totalNow = totalBefore+before, totalNow+now
		} else {
			arrivals += now
		}
	}
	if totalNow > 0 && 4*arrivals > totalNow {
		v.broke(Growth, child.first, "in epoch %d, position %d, new weights added %d to %d", child.epoch, at, arrivals, totalNow)
	}
	for id, listed := range child.relays {
		before, now := parent.relays[id].weight[at], listed.weight[at]
		if now > before {
			v.Counts["rises of a weight"]++
		}
		tooFast := 4*now > 5*before || 4*now*totalBefore > 5*before*totalNow
		if before == 0 {
			tooFast = now > mostFirstWeight(listed.capacity, past[id].weight[at], listed.witness && at == exit)
		}
		if tooFast {
			v.broke(Growth, child.first, "in epoch %d, position %d, %x went from %d of %d to %d of %d",
				child.epoch, at, id[:4], before, totalBefore, now, totalNow)
		}
	}
}
