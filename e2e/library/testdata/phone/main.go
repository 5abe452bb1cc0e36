// Phone is the smallest app: it sends on one stream, and idles between messages.
// Each line of input is a size. It sends one message unless that is negative, and an
// attachment if it is positive. It then prints its peak resident memory, its epoch,
// and the bytes that its UDP socket has moved.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/transport/udp"
)

type meter struct {
	udp.Socket
	bytes *atomic.Int64
}

func (m meter) count(batch []udp.Datagram) {
	for _, d := range batch {
		m.bytes.Add(int64(len(d.Data)) + 28)
	}
}

func (m meter) Write(batch []udp.Datagram) { m.count(batch); m.Socket.Write(batch) }

func (m meter) Read(batch []udp.Datagram) (int, error) {
	n, err := m.Socket.Read(batch)
	m.count(batch[:n])
	return n, err
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	var moved atomic.Int64
	cfg := must(lanternpost.LoadConfig(os.Args[1]))
	cfg.StateDir = os.Args[2]
	rig.Of(&cfg).WrapSocket = func(s udp.Socket) udp.Socket { return meter{s, &moved} }
	client := must(lanternpost.New(cfg))
	stream := must(client.OpenStream(os.Args[3]))
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		size := must(strconv.ParseInt(input.Text(), 10, 64))
		if size >= 0 {
			must(stream.Send(context.Background(), make([]byte, 1000)))
			must(0, stream.Flush(context.Background()))
		}
		if size > 0 {
			file := lanternpost.Attachment{Name: "zeros", Content: must(os.Open("/dev/zero")), Size: size}
			must(stream.Attach(context.Background(), file))
		}
		peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
		fmt.Println(string(peak), client.Status().Epoch, moved.Load())
	}
}
