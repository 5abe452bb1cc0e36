package conversation

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// arrival is a reply on its way to the handler.
type arrival struct {
	message.Reply              // as the stream gave it
	pass                       // that has brought it
	passed        bool         // it has come on a line that only looks back
	held          Confirmation // what the inbox knows it by
	state         message.State
	forgotten     bool // it was deleted so long ago that the inbox no longer has its ID

	book      *book // by which it is named
	name      message.Print
	withdrawn bool   // it came so, or its file was gone
	spoilt    bool   // the inbox could not read its file
	path      string // of its whole file
	confirms  bool   // once it is handled, the inbox is to hear that the source has its content

	// In a sealed conversation:
	envelope  string // the path of its downloaded file
	start     []byte // or only the beginning of that
	signed    seal.Reply
	plain     []byte          // a text's content
	opened    *message.File   // a file's true name and size
	aliases   []message.Print // by which it is known too, once its content is shown
	rejection error
	inherits  bool // it has the name of an earlier envelope
}

// newArrival takes the stream's state just after the reply.
func newArrival(reply message.Reply, at message.Position, state message.State) *arrival {
	a := &arrival{Reply: reply, held: Confirmation{Reply: at}, state: state, withdrawn: reply.Withdrawn}
	if reply.File != nil {
		a.held.Size = reply.File.Size
	}
	if a.forgotten = at.Hash == (message.Hash{}); a.forgotten { // calls then know it by its place
		sum := sha256.Sum256(fmt.Append(state.Secret[:], "forgotten reply", state.Losses, at.Number))
		a.Hash = message.Hash(sum[:])
	}
	return a
}

func (a *arrival) isText() bool { return a.File == nil && !a.Withdrawn }

// isWithheld reports whether the reply is rejected, and the source has not had its content in another either.
func (a *arrival) isWithheld() bool { return a.rejection != nil && !errors.Is(a.rejection, errCopy) }

func (a *arrival) print() message.Print { return printOf(a.Hash) }

func (a *arrival) entry(s standing) bookEntry { return bookEntry{a.print(), a.name, s} }

// nameBy gives a sealed reply the name to which a print of its tag leads.
func (a *arrival) nameBy(tag message.Print) {
	a.name = a.book.nameOf(tag)
	a.inherits = a.name != tag
}

// id ends with the reply's name.
func (a *arrival) id() message.Hash {
	if start, kept := a.book.names[startOf(a.name)]; kept {
		return message.Hash(append(start[:], a.name[:]...))
	} else if a.name == a.print() {
		return a.Hash
	}
	sum := sha256.Sum256(fmt.Append(a.state.Secret[:], "sealed reply", a.name))
	return message.Hash(append(sum[:printSize], a.name[:]...))
}

// idOf returns the ID under which the handler gets the reply, or else the word that it is deleted.
func (a *arrival) idOf(name message.Print) string {
	id := a.id()
	return hex.EncodeToString(append(id[:printSize], name[:]...))
}

// outcome is its standing once the handler has it.
func (a *arrival) outcome() standing {
	switch {
	case a.isWithheld() && a.name == a.print():
		return rejected
	case a.isWithheld() || a.spoilt: // a sound copy may yet come under that name
		return missed
	case a.isText() || a.path != "" || a.rejection != nil:
		return whole
	case a.withdrawn:
		return missed
	}
	return owed
}

// public returns it as the handler gets it under a name.
func (a *arrival) public(name message.Print, sealed bool) Reply {
	reply := Reply{ID: a.idOf(name), Path: a.path, Withdrawn: a.withdrawn, Rejected: a.rejection}
	switch {
	case a.rejection != nil:
	case !sealed:
		reply.Body, reply.File = a.Body, a.File
	case a.signed.Opened != nil:
		reply.Body, reply.File, reply.From, reply.Written = a.plain, a.opened, a.signed.Reporter, a.signed.Time
	case a.File != nil: // whose name is within it
		reply.File, reply.Unopened = &message.File{Size: a.File.Size}, true
	}
	return reply
}
