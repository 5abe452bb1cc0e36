// Direct-adapter is the smallest adapter: a SOCKS5 proxy on each client host that
// connects straight to the destination. It shows what the rig itself adds to a wait.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"

	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic/directproxy"
)

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "prepare":
		err = prepare(args[1])
	case len(args) == 2 && args[0] == "inspect":
		fmt.Println("no relays")
	case len(args) == 1 && args[0] == "serve":
		err = serve()
	default:
		log.Fatal("usage: direct-adapter prepare|inspect WORKDIR")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func prepare(workDir string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	members, err := scenario.ReadRoster(workDir)
	if err != nil {
		return err
	}
	launcher := fmt.Appendf(nil, "#!/bin/sh\nexec %q serve\n", self)
	for _, m := range members {
		if m.Kind != scenario.Client {
			continue
		}
		if err := os.WriteFile(filepath.Join(workDir, m.Name, "launch"), launcher, 0o755); err != nil {
			return err
		}
	}
	return nil
}

func serve() error {
	l, err := net.Listen("tcp4", "127.0.0.1:9050")
	if err != nil {
		return err
	}
	return directproxy.Serve(l, func(address string) (net.Conn, error) { return net.Dial("tcp4", address) })
}
