package lanternpost

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"lanternpost/internal/conversation"
	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message/sourceside"
	"lanternpost/internal/seal"
)

// MaxSealedText is the most bytes in a text of a sealed conversation.
const MaxSealedText = seal.MaxText

var (
	// ErrOtherReporters means that an invitation's reporters or their keys are not those of the conversation.
	ErrOtherReporters = errors.New("the invitation has other reporters, or other keys for them, than the conversation")
	// ErrNoReporter means that a letter is for someone whose key the conversation lacks, so nothing was sent.
	ErrNoReporter = seal.ErrNoReporter
)

// Reporters returns the names of those for whom letters are sealed. It is empty if the inbox's operator can read them.
func (c *Conversation) Reporters() ([]string, error) {
	file := c.hold()
	err := file.Reload()
	return file.Reporters.Names(), err
}

func (cfg *ConversationConfig) reporters() seal.Cards {
	if cfg.Invitation == nil || len(cfg.Invitation.inner.Reporters) == 0 {
		return nil
	}
	return cfg.Invitation.inner.Reporters
}

// checkReporters reports whether the file is to take the invitation's. A conversation is sealed from its start to its end, or not at all.
func (cfg *ConversationConfig) checkReporters(file *conversation.File) (changed bool, _ error) {
	switch invited := cfg.reporters(); {
	case cfg.Invitation == nil || slices.Equal(invited, file.Reporters):
		return false, nil
	case file.Reporters == nil:
		return false, fmt.Errorf("%s was begun without sealing: start a new conversation for this invitation", cfg.Path)
	case invited == nil:
		return false, fmt.Errorf("%s is sealed, and this invitation names no reporters", cfg.Path)
	case !cfg.NewReporters:
		return false, ErrOtherReporters
	}
	return true, nil
}

// sealerOf returns nil if the letter is to go unsealed.
func (s source) sealerOf(letter Letter) (*seal.Source, error) {
	sealer, err := s.file.SealerFor(letter.For)
	if sealer != nil && len(letter.Text) > MaxSealedText {
		return nil, fmt.Errorf("a sealed text has at most %d bytes: attach it as a file%.0w", MaxSealedText, ErrTooLarge)
	}
	return sealer, err
}

// saveEnvelope downloads a sealed reply's file. If the inbox has deleted that, an earlier run may have left it, opened or not.
func (r *reader) saveEnvelope(reply *arrival, fetch folder.Fetch) ([]string, error) {
	size := int64(0)
	if reply.Withdrawn {
		fetch = func(sourceside.Destination) error { return ErrRemoved }
	} else if size = reply.File.Size; !seal.IsFileName(reply.File.Name) {
		reply.rejected = seal.ErrUnsealed
		return nil, nil
	}
	paths, err := folder.SaveEnvelope(r.Into, reply.prefix(), size, fetch)
	if paths == nil && err == nil {
		return folder.EarlierCopies(r.Into, reply.as.Number, reply.id)
	} else if paths != nil {
		reply.envelope = paths[0]
	}
	return paths, err
}

// showOpened gives show what a reporter has signed, or else only why the reply is rejected.
func (r *reader) showOpened(l *line, reply arrival, paths []string, show func(arrival, []string) error) error {
	err := reply.rejected
	switch {
	case err != nil:
	case reply.envelope != "":
		paths, err = r.openFile(l, &reply)
	case reply.File != nil: // whose name is within it
		reply.File = &File{Size: reply.File.Size}
	case !reply.Withdrawn:
		if reply.signed, err = l.openReply(bytes.NewReader(reply.Body), false, reply.as.Number); err == nil {
			reply.Body, err = io.ReadAll(reply.signed)
		}
	}
	if errors.Is(err, seal.ErrRejected) {
		reply.rejected, reply.signed, reply.Body, reply.File, paths = err, seal.Reply{}, nil, nil, nil
	} else if err != nil {
		return err
	}
	if err := show(reply, paths); err != nil {
		return err
	} else if reply.signed.Opened != nil {
		l.signed = append(l.signed, conversation.Numbered{Print: reply.signed.Print, Number: reply.as.Number})
	}
	if reply.envelope == "" {
		return nil
	}
	return os.Remove(reply.envelope)
}

func (r *reader) openFile(l *line, reply *arrival) ([]string, error) {
	envelope, err := os.Open(reply.envelope)
	if err != nil {
		return nil, err
	}
	defer envelope.Close()
	if reply.signed, err = l.openReply(envelope, true, reply.as.Number); err != nil {
		return nil, err
	}
	path, err := folder.SaveOpened(r.Into, reply.prefix(), string(reply.signed.Name), reply.signed)
	if err != nil {
		return nil, err
	}
	saved, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	reply.File, reply.Withdrawn = &File{Name: string(reply.signed.Name), Size: saved.Size()}, false
	return []string{path}, nil
}

// openReply also rejects a reply that was shown under another number.
func (l *line) openReply(envelope io.Reader, isFile bool, number uint64) (seal.Reply, error) {
	signed, err := l.file.Sealer().OpenReply(envelope, isFile)
	if err != nil {
		return signed, err
	}
	first, shown := l.file.SignedAs(signed.Print)
	if i := slices.IndexFunc(l.signed, func(n conversation.Numbered) bool { return n.Print == signed.Print }); i >= 0 && !shown {
		first, shown = l.signed[i].Number, true
	}
	if shown && first != number {
		err = fmt.Errorf("it is a copy of reply %d%.0w", first, seal.ErrRejected)
	}
	return signed, err
}
