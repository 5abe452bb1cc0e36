package store

import (
	"slices"

	"lanternpost/internal/message"
)

// A refusal shows only that the store lacks a message now, and an earlier run's copy may be on its way to any process.
// So the commit that refuses puts up a fence, and a connection that may be older than that saves nothing new behind it.

// maxFences is how many of a stream's sequences have a fence of their own.
const maxFences = 8

// fence stops the hellos that were made before one refusal.
type fence struct {
	Refusal uint64 // its number in the stream, or zero for no fence
	Reached uint64 // how many messages the stream then had, or for an upload how many files
}

type sequenceFence struct {
	Attachment message.AttachmentID // zero for the stream's own messages
	fence
}

// fences are all of one stream's.
type fences struct {
	Latest  []sequenceFence // oldest first
	Uploads fence           // of every upload, in place of those that Latest has no room for
}

func (f *fences) fields(c *codec) {
	list(c, &f.Latest, func(own *sequenceFence) {
		c.array(own.Attachment[:])
		numbers(c, &own.Refusal, &own.Reached)
	})
	c.damaged = c.damaged || len(f.Latest) == 0
	numbers(c, &f.Uploads.Refusal, &f.Uploads.Reached)
}

// count returns the number of the latest refusal.
func (f *fences) count() uint64 {
	if len(f.Latest) == 0 {
		return 0
	}
	return f.Latest[len(f.Latest)-1].Refusal
}

// stop reports whether a batch's connection may be older than a refusal of its sequence.
func (f *fences) stop(batch Batch) bool {
	age := batch.Age
	if age.Heard > f.count() { // from another copy of the store
		age.Heard = 0
	}
	stops := func(f fence) bool { return age.Heard < f.Refusal && age.Reached <= f.Reached }
	return batch.Attachment != message.AttachmentID{} && stops(f.Uploads) ||
		slices.ContainsFunc(f.Latest, func(own sequenceFence) bool { return own.Attachment == batch.Attachment && stops(own.fence) })
}

// putUpFence stops every connection of a batch's sequence whose hello exists by now.
func (s *stream) putUpFence(batch Batch) {
	f := &s.Fences
	next := sequenceFence{batch.Attachment, fence{f.count() + 1, s.LastFile.Number}}
	if batch.Attachment == (message.AttachmentID{}) {
		next.Reached = s.Messages.Count
	}
	f.Latest = append(slices.DeleteFunc(f.Latest, func(old sequenceFence) bool { return old.Attachment == next.Attachment }), next)
	if len(f.Latest) > maxFences {
		oldest := slices.IndexFunc(f.Latest, func(old sequenceFence) bool { return old.Attachment != message.AttachmentID{} })
		f.Uploads = f.Latest[oldest].fence
		f.Latest = slices.Delete(f.Latest, oldest, oldest+1)
	}
}

// saveUnlessFenced has save take a new message, and puts up a fence if there is no room and the source asks for one.
func (s *stream) saveUnlessFenced(batch Batch, save func() message.Code) (_ message.Code, fenced bool) {
	if s.Fences.stop(batch) {
		return message.ErrFenced, false
	}
	refusal := save()
	if fenced = batch.Age.WantsFence && (refusal == message.ErrQuota || refusal == message.ErrFull); fenced {
		s.putUpFence(batch)
	}
	return refusal, fenced
}
