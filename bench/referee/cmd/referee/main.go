// Referee measures a relay network on emulated links. See README.md.
package main

import (
	"errors"
	"log"
	"os"
)

const usage = `usage:
  referee generate [flags] smoke|calm|peak|stall|narrow|chat SCENARIO_DIR
  referee run [flags] SCENARIO_DIR OUT_DIR ADAPTER [adapter flags]
Give a command -h to list its flags`

var (
	errUsage   = errors.New(usage)
	errInvalid = errors.New("the rig did not keep up, so the figures are invalid")
)

func main() {
	log.SetFlags(log.Ltime)
	err := errUsage
	if len(os.Args) > 1 {
		switch os.Args[1] {
		case "generate":
			err = generateCommand(os.Args[2:])
		case "run":
			err = runCommand(os.Args[2:])
		}
	}
	if errors.Is(err, errInvalid) {
		log.Print(err)
		os.Exit(3)
	}
	if err != nil {
		log.Fatal(err)
	}
}
