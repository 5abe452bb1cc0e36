// Tor-adapter plugs a private Tor network into the referee. See bench/referee/TOR.md.
package main

import (
	"flag"
	"log"
	"os"

	"lanternpost/lab/scenario"
)

// settings are the choices that were tried in search of Tor's best.
type settings struct {
	binDir       string
	conflux      string
	shareCircuit bool
	rateShare    float64
	skipBelow    float64
	params       string
	noDelay      bool
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("tor-adapter: ")
	var s settings
	flag.StringVar(&s.binDir, "bin", os.Getenv("TOR_BIN"), "folder with tor and tor-gencert (default $TOR_BIN)")
	flag.StringVar(&s.conflux, "conflux", "throughput", "off, or a ConfluxClientUX: throughput or latency")
	flag.BoolVar(&s.shareCircuit, "share-circuit", false, "put all of a user's streams on one circuit")
	flag.Float64Var(&s.rateShare, "rate", 0, "RelayBandwidthRate as a share of the link's cap; 0 leaves it unset")
	flag.Float64Var(&s.skipBelow, "skip-below", 0, "give relays slower than this many Mbit/s no weight")
	flag.StringVar(&s.params, "params", "", "consensus parameters to add or replace, as 'name=value ...'")
	flag.BoolVar(&s.noDelay, "nodelay", false, "force TCP_NODELAY on tor's sockets, which is not stock Tor (needs cc)")
	flag.Parse()
	verb := map[string]func(*network) error{"prepare": (*network).prepare, "inspect": (*network).inspect}[flag.Arg(0)]
	if verb == nil || flag.NArg() != 2 || s.binDir == "" {
		log.Fatal("usage: TOR_BIN=DIR tor-adapter [flags] prepare|inspect WORKDIR")
	}
	members, err := scenario.ReadRoster(flag.Arg(1))
	if err != nil {
		log.Fatal(err)
	}
	if err := verb(newNetwork(s, flag.Arg(1), members)); err != nil {
		log.Fatal(err)
	}
}
