package message

import "lanternpost/internal/base/fields"

// Hello opens a connection. The messages that follow it are numbered from Saved,
// and the replies from Taken. Its additions prove whose stream it is.
type Hello struct {
	Version    uint8
	Attachment AttachmentID
	Download   Position // a reply whose file this connection fetches, as a sequence of replies
	Saved      Position // the last message that the source has a receipt for
	Had
	Work uint64 // the answer to a Challenge, if there was one
	// Rejoin counts only with OldMark. It is zero, or the number of the first message that
	// an earlier release has told the source is lost.
	Rejoin uint64
}

// Had is what a source has had from the inbox, beside its receipts. The hashes count only with OldMark.
type Had struct {
	Taken Position // the last reply that was handed to the application, or passed over
	Kept  uint64   // the last that the application has stored
	File  Position // the last finished attachment: its place among them, and its ID
}

// Progress moves a connection on. Marks that transfers have added are an addition. Without, it fits the smallest cell.
type Progress struct {
	Taken   Position
	Kept    uint64
	Bytes   uint64 // of the replies taken on this connection
	Confirm bool   // asks for a Welcome, once this is on disk
}

// Welcome says what the inbox holds. It answers a Hello and a Progress that asks for
// it, and precedes an attachment's last receipt. It is no receipt itself. Its
// additions say where else the inbox is.
type Welcome struct {
	Held    Position // of a finished attachment, only the hash
	Replies uint64
	Kept    uint64
	File    uint64 // a finished attachment's place among the stream's, from 1
	Expires Day
}

// FileDigest gives the digest of the file in a reply.
type FileDigest struct {
	Reply  Position
	Digest Digest
}

// Refusal is the inbox's last frame. Nothing that followed the last receipt on
// this connection was saved by it, unless Code is temporary.
type Refusal struct {
	Code Code
	Held Position // with ErrForked, the inbox's last message, and with ErrStale its last attachment
}

// The tags of additions, which follow a frame's fixed fields. A reader skips those that it does not know.
const (
	tagSignature = 1 // in a hello: the stream's public key, and its signature
	tagSecret    = 2 // in the hello of a stream that an earlier version began: its secret and expiry
	// TagMoveTo is a welcome's or a refusal's HOST:PORT that is to be the inbox's address from now on.
	TagMoveTo = 4
	// TagPlaces holds the HOST:PORT of some of the inbox's processes, with spaces between. A welcome or a pong
	// names spares, ErrMoved the one to go to and then spares, and a prekey the one that holds it.
	TagPlaces = 5
	// TagChallenge is the Challenge of ErrWork.
	TagChallenge = 6
	// tagSuccession is a prekey's newest certificates from Endorse, one after another.
	tagSuccession = 11
	// tagRoomy is in the prekey of a Process that is Roomy.
	tagRoomy = 40
	// tagFinished dates an upload's hello, by how many attachments the source has been told are finished.
	tagFinished = 13
	// tagWantsFence holds the WantsFence of a hello's Age.
	tagWantsFence = 14
	// TagFence counts the refusals that the inbox has fenced. It is in those, in ErrFenced, and in the hellos after that.
	TagFence = 15
	// tagCountsOnly is in the hello of a connection that wants replies without their bodies.
	tagCountsOnly = 30
	// tagMasthead is in a hello: the serial of the masthead that the source has.
	tagMasthead = 50
	// tagReaders is in a hello: the serial of the masthead against which the source checks all that it writes on the connection.
	tagReaders = 52
	// tagKnownOnly is in a hello that must not begin a stream.
	tagKnownOnly = 51
	// tagPrintsOf has some Names in a KindList, and their prints in its KindListed.
	tagPrintsOf = 60
	// tagSetbacks is in a connection's first welcome, and in ErrStranger.
	tagSetbacks = 61
	// tagSpread is in a welcome: the seconds over which its process's idle streams are to come back.
	tagSpread = 41
	// tagNames is in the welcome of an inbox that saves each name once, and lists what it has had.
	tagNames = 26
	// These have their encoders in mark_frames.go.
	tagShown, tagRecent, tagRemains, tagPrint, tagTally = 18, 19, 20, 21, 22
)

// Additions are the optional fields of a frame or a prekey, as a fields.List.
type Additions []byte

// With appends a field, unless its value is empty.
func (a Additions) With(tag byte, value []byte) Additions {
	if len(value) == 0 {
		return a
	}
	return Additions(fields.List(a).With(tag, string(value)))
}

// WithNames adds what every welcome must have.
func (a Additions) WithNames() Additions { return a.With(tagNames, []byte{1}) }

// Get returns the value of a field, or nil.
func (a Additions) Get(tag byte) []byte {
	for found, value := range fields.List(a).All() {
		if found == tag {
			return []byte(value)
		}
	}
	return nil
}

// DecodeWithAdditions is Decode, for a frame whose fixed fields only additions follow.
func DecodeWithAdditions[Fields any](body []byte) (Fields, Additions, error) {
	return Decode[Fields](body)
}

// Side reports whether the hello is that of a transfer.
func (h Hello) Side() bool { return h.Attachment != AttachmentID{} || h.Download.Number != 0 }
