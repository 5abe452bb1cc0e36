package conversation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// ForCodename returns a conversation in memory, whose keys follow from a codename's secret.
// It is like a copy from before the first letter, and learns the rest from the inbox as any old copy does.
func ForCodename(secret crypt.Secret, inbox message.Address, masthead seal.Masthead, now time.Time) (*File, error) {
	state := message.NewStateOf(message.Secret(secret.Derive("lanternpost codename stream 1")), inbox, now)
	f := &File{Conversation: Conversation{State: state}, path: noPath, storage: newMemory()}
	f.naming = naming{Earlier: f.digestsOf(masthead.Reporters), Untried: true}
	return f, f.create(masthead, secret.Derive("lanternpost codename reply key 1"), nil)
}

// InMemory reports whether ForCodename has made the conversation. It then stores no reply, so the inbox must keep them all.
func (f *File) InMemory() bool { return f.path == noPath }

// Had returns how many texts and files the inbox is known to have had.
func (c *Conversation) Had() (texts, files uint64, _ error) { return c.saved().Count() }

// noteOffered lets ReadFile find a reply's file.
func (f *File) noteOffered(id string, file *message.File) {
	if m, inMemory := f.storage.(*memory); inMemory && file != nil {
		m.locked(func() { m.offered[id] = *file })
	}
}

// ReadFile returns a reply that a conversation in memory has handed over, with its file's content as Body. The file stays at the inbox.
func ReadFile(ctx context.Context, call Call, f *File, id string) (Reply, error) {
	var file message.File
	m, found := f.storage.(*memory)
	if found {
		m.locked(func() { file, found = m.offered[id] })
	}
	if !found {
		return Reply{}, errNoFile
	} else if file.Size > MostInMemory+packingRoom {
		return Reply{}, ErrNoRoom
	}
	content := make(fetched, 0, file.Size)
	err := call.ThroughLosses(ctx, func() error {
		l, _, err := call.Connect(ctx)
		if err != nil {
			return err
		}
		defer l.Close()
		content = content[:0]
		return l.Transfer(ctx, func(ctx context.Context) error {
			return l.Stream().Fetch(ctx, file, &content, call.Progress(file.Name, file.Size))
		})
	})
	if errors.Is(err, message.ErrRemoved) {
		return Reply{ID: id, Withdrawn: true}, errNoFile
	} else if err != nil {
		return Reply{}, err
	} else if f.Reporters == nil {
		return Reply{ID: id, File: &file, Body: content}, nil
	}
	reply, err := f.openFetched(file.Name, content)
	if reply.ID = id; errors.Is(err, seal.ErrRejected) {
		reply.Rejected = err
	}
	return reply, err
}

func (c *Conversation) openFetched(announced string, envelope []byte) (Reply, error) {
	keys := c.Sealer()
	keys.Former = c.formerReporters
	signed, err := keys.OpenReply(bytes.NewReader(envelope), true)
	if err != nil {
		return Reply{}, err
	} else if announced != seal.FileName && announced != seal.ReplyFileName(signed.Tag) {
		return Reply{}, seal.ErrForged
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(envelope)+bytes.MinRead))
	size, err := plain.ReadFrom(signed)
	if err != nil {
		return Reply{}, err
	}
	return Reply{Body: plain.Bytes(), File: &message.File{Name: string(signed.Name), Size: size}, From: signed.Reporter, Written: signed.Time}, nil
}

// fetched is a destination in memory.
type fetched []byte

func (f *fetched) Sync() error { return nil }

func (f *fetched) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		*f = (*f)[:offset]
	}
	return int64(len(*f)), nil
}

func (f *fetched) Write(chunk []byte) (int, error) {
	*f = append(*f, chunk...)
	return len(chunk), nil
}
