package message

// ManyFiles is the Attachment of a transfer's hello. Its connection carries steps of any files, which the inbox answers in order.
var ManyFiles = AttachmentID{15: 1}

// Piece is a step of an upload. The file's next message follows it, unless it only asks what the inbox holds.
type Piece struct {
	Attachment AttachmentID
	After      Position
	Hash       Hash   // of the message
	Finished   uint64 // how many attachments the source has heard of, which dates the piece
	WantsFence bool
	Follows    bool // it is refused if the step before it was
	Ends       bool // the file has no more
}

// Fetch is a step of a download. It asks for some chunks, which come as replies before its answer.
type Fetch struct {
	Reply Position
	Kept  uint64 // how many chunks the source has synced, or Declined
	After uint64
	Count uint8
}

// Declined, as the Kept of a Fetch that names a text, says that the source has had it and could make no use of it.
const Declined = 1<<64 - 1

// Answer settles the oldest steps that have had none. They are of one file.
type Answer struct {
	Steps  uint16
	Code   Code // zero if they are on disk
	Fenced bool
	// Held is how far an upload has got, and of a finished one only the hash. With ErrRemoved, it is the file's reply if the source had taken that.
	Held  Position
	File  uint64 // a finished upload's place among the stream's, from 1
	Print Print
}
