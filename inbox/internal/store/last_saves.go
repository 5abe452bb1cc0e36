package store

import "lanternpost/internal/message"

// savesRecord has the last saves of one of a stream's marks. It is a row of its own, because a replica of an earlier
// release may lead at any time during an upgrade. That one leaves the row behind as it makes new marks, which voids it.
type savesRecord struct {
	Of message.Mark
	message.LastSaves
}

func (r *savesRecord) fields(c *codec) { c.marks(&r.Of, &r.Message, &r.File) }

// streamSaves is what a transaction knows of the last saves of a stream's newest mark.
type streamSaves struct {
	message.LastSaves
	stored savesRecord
	read   bool
}

func savesKey(a alias) key { return in(tableSaves).id(a) }

// lastSaves must be called before a stream's marks or counts change.
func (t *txn) lastSaves(s *stream) *message.LastSaves {
	if saves := &s.saves; !saves.read {
		saves.read, saves.LastSaves = true, s.impliedSaves()
		if s.Marks.any() {
			if saves.stored, _ = load[savesRecord](t, savesKey(s.alias)); saves.stored.Of == s.newestMark() {
				saves.LastSaves = saves.stored.LastSaves
			}
		}
	}
	return &s.saves.LastSaves
}

// impliedSaves hold where no row says more. Whatever the stream has had counts as saved with its newest mark.
func (s *stream) impliedSaves() (saves message.LastSaves) {
	if s.Messages.Count > 0 {
		saves.Message = s.newestMark()
	}
	if max(s.LastFile.Number, s.Files.Count) > 0 {
		saves.File = s.newestMark()
	}
	return saves
}

// writeSaves stores a stream's last saves, unless the next transaction would find them anyway.
func (t *txn) writeSaves(s *stream) {
	if !s.saves.read || !s.Marks.any() {
		return
	}
	now, found := savesRecord{s.newestMark(), s.saves.LastSaves}, s.impliedSaves()
	if s.saves.stored.Of == now.Of {
		found = s.saves.stored.LastSaves
	}
	if found != now.LastSaves {
		t.save(savesKey(s.alias), &now)
	}
}

// forgetSaves goes with forgetMarks.
func (t *txn) forgetSaves(s *stream) {
	t.delete(savesKey(s.alias))
	s.saves = streamSaves{read: true}
}

// newestStanding returns a stream's newest mark, with what it covers.
func (t *txn) newestStanding(s *stream) message.Standing {
	return message.Standing{Mark: s.newestMark(), Tally: s.tally(), Saves: *t.lastSaves(s)}
}

// The last saves are additions to the calls between machines, so they follow all else in a request or an answer.

func (b *Batch) savesFields(c *codec) {
	if b.Recent != nil && !c.ended() {
		optional(c, &b.Recent.Saves, func(sets *message.SaveSets, c *codec) {
			characters(&sets.Messages, c)
			characters(&sets.Files, c)
		})
	}
}

func (o *Outcome) savesFields(c *codec) {
	if c.savesOf(o.Mark, &o.Saves); o.Refusal == 0 {
		return
	}
	r := &o.Remains
	if c.savesOf(r.Mark, &r.Saves); !c.ended() {
		c.flags(&r.Intact.Messages, &r.Intact.Files)
	}
}

func (c *codec) savesOf(mark message.Mark, saves *message.LastSaves) {
	if c.ended() {
		*saves = message.AllAt(mark)
	} else {
		c.marks(&saves.Message, &saves.File)
	}
}
