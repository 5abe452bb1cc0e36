// Messenger lets users write to each other through a service. A user's address is
// the ID of their stream. The service reads all that passes: a real messenger would
// also encrypt from user to user.
package main

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"path/filepath"
)

const usage = `usage: messenger serve INBOX_DIR       beside "lanternpost inbox run"
       messenger join DIR INBOX_ADDRESS
       messenger send DIR TO TEXT
       messenger file DIR TO PATH
       messenger sync DIR
DIR is a user's folder, which holds network.toml. Every command ends with a sync, which tries until
it is done. It is safe to interrupt at any moment.`

func main() {
	var err error
	ctx := context.Background()
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "serve":
		err = serve(ctx, args[1])
	case len(args) == 3 && args[0] == "join":
		err = act(ctx, args[1], func(u *user) error { return u.join(args[2]) })
	case len(args) == 4 && args[0] == "send":
		err = act(ctx, args[1], func(u *user) error { return u.queue(letter{Peer: args[2], Text: args[3]}) })
	case len(args) == 4 && args[0] == "file":
		path, _ := filepath.Abs(args[3])
		err = act(ctx, args[1], func(u *user) error { return u.queue(letter{Peer: args[2], File: path, Key: rand.Text()}) })
	case len(args) == 2 && args[0] == "sync":
		err = act(ctx, args[1], func(*user) error { return nil })
	default:
		log.Fatal(usage)
	}
	if err != nil {
		log.Fatal(err)
	}
}
