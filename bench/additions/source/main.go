// Source sends numbered messages on one stream, ten a second, until it is told to stop. It then
// waits for the last receipt, and prints the stream's ID and how many messages it sent.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"lanternpost"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: source NETWORK-FILE STATE-DIR INBOX")
	}
	if err := run(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func run(networkFile, stateDir, inbox string) error {
	stopped, release := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer release()
	cfg, err := lanternpost.LoadConfig(networkFile)
	if err != nil {
		return err
	}
	cfg.StateDir = stateDir
	client, err := lanternpost.New(cfg)
	if err != nil {
		return err
	}
	defer client.Close()
	stream, err := client.OpenStream(inbox)
	if err != nil {
		return err
	}
	sent := 0
	for ; stopped.Err() == nil && err == nil; time.Sleep(100 * time.Millisecond) {
		sent++
		_, err = stream.Send(context.Background(), fmt.Appendf(nil, "numbered-%d", sent))
	}
	patience, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err = errors.Join(err, stream.Flush(patience))
	fmt.Println(stream.ID(), sent)
	return errors.Join(err, stream.Close())
}
