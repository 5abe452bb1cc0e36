package kv

import "slices"

// After returns the first key after one.
func After(key []byte) []byte { return append(slices.Clip(key), 0) }

// End returns the first key after all those that start with a prefix, which must be in a table.
func End(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
