package scenario

import (
	"encoding/csv"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/table"
)

func millis(r *table.Row, column string) time.Duration {
	return time.Duration(math.Round(r.Number(column, 0, 1e9) * float64(time.Millisecond)))
}

// given reports whether an optional column has a value.
func given(r *table.Row, column string) bool { return r.Has(column) && r.Text(column) != "" }

// lookup resolves a name that an earlier file must have defined.
func lookup(r *table.Row, column string, names map[string]int) int {
	i, ok := names[r.Folded(column)]
	if !ok {
		r.Failf("unknown %s %q", column, r.Text(column))
	}
	return i
}

// define gives a new name the next index. Letter case does not tell names apart.
func define(r *table.Row, column string, names map[string]int) string {
	name := r.Text(column)
	if _, taken := names[strings.ToLower(name)]; taken || name == "" {
		r.Failf("%s %q is empty or listed twice", column, name)
	}
	names[strings.ToLower(name)] = len(names)
	return name
}

// writeTable leaves out a last column that is marked optional with "?", if no row has a value for it.
func writeTable[T any](path, header string, items []T, format func(T) []string) error {
	header, optional := strings.CutSuffix(header, "?")
	records := [][]string{strings.Split(header, ",")}
	for _, item := range items {
		records = append(records, format(item))
	}
	last := len(records[0]) - 1
	if optional && !slices.ContainsFunc(records[1:], func(record []string) bool { return record[last] != "" }) {
		for i := range records {
			records[i] = records[i][:last]
		}
	}
	var text strings.Builder
	if err := csv.NewWriter(&text).WriteAll(records); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
