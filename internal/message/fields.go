package message

// Hello opens a connection. The messages that follow it are numbered from Saved,
// and the replies from Taken.
type Hello struct {
	Version    uint8
	Secret     Secret
	Expiry     Day // zero, unless version 1 began the stream
	Attachment AttachmentID
	Download   Position // a reply whose file this connection fetches, as a sequence of replies
	Saved      Position // the last message that the source has a receipt for
	Marks
	Work uint64 // the answer to a Challenge, if there was one
}

// ID returns the stream's name at the inbox.
func (h Hello) ID() StreamID { return IDOf(h.Secret, h.Expiry) }

// Marks are what a source has had from the inbox, beside its receipts. An inbox
// that lacks any of it has lost data.
type Marks struct {
	Taken Position // the last reply that was handed to the application
	Kept  uint64   // the last that the application has stored
	File  Position // the last finished attachment: its place among them, and its ID
}

// Progress moves a connection's marks on. If the File has changed, that is its payload.
// Without, it fits the smallest cell.
type Progress struct {
	Taken   Position
	Kept    uint64
	Bytes   uint64 // of the replies taken on this connection
	Confirm bool   // asks for a Welcome, once the marks are on disk
}

// Welcome says what the inbox holds. It answers a Hello and a Progress that asks for
// it, and precedes an attachment's last receipt. It is no receipt itself. Its
// payload is the HOST:PORT that the inbox is moving to, if any.
type Welcome struct {
	Held    Position // of a finished attachment, only the hash
	Replies uint64
	Kept    uint64
	File    uint64 // a finished attachment's place among the stream's, from 1
	Expires Day
}

// Refusal is the inbox's last frame. Nothing that followed the last receipt on
// this connection was saved by it, unless Code is ErrBusy or ErrCrowded. With
// ErrWork, its payload is a Challenge.
type Refusal struct {
	Code Code
	Held Position // with ErrForked, the inbox's last message
}
