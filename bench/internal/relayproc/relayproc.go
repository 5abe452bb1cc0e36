// Package relayproc runs one relay in a process of its own, for a benchmark that plays its neighbours.
package relayproc

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/hugepages"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/udp"
)

// variable makes a benchmark's program the relay. It reads an Order, says where it
// listens, and then answers each further line with a Sample.
const variable = "LANTERNPOST_BENCH_RELAY"

// Epoch is that of the relay's consensus.
const Epoch = 1

// Loopback is where the relay and its destinations listen.
var Loopback = netip.MustParseAddrPort("127.0.0.1:0")

// Order describes the relay.
type Order struct {
	Neighbours []consensus.Relay
	Side       consensus.Side
	Bandwidth  int64
	Lanes      int
	// Profile, if set, is a file for the CPU profile from the first Sample to the second.
	Profile string
}

// Sample is the relay's totals.
type Sample struct {
	Stats relay.Stats
	CPU   time.Duration
}

// Serve returns at once, unless Start has made this process. It is then the relay, and exits.
func Serve() {
	if os.Getenv(variable) == "" {
		return
	}
	if err := serve(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func serve(requests *json.Decoder, answers *json.Encoder) error {
	var o Order
	if err := requests.Decode(&o); err != nil {
		return err
	}
	hugepages.Use(hugepages.NoLimit)
	threads.Allow(runtime.GOMAXPROCS(0))
	isExit := o.Side == consensus.Exit
	socket, err := udp.ListenDedicated(Loopback, func() bool { return isExit })
	if err != nil {
		return err
	}
	identity, onionKey := keys.Generate(), crypt.NewPair(crypt.NewSecret())
	listed := consensus.Relay{ID: identity.ID(), OnionKey: onionKey.Public, Addr: socket.LocalAddr(), Side: o.Side, CapacityKbit: uint32(o.Bandwidth / 1000)}
	relays := append([]consensus.Relay{listed}, o.Neighbours...)
	consensus.SortRelays(relays)
	r, err := relay.New(relay.Config{
		Identity: identity, Socket: socket, Bandwidth: o.Bandwidth, Memory: 4 << 30, Lanes: o.Lanes,
		MayExit: isExit, AllowPrivate: []netip.Prefix{netip.PrefixFrom(Loopback.Addr(), 32)},
		Directory: directory.Fixed(&consensus.Document{Epoch: Epoch, Relays: relays, Destinations: []string{"127.0.0.1:*"}}),
	})
	if err != nil {
		return err
	}
	r.SetOnionKeys(onionKey.Secret)
	go func() { log.Fatal(r.Run(context.Background())) }()
	err = answers.Encode(listed)
	for first := true; err == nil && requests.Decode(new(any)) == nil; first = false {
		sample := Sample{r.Stats(), threads.CPUTime()}
		pprof.StopCPUProfile()
		if first && o.Profile != "" {
			err = startProfile(o.Profile)
		}
		err = errors.Join(err, answers.Encode(sample))
	}
	return err
}

func startProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// Process is a benchmark's hold on the relay.
type Process struct {
	Listed  consensus.Relay
	command *exec.Cmd
	in      io.WriteCloser
	answers *json.Decoder
}

// Start runs this program again, which must then call Serve. cpus, unless it is empty, is a list for taskset.
func Start(cpus string, o Order) (*Process, error) {
	command := exec.Command(os.Args[0])
	if cpus != "" {
		command = exec.Command("taskset", "-c", cpus, os.Args[0])
	}
	command.Env, command.Stderr = append(os.Environ(), variable+"=1"), os.Stderr
	in, inErr := command.StdinPipe()
	out, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr, command.Start()); err != nil {
		return nil, err
	}
	p := &Process{command: command, in: in, answers: json.NewDecoder(out)}
	if err := p.ask(o, &p.Listed); err != nil {
		p.Stop()
		return nil, err
	}
	return p, nil
}

func (p *Process) ask(request, answer any) error {
	if err := json.NewEncoder(p.in).Encode(request); err != nil {
		return err
	}
	return p.answers.Decode(answer)
}

// Sample returns the relay's totals so far.
func (p *Process) Sample() (s Sample, err error) {
	err = p.ask("sample", &s)
	return s, err
}

// Stop ends the relay.
func (p *Process) Stop() {
	_ = p.in.Close()
	_ = p.command.Wait() // it reports its own errors
}
