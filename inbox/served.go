package inbox

import (
	"context"
	"path/filepath"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/proof"
)

// A store that has been held may be a rehearsal beside the real inbox, until it serves a source.
// So a machine notes in its user's settings which hold had last ended when it gave a receipt.

// keepServed does without a note that it cannot keep, as openCounts does.
func (in *Inbox) keepServed(c Config) {
	var note *proof.File
	if dir, err := secondFolder(); err == nil {
		note, _ = proof.Open(filepath.Join(dir, c.countsName()+".served"))
	}
	defer note.Close()
	var after [16]byte
	note.Load(&after)
	var noted uint64 // receipts
	for again := true; again; again = pause.For(in.ctx, tellEvery) {
		if receipts := in.metrics.receipts.Load(); receipts > noted {
			if hold, serves := in.lastHold(); serves {
				after, noted = hold, receipts
			}
		}
		if in.growth.servedAfter.Store(new(after)); after != [16]byte{} {
			_ = note.Save(&after) // each time, or the file's time would date a message
		}
	}
}

func (in *Inbox) lastHold() (id [16]byte, serves bool) {
	ctx, cancel := context.WithTimeout(in.ctx, tellWithin)
	defer cancel()
	return in.store.LastHold(ctx)
}

// isNoRehearsal is for a machine that has given no receipt since its start. Of a store that was never held, only the first machine need know that.
func (in *Inbox) isNoRehearsal(isFirst bool) bool {
	after := in.growth.servedAfter.Load()
	if after == nil || *after == [16]byte{} && !isFirst {
		return false
	}
	hold, serves := in.lastHold()
	return serves && (hold == *after || hold == [16]byte{})
}
