package history

import (
	"cmp"
	"slices"
)

// Runs is a sequence of message numbers, in the order seen, kept as runs of
// consecutive numbers. A healthy stream's whole history is one run.
type Runs [][2]uint32

// Append adds one number at the end.
func (r *Runs) Append(number uint32) {
	if last := len(*r) - 1; last >= 0 && number > 0 && (*r)[last][1] == number-1 {
		(*r)[last][1] = number
		return
	}
	*r = append(*r, [2]uint32{number, number})
}

// Len counts the numbers, repeats included.
func (r Runs) Len() (n int) {
	for _, run := range r {
		n += int(run[1]-run[0]) + 1
	}
	return n
}

// Set returns the numbers in rising order, each once.
func (r Runs) Set() (set Runs) {
	for _, run := range slices.SortedFunc(slices.Values(r), func(a, b [2]uint32) int { return cmp.Compare(a[0], b[0]) }) {
		if last := len(set) - 1; last >= 0 && uint64(run[0]) <= uint64(set[last][1])+1 {
			set[last][1] = max(set[last][1], run[1])
		} else {
			set = append(set, run)
		}
	}
	return set
}

// Without returns the set of the numbers that other lacks.
func (r Runs) Without(other Runs) (left Runs) {
	other = other.Set()
	for _, run := range r.Set() {
		from, to := uint64(run[0]), uint64(run[1])
		for len(other) > 0 && other[0][1] < run[0] {
			other = other[1:]
		}
		for _, hole := range other {
			if hole[0] > run[1] {
				break
			}
			if uint64(hole[0]) > from {
				left = append(left, [2]uint32{uint32(from), hole[0] - 1})
			}
			from = uint64(hole[1]) + 1
		}
		if from <= to {
			left = append(left, [2]uint32{uint32(from), uint32(to)})
		}
	}
	return left
}

// repeats counts the numbers that had been seen before.
func (r Runs) repeats() int { return r.Len() - r.Set().Len() }

// late returns the numbers first seen after a higher one.
func (r Runs) late() (late Runs) {
	var seen Runs
	for _, run := range r {
		if len(seen) == 0 || run[0] > seen[len(seen)-1][1] {
			seen = append(seen, run)
			continue
		}
		late = append(late, Runs{run}.Without(seen).below(seen)...)
		seen = append(seen, run).Set()
	}
	return late
}

// below returns the set of the numbers under the highest in other.
func (r Runs) below(other Runs) Runs {
	var highest uint32
	for _, run := range other {
		highest = max(highest, run[1])
	}
	return r.Without(Runs{{highest, ^uint32(0)}})
}
