//go:build linux

// Command lines carries packets between the devices line1 to line5, as far.sh sets them up. The first three are the replicas'
// at 10.9.0.1 to 3, and the fourth is the sources'. The last has any address 10.10.ROUND_TRIP_MS.LOSS_PERCENT.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

var commit = flag.Duration("commit", 100*time.Millisecond, "the round trip between replicas")

const replicas, farSite = 3, 4

type packet struct {
	due  time.Time
	data []byte
}

func main() {
	flag.Parse()
	devices, failed := make([]*os.File, farSite+1), make(chan error)
	for i := range devices {
		var err error
		if devices[i], err = openDevice(fmt.Sprint("line", i+1)); err != nil {
			log.Fatal(err)
		}
	}
	for from := range devices {
		go func() { failed <- carry(devices, from) }()
	}
	log.Fatal(<-failed)
}

func openDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
}

func carry(devices []*os.File, from int) error {
	queues := make([]chan packet, len(devices))
	for to := range queues {
		queues[to] = make(chan packet, 1<<16)
		go func() {
			for p := range queues[to] {
				time.Sleep(time.Until(p.due))
				_, _ = devices[to].Write(p.data) // a device that is down loses it
			}
		}()
	}
	for buffer := make([]byte, 1<<16); ; {
		n, err := devices[from].Read(buffer)
		if err != nil {
			return err
		} else if buffer[0]>>4 != 4 {
			continue
		}
		source, target := buffer[12:16], buffer[16:20]
		to, far, roundTrip := int(target[3]-1)%farSite, []byte{0, 0}, time.Duration(0)
		if target[1] == 10 {
			to, far = farSite, target[2:]
		} else if from == farSite {
			far = source[2:]
		} else if max(from, to) < replicas {
			roundTrip = *commit
		}
		if roundTrip += time.Duration(far[0]) * time.Millisecond; rand.N(100) >= int(far[1]) {
			queues[to] <- packet{time.Now().Add(roundTrip / 2), slices.Clone(buffer[:n])}
		}
	}
}
