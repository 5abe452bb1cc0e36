// Messenger lets users write to each other through a service. A user's address is
// the ID of their stream. The service reads all that passes: a real messenger would
// also encrypt from user to user.
package main

import (
	"context"
	"fmt"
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
	args := os.Args[1:]
	if len(args) < 2 {
		log.Fatal(usage)
	}
	var err error
	ctx, u := context.Background(), &user{dir: args[1]}
	switch {
	case len(args) == 2 && args[0] == "serve":
		err = serve(ctx, args[1])
	case len(args) == 3 && args[0] == "join":
		err = u.act(ctx, args[2])
	case len(args) == 4 && args[0] == "send":
		err = u.act(ctx, "", letter{Peer: args[2], Text: args[3]})
	case len(args) == 4 && args[0] == "file":
		if args[3], err = filepath.Abs(args[3]); err == nil {
			err = u.act(ctx, "", letter{Peer: args[2], File: args[3]})
		}
	case len(args) == 2 && args[0] == "sync":
		err = u.act(ctx, "")
	default:
		log.Fatal(usage)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("You are", u.Address)
}
