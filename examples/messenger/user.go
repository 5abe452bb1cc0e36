package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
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

// user is one file, so that letters and the stream's state always change together.
type user struct {
	State            string // as exported, which is as secret as a key
	Outbox, Received []letter
	Address          string
	dir              string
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
	stream, err := u.open(client, inboxAddress)
	if err != nil {
		return err
	}
	u.State, u.Address = stream.State().Export(), stream.ID()
	for _, l := range letters {
		l.Key, l.Keyed = rand.Text(), true
		u.Outbox = append(u.Outbox, l)
	}
	if err := u.store(); err != nil {
		return err
	}
	for {
		err = u.sync(ctx, stream)
		// An inbox that is back from a backup says what it lacks, and the user goes on under the same address.
		// If it is user.json that is back from one, the state moves past what was sent since.
		if loss, lost := errors.AsType[*lanternpost.LossError](err); lost {
			if _, err := fmt.Println("warning:", loss); err != nil {
				return errors.Join(loss, err) // so that the next run tells it
			}
		} else if !errors.Is(err, lanternpost.ErrForked) || !errors.Is(stream.Status().Problem, lanternpost.ErrForked) { // a file's own ends no stream
			return err
		}
		u.State = stream.State().Export()
		if stream, err = u.open(client, ""); err != nil {
			return err
		} else if err := u.store(); err != nil {
			return err
		}
	}
}

func (u *user) open(client *lanternpost.Client, inboxAddress string) (*lanternpost.Stream, error) {
	if u.State == "" {
		return client.OpenStream(inboxAddress)
	}
	state, err := lanternpost.ParseStreamState(u.State)
	if err != nil {
		return nil, err
	}
	return client.ResumeStream(state)
}

// sync fetches first, so that a letter which cannot be sent keeps none from arriving.
func (u *user) sync(ctx context.Context, stream *lanternpost.Stream) error {
	if err := u.fetch(ctx, stream); err != nil {
		return err
	}
	return u.sendOutbox(ctx, stream)
}

// sendOutbox takes a letter out of the outbox only once it is saved. After a crash it goes
// again from the same state, or under the same key, so the inbox knows it for a repeat.
func (u *user) sendOutbox(ctx context.Context, stream *lanternpost.Stream) (err error) {
	for len(u.Outbox) > 0 && err == nil {
		if err = deliver(ctx, stream, u.Outbox[0]); err == nil {
			u.State, u.Outbox = stream.State().Export(), u.Outbox[1:]
			err = u.store()
		}
	}
	return err
}

func (u *user) fetch(ctx context.Context, stream *lanternpost.Stream) error {
	waiting, err := stream.Waiting(ctx)
	if err == nil && stream.State().Export() != u.State { // so that an old key of the inbox is no longer trusted
		u.State = stream.State().Export()
		err = u.store()
	}
	for ; waiting > 0 && err == nil; waiting-- {
		err = u.take(ctx, stream)
	}
	if errors.Is(err, lanternpost.ErrDamaged) { // which must not keep letters from going out
		_, err = fmt.Println("warning:", err)
	}
	for i := 0; i < len(u.Received) && err == nil; i++ {
		if l := &u.Received[i]; l.Due != nil {
			err = stream.DownloadFile(ctx, *l.Due, l.File, nil)
			if err == nil || errors.Is(err, lanternpost.ErrRemoved) || errors.Is(err, lanternpost.ErrDamaged) || errors.Is(err, lanternpost.ErrInboxLost) {
				if err != nil {
					if _, printErr := fmt.Printf("warning: %s cannot be fetched: %v\n", l.File, err); printErr != nil {
						return errors.Join(fmt.Errorf("%s cannot be fetched", l.File), printErr)
					}
				}
				l.Due = nil
				err = u.store()
			}
		}
	}
	return cmp.Or(err, stream.Flush(ctx))
}

func deliver(ctx context.Context, stream *lanternpost.Stream, l letter) error {
	if l.File != "" {
		return stream.AttachFile(ctx, l.File, lanternpost.Attachment{Name: l.Peer + " " + filepath.Base(l.File), ResumeKey: l.Key})
	}
	var err error
	if l.Keyed { // so that an equal text from an old copy of user.json is no repeat
		_, err = stream.SendKeyed(ctx, l.Key, []byte(l.Peer+" "+l.Text))
	} else { // it must go as it may have gone before
		_, err = stream.Send(ctx, []byte(strings.TrimSuffix(l.Peer+"/"+l.Key, "/")+" "+l.Text))
	}
	return errors.Join(err, stream.Flush(ctx))
}

// take stores a reply before it lets the service delete it.
func (u *user) take(ctx context.Context, stream *lanternpost.Stream) error {
	reply, err := stream.Receive(ctx)
	if err != nil {
		return err
	}
	if reply.Withdrawn { // as when an old copy of user.json asks for it again
		if _, err := fmt.Printf("warning: the service no longer has letter %d\n", reply.Number); err != nil {
			return err
		}
		u.State = stream.State().Export()
		if err = u.store(); err == nil {
			stream.Keep(reply.Number)
		}
		return err
	}
	l := letter{Due: reply.File}
	if reply.File != nil {
		reply.Body = []byte(reply.File.Name)
	}
	l.Peer, l.Text, _ = strings.Cut(string(reply.Body), " ")
	l.Peer, l.Key, _ = strings.Cut(l.Peer, "/")
	if reply.File != nil {
		l.File = u.pathFor(reply.Number, cmp.Or(l.Key, reply.File.ID))
	}
	// A restored inbox forwards some letters again. A file is then fetched anew, since its first copy may be gone.
	had := slices.IndexFunc(u.Received, func(earlier letter) bool { return l.Key != "" && earlier.Key == l.Key })
	shown := false
	if u.State = stream.State().Export(); had < 0 {
		u.Received = append(u.Received, l)
	} else {
		if u.Received[had].Due != nil { // the same content goes on where it was begun
			l.File = u.Received[had].File
		}
		shown, u.Received[had] = u.Received[had].File == l.File, l
	}
	if err = u.store(); err == nil {
		if stream.Keep(reply.Number); !shown {
			fmt.Printf("%q: %q %s\n", l.Peer, l.Text, l.File)
		}
	}
	return err
}

// pathFor names a reply's file. A download goes on from what is there, and after a restore the number may have been another's.
func (u *user) pathFor(number uint64, key string) string {
	sum := sha256.Sum256([]byte(key))
	return filepath.Join(u.dir, fmt.Sprintf("file-%d-%x", number, sum[:8]))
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
