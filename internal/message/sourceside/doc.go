// Package sourceside is the source's end of a stream. It speaks the format of package message,
// over connections that package encryption secures.
//
// # A message's life
//
// [Stream.Send] gives a message its position and queues it as a [Delivery] (stream.go). The
// stream's channel (channel.go) keeps it in touch with the inbox: it picks one of the inbox's
// processes (inbox_places.go), dials a [Circuit] by its [Route], and dials again after any failure
// (redial.go). Each connection (connection.go) sends a hello and then all that has no receipt, so a
// broken circuit loses nothing. A receipt settles the delivery (stream_frames.go). Without one, the
// outcome is [ErrRefused] if no copy can still arrive, and else [ErrUnknown] (outcome.go).
//
// While an answer is owed, a pure state machine (monitor.go) judges whether the connection works,
// and if not has another race it (successor.go).
//
// Replies come back by [Stream.Receive] (reply.go). A file is a job on a transfer, which has a
// channel of its own (upload.go, download.go and transfer.go).
//
// # Between runs
//
// A [State] is all that an application stores. Its marks and its list of recent items
// (state_marks.go) let it find out that the inbox has gone back to an older copy of its store,
// and what is gone (loss.go). The inbox then sends replies again, and the stream passes over
// those that it has had (reply_repeats.go).
package sourceside
