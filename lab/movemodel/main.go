// Movemodel searches every state of a small model of an inbox's replicas: the guard, leases, pairs, forks, the operator's
// word, moves and successions. It prints a trace to each broken property, and fails if any check ends otherwise than expected.
//
// Its tests run the mutants and the quick checks. The long ones take about two hours on four cores, and 30 GB:
//
//	go run ./lab/movemodel -run long/
//
// journal/moving-seats.md and journal/successions.md have the results, and say what the model leaves out.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"time"
)

func main() {
	pattern := flag.String("run", "^(quick|mutant)/", "a regular expression that selects checks by name")
	flag.Parse()
	selected, err := regexp.Compile(*pattern)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	debug.SetGCPercent(25)
	failed := false
	for _, c := range checks() {
		if !selected.MatchString(c.name) {
			continue
		}
		began, r, mark := time.Now(), c.search(), "as expected"
		if r.verdict != c.want {
			mark, failed = "UNEXPECTED", true
		}
		fmt.Printf("%s: %s (%s; %d states, depth %d, %.0f s)\n", c.name, cmp.Or(r.verdict, "holds"), mark, r.states, r.depth, time.Since(began).Seconds())
		for _, line := range r.trace {
			fmt.Println("    " + line)
		}
	}
	if failed {
		os.Exit(1)
	}
}
