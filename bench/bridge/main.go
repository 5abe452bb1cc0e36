// Bridge times messages and files to a standing testnet by each way in. The script run starts it.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

var (
	line      = flag.String("bridge", "", "a bridge; without one the client uses UDP")
	starts    = flag.Int("starts", 25, "clients to start, one after another")
	warm      = flag.Int("warm", 20, "warm messages from each")
	megabytes = flag.Int("megabytes", 0, "each also sends and fetches a file of this size")
)

func main() {
	flag.Parse()
	switch arg := flag.Arg; arg(0) {
	case "time":
		timeAll(arg(1), arg(2), arg(3))
	case "delay":
		delay(arg(1), arg(2))
	default:
		log.Fatal("usage: bridge [flags] time NETWORK INBOX INBOX-FOLDER | delay FROM TO")
	}
}

type waits map[string][]time.Duration

func (w waits) time(name string, do func() error) {
	began := time.Now()
	if err := do(); err != nil {
		log.Fatal(name, ": ", err)
	}
	w[name] = append(w[name], time.Since(began).Round(time.Millisecond))
}

func timeAll(network, inbox, folder string) {
	cfg, all := testkit.Must(lanternpost.LoadConfig(network)), waits{}
	if cfg.MemoryOnly = true; *line != "" {
		cfg.Bridges, cfg.Transports = []string{*line}, map[string]string{"obfs4": "obfs4proxy"}
	}
	rig.Of(&cfg).WrapSocket = func(s udp.Socket) udp.Socket { return lateSocket{s, later(roundTrip)} }
	for range *starts {
		all.timeOne(context.Background(), cfg, inbox, folder)
	}
	for _, name := range []string{"start", "warm", "up", "down"} {
		if list := slices.Sorted(slices.Values(all[name])); len(list) > 0 {
			fmt.Printf("%s (n=%d) p50 %v p99 %v; ", name, len(list), list[len(list)/2], list[len(list)*99/100])
		}
	}
	fmt.Println()
}

func (w waits) timeOne(ctx context.Context, cfg lanternpost.Config, inbox, folder string) {
	var client *lanternpost.Client
	var stream *lanternpost.Stream
	send := func() error { return testkit.Must(stream.Send(ctx, make([]byte, 200))).Wait(ctx) }
	w.time("start", func() error {
		client = testkit.Must(lanternpost.New(cfg))
		stream = testkit.Must(client.OpenStream(inbox))
		return send()
	})
	defer client.Close()
	for range *warm {
		time.Sleep(30 * time.Millisecond)
		w.time("warm", send)
	}
	if *megabytes == 0 {
		return
	}
	content, path := testkit.Random(*megabytes*1e6), stream.ID()
	w.time("up", func() error {
		_, err := stream.Attach(ctx, lanternpost.Attachment{Name: "f", Content: bytes.NewReader(content), Size: int64(len(content))})
		return err
	})
	reply := exec.Command("lanternpost", "inbox", "reply", "--dir", folder, stream.ID(), "--file", path)
	testkit.Must(0, errors.Join(os.WriteFile(path, content, 0o600), reply.Run(), os.Remove(path)))
	file := testkit.Must(stream.Receive(ctx)).File
	w.time("down", func() error { return stream.DownloadFile(ctx, *file, path, nil) })
	if !bytes.Equal(testkit.Must(os.ReadFile(path)), content) {
		log.Fatal("the file came back changed")
	}
	testkit.Must(0, os.Remove(path))
}
