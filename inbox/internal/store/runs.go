package store

import (
	"cmp"
	"slices"
)

// runs hold a set of numbers over 0, as the first and last of spans that do not touch, in order.
type runs[N ~uint64] [][2]N

func (s *runs[N]) fields(c *codec) {
	count := uint64(len(*s))
	if numbers(c, &count); c.reading {
		*s = make(runs[N], min(count, uint64(len(c.data))/16))
		c.damaged = c.damaged || uint64(len(*s)) != count
	}
	for i := range *s {
		numbers(c, &(*s)[i][0], &(*s)[i][1])
	}
}

// overlapping returns where those are that have a number from one to another.
func (s runs[N]) overlapping(from, to N) (first, end int) {
	first, _ = slices.BinarySearchFunc(s, from, func(part [2]N, c N) int { return cmp.Compare(part[1], c) })
	end, _ = slices.BinarySearchFunc(s, to+1, func(part [2]N, c N) int { return cmp.Compare(part[0], c) })
	return first, end
}

func (s runs[N]) has(number N) bool {
	first, end := s.overlapping(number, number)
	return first < end
}

func (s *runs[N]) add(from, to N) {
	first, end := s.overlapping(from-1, to+1)
	if first < end {
		from, to = min(from, (*s)[first][0]), max(to, (*s)[end-1][1])
	}
	*s = slices.Replace(*s, first, end, [2]N{from, to})
}

// cut takes some numbers out.
func (s *runs[N]) cut(from, to N) {
	if first, end := s.overlapping(from, to); first < end && from <= to {
		rests := runs[N]{{(*s)[first][0], from - 1}, {to + 1, (*s)[end-1][1]}}
		*s = slices.Replace(*s, first, end, slices.DeleteFunc(rests, func(part [2]N) bool { return part[0] > part[1] })...)
	}
}

// countTo returns how many of its numbers are no greater than one.
func (s runs[N]) countTo(last N) (count N) {
	for _, run := range s {
		if run[0] <= last {
			count += min(run[1], last) - run[0] + 1
		}
	}
	return count
}

// last returns the highest number, or 0.
func (s runs[N]) last() N {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1][1]
}
