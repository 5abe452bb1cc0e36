// Command queue has an earlier release queue two letters under a key, or none, and flush them. make.sh builds it in that release's checkout.
package main

import (
	"cmp"
	"context"
	"log"
	"os"

	"lanternpost"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	cfg := must(lanternpost.LoadConfig(os.Getenv("LANTERNPOST_NETWORK")))
	cfg.MemoryOnly = true
	talk := must(must(lanternpost.New(cfg)).OpenConversation(lanternpost.ConversationConfig{Path: os.Args[1], OnLoss: func(loss *lanternpost.Loss) error { return loss }}))
	files := []lanternpost.Enclosure{{Path: "testdata/sends/small"}, {Path: "testdata/sends/large"}}
	must(talk.Queue(lanternpost.Letter{Key: os.Args[2], Text: []byte("tip"), Files: files}))
	must(talk.Queue(lanternpost.Letter{Key: os.Args[2], Text: []byte("next")}))
	must(0, cmp.Or(talk.Flush(context.Background()), talk.Close()))
}
