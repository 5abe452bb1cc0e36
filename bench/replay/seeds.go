package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/replay"
)

const (
	maxSeeds = 1_000_000
	// seedLimit is real time. A seed takes about a second unless something spins.
	seedLimit = 3 * time.Minute
	// shownLines is how much of a failure is printed.
	shownLines = 12
)

var tracePattern = regexp.MustCompile(`trace=\w+`)

// playSeeds plays each seed of a range in a process of its own.
func (o *options) playSeeds(ctx context.Context, program, seeds string) error {
	var first, last uint64
	if _, err := fmt.Sscanf(seeds+"\n", "%d-%d\n", &first, &last); err != nil || last < first || last-first >= maxSeeds {
		return fmt.Errorf("%q is not a range of up to %d seeds, such as 1-300", seeds, maxSeeds)
	}
	began, traces := time.Now(), make([]string, last-first+1)
	var failed atomic.Int64
	var group errgroup.Group
	group.SetLimit(max(o.parallel, 1))
	for i := 0; i < len(traces) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			seed := first + uint64(i)
			var err error
			if traces[i], err = o.checkSeed(ctx, program, seed); err != nil && ctx.Err() == nil {
				failed.Add(1)
				fmt.Printf("seed %d failed. To replay it: go run ./bench/replay -log seed %d\n    changes: %s\n    %v\n",
					seed, seed, strings.Join(replay.Seed(seed).Changes, "; "), err)
			}
			return nil
		})
	}
	_ = group.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	fmt.Printf("%d seeds, %d failed, in %.0fs; trace of all %.8x\n", len(traces), failed.Load(), time.Since(began).Seconds(), sha256.Sum256([]byte(strings.Join(traces, ""))))
	if failed.Load() > 0 {
		return errors.New("some seeds failed")
	}
	return nil
}

func (o *options) checkSeed(ctx context.Context, program string, seed uint64) (trace string, err error) {
	trace, err = playSeed(ctx, program, seed)
	if o.twice {
		if again, _ := playSeed(ctx, program, seed); again != trace {
			return trace, fmt.Errorf("it does not repeat: %s, then %s", trace, again)
		}
	}
	return trace, err
}

func playSeed(ctx context.Context, program string, seed uint64) (trace string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, seedLimit)
	defer cancel()
	command := exact.Command(ctx, program, seed, "-brief", "seed", fmt.Sprint(seed))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // which shows where it is
	output, err := command.CombinedOutput()
	if err != nil {
		text, _, _ := strings.Cut(strings.ReplaceAll(string(output), violationMark, ""), "summary: ")
		lines := strings.Split(strings.TrimSpace(text), "\n")
		err = errors.New(strings.Join(lines[:min(len(lines), shownLines)], "\n    "))
	}
	return string(tracePattern.Find(output)), err
}
