package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// row is one CSV record. Its accessors keep the first error, so that a parser
// can read every column and be checked once.
type row struct {
	header, fields []string
	err            error
}

func (r *row) failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

func (r *row) text(column string) string {
	i := slices.Index(r.header, column)
	if i < 0 {
		r.failf("no column %q in the header %q; columns are separated by commas", column, strings.Join(r.header, ","))
		return ""
	}
	if i >= len(r.fields) {
		return ""
	}
	return r.fields[i]
}

func (r *row) folded(column string) string { return strings.ToLower(r.text(column)) }

func (r *row) oneOf(column string, allowed ...string) string {
	v := r.folded(column)
	if !slices.Contains(allowed, v) {
		r.failf("%s is %q, want one of %s", column, r.text(column), strings.Join(allowed, ", "))
	}
	return v
}

func (r *row) yes(column string) bool { return r.oneOf(column, "yes", "no") == "yes" }

func (r *row) number(column string, lo, hi float64) float64 {
	v, err := strconv.ParseFloat(r.text(column), 64)
	if err != nil || !(v >= lo && v <= hi) {
		r.failf("%s is %q, want a number from %g to %g", column, r.text(column), lo, hi)
	}
	return v
}

func (r *row) millis(column string) time.Duration {
	return time.Duration(math.Round(r.number(column, 0, 1e9) * float64(time.Millisecond)))
}

// lookup resolves a name that an earlier file must have defined.
func (r *row) lookup(column string, names map[string]int) int {
	i, ok := names[r.folded(column)]
	if !ok {
		r.failf("unknown %s %q", column, r.text(column))
	}
	return i
}

// define gives a new name the next index. Letter case does not tell names apart.
func (r *row) define(column string, names map[string]int) string {
	name := r.text(column)
	if _, taken := names[strings.ToLower(name)]; taken || name == "" {
		r.failf("%s %q is empty or listed twice", column, name)
	}
	names[strings.ToLower(name)] = len(names)
	return name
}

// readTable calls parse for each row under the header. It skips empty rows, and
// the spaces around a field.
func readTable(path string, parse func(*row)) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !utf8.Valid(text) {
		return fmt.Errorf("%s: not UTF-8 text; save it as UTF-8", path)
	}
	table := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	table.FieldsPerRecord, table.TrimLeadingSpace = -1, true
	var header []string
	for {
		fields, err := table.Read()
		switch {
		case errors.Is(err, io.EOF) && header == nil:
			return fmt.Errorf("%s: no header row", path)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		}
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
		}
		if strings.Join(fields, "") == "" {
			continue
		}
		if header == nil {
			for _, name := range fields {
				header = append(header, strings.ToLower(name))
			}
			continue
		}
		r := row{header: header, fields: fields}
		if len(fields) > len(header) && strings.Join(fields[len(header):], "") != "" {
			r.failf("%d fields under a header of %d", len(fields), len(header))
		}
		if parse(&r); r.err != nil {
			line, _ := table.FieldPos(0)
			return fmt.Errorf("%s:%d: %w", path, line, r.err)
		}
	}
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
