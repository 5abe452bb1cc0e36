package scenario

import (
	"encoding/csv"
	"math"
	"os"
	"strings"
	"time"

	"lanternpost/internal/base/table"
)

func millis(r *table.Row, column string) time.Duration {
	return time.Duration(math.Round(r.Number(column, 0, 1e9) * float64(time.Millisecond)))
}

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

func writeTable[T any](path, header string, items []T, format func(T) []string) error {
	records := [][]string{strings.Split(header, ",")}
	for _, item := range items {
		records = append(records, format(item))
	}
	var text strings.Builder
	if err := csv.NewWriter(&text).WriteAll(records); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
