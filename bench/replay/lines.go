package main

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/replay"
)

// lineMark starts what a line's transfer got.
const lineMark = "share of the line: "

// playLines plays each line of a grid in a process of its own.
func (o *options) playLines(ctx context.Context, program, grid string) error {
	lines := map[string][]replay.Line{"fixed": replay.FixedLines(), "drawn": replay.DrawLines(o.Seed)}[grid]
	if lines == nil {
		return fmt.Errorf("%q is not a grid: want fixed or drawn", grid)
	}
	shares := make([]string, len(lines))
	var group errgroup.Group
	group.SetLimit(max(o.parallel, 1))
	for i, line := range lines {
		group.Go(func() error {
			output, err := exact.Command(ctx, program, o.Seed, "-brief", "-seed", fmt.Sprint(o.Seed), "line", line.String()).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%v: %w\n%s", line, err, output)
			}
			_, rest, _ := strings.Cut(string(output), lineMark)
			shares[i], _, _ = strings.Cut(rest, "\n")
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	met := 0
	for i, line := range lines {
		fmt.Printf("%-58v %s\n", line, shares[i])
		met += strings.Count(shares[i], "met")
	}
	fmt.Printf("%d of %d lines met their goal\n", met, len(lines))
	return nil
}
