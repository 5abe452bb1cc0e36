package lanternpost

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

var errCopy = fmt.Errorf("it is a copy%.0w", seal.ErrRejected)

// isWithheld reports whether the reply is rejected, and the source has not had its content in another either.
func (r *arrival) isWithheld() bool { return r.rejected != nil && !errors.Is(r.rejected, errCopy) }

// recogniseReposts gives a reply that was shown before a restore its number again. A reporter who
// posts it again makes another envelope, which has another ID. Without a restore, only the inbox can have copied it.
func (r *reader) recogniseReposts(replies []arrival) {
	if r.file.Reporters == nil || r.file.State.Losses == 0 {
		return
	}
	for _, reply := range replies {
		number, shown := r.file.AnnouncedAs(reply.heldName)
		if reply.isText {
			signed, _, _ := r.file.OpenReply(bytes.NewReader(reply.Body), false) // or else it is rejected when it is shown
			number, shown = r.file.SignedAs(signed.Print)
		}
		if shown {
			r.numbers.Equate(reply.id(), number)
		}
	}
}

// saveEnvelope downloads a sealed reply's file. If the inbox has deleted that, an earlier run may have left it, opened or not.
func (r *reader) saveEnvelope(reply *arrival, fetch folder.Fetch) ([]string, error) {
	if reply.Withdrawn {
		fetch = func(message.Destination) error { return ErrRemoved }
	} else if !seal.IsFileName(reply.File.Name) {
		reply.rejected = seal.ErrUnsealed
		return nil, nil
	}
	paths, err := folder.SaveEnvelope(r.Into, reply.prefix(), reply.held.Size, fetch)
	if paths == nil && err == nil {
		return folder.EarlierCopies(r.Into, reply.as.Number, reply.id())
	} else if paths != nil {
		reply.envelope = paths[0]
	}
	return paths, err
}

// showOpened gives show what a reporter has signed, or else only why the reply is rejected.
func (r *reader) showOpened(reply *arrival, show func(*arrival) error) error {
	err := reply.rejected
	switch {
	case err != nil:
	case reply.envelope != "":
		err = r.openFile(reply)
	case reply.File != nil: // whose name is within it
		reply.File = &File{Size: reply.File.Size}
	case reply.isText:
		err = r.openText(reply)
	}
	if errors.Is(err, seal.ErrRejected) {
		reply.rejected, reply.signed, reply.Body, reply.File, reply.paths = err, seal.Reply{}, nil, nil, nil
		reply.confirms = reply.confirms && !reply.isWithheld()
	} else if err != nil {
		return err
	}
	if err := show(reply); err != nil {
		return err
	} else if reply.signed.Opened != nil {
		r.signed[reply.signed.Print] = reply.as.Number
	}
	if reply.envelope == "" {
		return nil
	}
	return os.Remove(reply.envelope)
}

func (r *reader) openText(reply *arrival) (err error) {
	if err := r.openEnvelope(reply, bytes.NewReader(reply.Body)); err != nil {
		return err
	}
	_, had := r.file.SignedAs(reply.signed.Print)
	if _, justHad := r.signed[reply.signed.Print]; reply.seen && !had && !justHad { // it was withheld, and its signer is now a reporter
		reply.seen, reply.confirms = false, true
	}
	reply.Body, err = io.ReadAll(reply.signed)
	return err
}

func (r *reader) openFile(reply *arrival) error {
	envelope, err := os.Open(reply.envelope)
	if err != nil {
		return err
	}
	defer envelope.Close()
	if err := r.openEnvelope(reply, envelope); err != nil {
		return err
	}
	path, err := folder.SaveOpened(r.Into, reply.prefix(), string(reply.signed.Name), reply.signed)
	if err != nil {
		return err
	}
	saved, err := os.Stat(path)
	if err != nil {
		return err
	}
	reply.File, reply.Withdrawn, reply.paths = &File{Name: string(reply.signed.Name), Size: saved.Size()}, false, []string{path}
	return nil
}

// openEnvelope also rejects a copy of a reply that was shown under another number. For All, one whose
// original is gone takes that one's number, so the inbox can neither repeat a reply nor move it.
func (r *reader) openEnvelope(reply *arrival, envelope io.ReadSeeker) (err error) {
	if reply.signed, reply.print, err = r.file.OpenReply(envelope, !reply.isText); err != nil {
		return err
	} else if name := reply.heldName; name != "" && name != seal.FileName && name != seal.ReplyFileName(reply.signed.Tag) {
		return seal.ErrForged // or it could take another's number
	}
	first, shown := r.file.SignedAs(reply.signed.Print)
	latest, justShown := r.signed[reply.signed.Print]
	if !shown {
		first, shown = latest, justShown
	}
	if shown && r.All && !justShown {
		reply.as.Number = first
	} else if shown && first != reply.as.Number {
		return fmt.Errorf("%w of reply %d", errCopy, first)
	}
	return nil
}
