package message

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Run is the first and the last of some numbers.
type Run [2]uint64

// Runs are some numbers, in order, in as few runs as can be.
type Runs []Run

// RunsOf returns the runs of numbers in any order.
func RunsOf(numbers ...uint64) Runs {
	var all Runs
	for _, number := range numbers {
		all = append(all, Run{number, number})
	}
	return all.With(nil)
}

// With returns the union.
func (all Runs) With(other Runs) (joined Runs) {
	for _, run := range slices.SortedFunc(slices.Values(slices.Concat(all, other)), func(a, b Run) int { return cmp.Compare(a[0], b[0]) }) {
		if last := len(joined) - 1; last >= 0 && run[0] <= joined[last][1]+1 {
			joined[last][1] = max(joined[last][1], run[1])
		} else {
			joined = append(joined, run)
		}
	}
	return joined
}

// Without returns the numbers that other lacks.
func (all Runs) Without(other Runs) (left Runs) {
	for _, run := range all {
		for len(other) > 0 && other[0][1] < run[0] {
			other = other[1:]
		}
		for i := 0; i < len(other) && other[i][0] <= run[1]; i++ {
			if run[0] < other[i][0] {
				left = append(left, Run{run[0], other[i][0] - 1})
			}
			run[0] = other[i][1] + 1
		}
		if run[0] <= run[1] {
			left = append(left, run)
		}
	}
	return left
}

// after returns those above a number.
func (all Runs) after(number uint64) Runs { return all.Without(Runs{{0, number}}) }

// last returns the highest, or zero.
func (all Runs) last() uint64 {
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1][1]
}

// Has reports whether a number is among them.
func (all Runs) Has(number uint64) bool {
	at, _ := slices.BinarySearchFunc(all, number, func(run Run, number uint64) int { return cmp.Compare(run[1], number) })
	return at < len(all) && all[at][0] <= number
}

// Count returns how many numbers there are.
func (all Runs) Count() (count uint64) {
	for _, run := range all {
		count += run[1] - run[0] + 1
	}
	return count
}

// Name returns "file 2", or "files 2, 4 to 6".
func (all Runs) Name(thing string) string {
	var names []string
	for _, run := range all {
		if run[0] == run[1] {
			names = append(names, fmt.Sprint(run[0]))
		} else {
			names = append(names, fmt.Sprintf("%d to %d", run[0], run[1]))
		}
	}
	if all.Count() > 1 {
		thing += "s"
	}
	return thing + " " + strings.Join(names, ", ")
}
