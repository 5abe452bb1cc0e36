package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"lanternpost"
)

// user is what the app stores beside its conversation.
type user struct {
	Received []letter
	Address  string
	dir      string

	// An earlier release kept its stream here.
	State  string   `json:",omitempty"`
	Outbox []letter `json:",omitempty"`
}

// act adds letters to the outbox, fetches what waits, and sends the outbox. A new user needs inboxAddress.
func (u *user) act(ctx context.Context, inboxAddress string, letters ...letter) error {
	lock := flock.New(filepath.Join(u.dir, "lock"))
	defer lock.Close()
	cfg, err := lanternpost.LoadConfig(filepath.Join(u.dir, "network.toml"))
	cfg.StateDir = filepath.Join(u.dir, "state")
	client, clientErr := lanternpost.New(cfg)
	if err := cmp.Or(err, clientErr); err != nil {
		return err
	}
	defer client.Close()
	if err := cmp.Or(lock.Lock(), u.load()); err != nil {
		return err
	}
	config := lanternpost.ConversationConfig{
		Path: filepath.Join(u.dir, "conversation.toml"), Inbox: inboxAddress,
		OnLoss: func(loss *lanternpost.Loss) error { return warn(loss) },
	}
	if err := u.carryOnFormer(&config); err != nil {
		return err
	}
	conversation, err := client.OpenConversation(config)
	for i := 0; i < len(letters) && err == nil; i++ {
		_, err = conversation.Queue(letters[i].addressed())
	}
	if err != nil {
		return err
	}
	u.Address = conversation.ID()
	if err := u.forgetFormer(); err != nil {
		return err
	}
	// It fetches first, so that a letter which cannot be sent keeps none from arriving.
	if err = conversation.Receive(ctx, lanternpost.ReceiveOptions{Has: u.has, Into: filepath.Join(u.dir, "files")}, u.take); errors.Is(err, lanternpost.ErrDamaged) {
		err = warn(err)
	}
	if err != nil {
		return err
	}
	return conversation.Flush(ctx)
}

// addressed starts the text, or the file's name, with the recipient.
func (l letter) addressed() lanternpost.Letter {
	if l.File != "" {
		return lanternpost.Letter{Key: rand.Text(), Files: []lanternpost.Enclosure{{Path: l.File, Name: l.Peer + " " + filepath.Base(l.File)}}}
	}
	return lanternpost.Letter{Key: rand.Text(), Text: []byte(l.Peer + " " + l.Text)}
}

// take stores a reply, which the service may then delete.
func (u *user) take(reply lanternpost.Received) error {
	if reply.Withdrawn { // as when an old copy of the folder asks for it again
		return warn(fmt.Sprint("the service no longer has letter ", reply.Code(), " ", reply.Path))
	} else if reply.File != nil {
		reply.Body = []byte(reply.File.Name)
	}
	l := letter{ID: reply.ID, File: reply.Path}
	l.Peer, l.Text, _ = strings.Cut(string(reply.Body), " ")
	l.Peer, l.Key, _ = strings.Cut(l.Peer, "/")
	// It comes again with a file that was left at the inbox, or if a restored inbox forwards it again.
	if had := slices.IndexFunc(u.Received, func(earlier letter) bool { return l.Key != "" && earlier.Key == l.Key }); had < 0 {
		u.Received = append(u.Received, l)
	} else if l.File == "" || l.File == u.Received[had].File {
		return nil
	} else {
		u.Received[had] = l
	}
	fmt.Printf("%q: %q %s\n", l.Peer, l.Text, l.File)
	return u.store()
}

func (u *user) has(id string) (bool, error) {
	return slices.ContainsFunc(u.Received, func(l letter) bool { return l.ID == id }), nil
}

// warn fails if nobody was told, so that the next run tells it.
func warn(of any) error {
	_, err := fmt.Println("warning:", of)
	return err
}

func (u *user) load() error {
	data, err := os.ReadFile(filepath.Join(u.dir, "user.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, json.Unmarshal(data, u))
}

func (u *user) store() error { return saveJSON(filepath.Join(u.dir, "user.json"), u) }

// saveJSON replaces a file in one step, and returns once that is on disk.
func saveJSON(path string, value any) error {
	data, _ := json.Marshal(value) // every field can be encoded
	next, err := os.OpenFile(path+".next", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	dir, dirErr := os.Open(filepath.Dir(path))
	_, writeErr := next.Write(data)
	if err := cmp.Or(err, dirErr, writeErr, next.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(next.Name(), path), dir.Sync(), dir.Close())
}
