package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"lanternpost"
)

// letter is a text or the path of a file, for Peer or from Peer.
type letter struct {
	Peer, Text, File string
	Key              string            // names an upload
	Due              *lanternpost.File // yet to be downloaded
}

// user is one file, so that letters and the stream's state always change together.
type user struct {
	State            lanternpost.StreamState `json:",omitzero"`
	Outbox, Received []letter

	dir    string
	client *lanternpost.Client
}

// act runs a command as the user in dir, and then sends the outbox and fetches what waits.
func act(ctx context.Context, dir string, command func(*user) error) error {
	u, lock := &user{dir: dir}, flock.New(filepath.Join(dir, "lock"))
	defer lock.Close()
	cfg, err := lanternpost.LoadConfig(filepath.Join(dir, "network.toml"))
	cfg.StateDir = filepath.Join(dir, "state")
	if err := errors.Join(err, lock.Lock(), u.load()); err != nil {
		return err
	}
	if u.client, err = lanternpost.New(cfg); err != nil {
		return err
	}
	defer u.client.Close()
	if err := command(u); err != nil {
		return err
	}
	stream, err := u.client.ResumeStream(u.State)
	if err != nil {
		return err
	}
	fmt.Println("You are", stream.ID())
	return u.sync(ctx, stream)
}

func (u *user) join(address string) error {
	if u.State != (lanternpost.StreamState{}) {
		return errors.New("this user has joined already")
	}
	stream, err := u.client.OpenStream(address)
	if err != nil {
		return err
	}
	u.State = stream.State()
	return errors.Join(stream.Close(), u.store())
}

func (u *user) queue(l letter) error {
	u.Outbox = append(u.Outbox, l)
	return u.store()
}

// sync takes a letter out of the outbox only once it is saved. After a crash it goes
// again from the same state, or under the same key, so the inbox knows it for a repeat.
func (u *user) sync(ctx context.Context, stream *lanternpost.Stream) error {
	waiting, err := stream.Waiting(ctx)
	for len(u.Outbox) > 0 && err == nil {
		if err = deliver(ctx, stream, u.Outbox[0]); err == nil {
			u.State, u.Outbox = stream.State(), u.Outbox[1:]
			err = u.store()
		}
	}
	for ; waiting > 0 && err == nil; waiting-- {
		err = u.take(ctx, stream)
	}
	for i := 0; i < len(u.Received) && err == nil; i++ {
		if u.Received[i].Due != nil {
			err = u.download(ctx, stream, &u.Received[i])
		}
	}
	return cmp.Or(err, stream.Flush(ctx))
}

func deliver(ctx context.Context, stream *lanternpost.Stream, l letter) error {
	if l.File == "" {
		_, err := stream.Send(ctx, []byte(l.Peer+" "+l.Text))
		return errors.Join(err, stream.Flush(ctx))
	}
	file, err := os.Open(l.File)
	if err != nil {
		return err
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	return stream.Attach(ctx, lanternpost.Attachment{Name: l.Peer + " " + filepath.Base(l.File), Content: file, Size: size, ResumeKey: l.Key})
}

// take stores a reply before it lets the service delete it.
func (u *user) take(ctx context.Context, stream *lanternpost.Stream) error {
	reply, err := stream.Receive(ctx)
	if err != nil {
		return err
	}
	l := letter{Due: reply.File}
	if reply.File != nil {
		l.File, reply.Body = filepath.Join(u.dir, fmt.Sprint("file-", reply.Number)), []byte(reply.File.Name)
	}
	l.Peer, l.Text, _ = strings.Cut(string(reply.Body), " ")
	u.State, u.Received = stream.State(), append(u.Received, l)
	if err = u.store(); err == nil {
		stream.Keep(reply.Number)
		fmt.Printf("%q: %q %s\n", l.Peer, l.Text, l.File)
	}
	return err
}

func (u *user) download(ctx context.Context, stream *lanternpost.Stream, l *letter) error {
	file, err := os.OpenFile(l.File, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := stream.Download(ctx, *l.Due, file, nil); err != nil && !errors.Is(err, lanternpost.ErrRemoved) {
		return err
	}
	if size, _ := file.Seek(0, io.SeekEnd); size < l.Due.Size {
		l.File = "" // the service removed it before it was whole
	}
	l.Due = nil
	return u.store()
}

func (u *user) load() error {
	data, err := os.ReadFile(filepath.Join(u.dir, "user.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, json.Unmarshal(data, u))
}

func (u *user) store() error {
	data, _ := json.Marshal(u) // every field can be encoded
	next, err := os.CreateTemp(u.dir, "next")
	if err == nil {
		_, err = next.Write(data)
		err = errors.Join(err, next.Sync(), next.Close())
	}
	dir, dirErr := os.Open(u.dir)
	if err := errors.Join(err, dirErr); err != nil {
		return err
	}
	return errors.Join(os.Rename(next.Name(), filepath.Join(u.dir, "user.json")), dir.Sync(), dir.Close())
}
