// Package table reads CSV files as people save them: any letter case, a
// byte-order mark, CRLF, blank rows, stray spaces, and semicolons or tabs for commas.
package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Row is one CSV record. Its accessors keep the first error, so that a parser
// can read every column and be checked once.
type Row struct {
	header, fields []string
	separator      rune
	err            error
}

// Failf rejects the row.
func (r *Row) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

// Has reports whether the table has a column.
func (r *Row) Has(column string) bool { return slices.Contains(r.header, column) }

// Text returns a field.
func (r *Row) Text(column string) string {
	i := slices.Index(r.header, column)
	if i < 0 {
		r.Failf("no column %q in the header %q, which must be the first row", column, strings.Join(r.header, ","))
		return ""
	}
	if i >= len(r.fields) {
		return ""
	}
	return r.fields[i]
}

// Folded returns a field in lower case.
func (r *Row) Folded(column string) string { return strings.ToLower(r.Text(column)) }

// OneOf returns a field that must be one of allowed, in lower case.
func (r *Row) OneOf(column string, allowed ...string) string {
	v := r.Folded(column)
	if !slices.Contains(allowed, v) {
		r.Failf("%s is %q, want one of %s", column, r.Text(column), strings.Join(allowed, ", "))
	}
	return v
}

// Yes reads a field of yes or no.
func (r *Row) Yes(column string) bool { return r.OneOf(column, "yes", "no") == "yes" }

// Number returns a field that must be a number from lo to hi.
func (r *Row) Number(column string, lo, hi float64) float64 {
	v, err := strconv.ParseFloat(r.Text(column), 64)
	if err != nil || !(v >= lo && v <= hi) {
		r.Failf("%s is %q, want a number from %s to %s", column, r.Text(column), plain(lo), plain(hi))
	} else if r.separator == ';' && pointedThousands.MatchString(r.Text(column)) {
		r.Failf("%s is %q, where the point could mark thousands; remove it, or separate the columns with commas", column, r.Text(column))
	}
	return v
}

func plain(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// Spreadsheets that separate with semicolons write a thousand as 1.000.
	pointedThousands = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
)

// separatorOf takes the separator from the header, whose names hold none.
func separatorOf(text string) rune {
	header, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	for _, separator := range ",;\t" {
		if strings.ContainsRune(header, separator) {
			return separator
		}
	}
	return ','
}

// Read calls parse for each row under the header. It skips empty rows, and
// the spaces around a field.
func Read(path string, parse func(*Row)) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !utf8.Valid(text) {
		return fmt.Errorf("%s: not UTF-8 text; save it as UTF-8", path)
	}
	lines := lineEnds.Replace(strings.TrimPrefix(string(text), "\uFEFF"))
	table := csv.NewReader(strings.NewReader(lines))
	table.Comma = separatorOf(lines)
	table.FieldsPerRecord, table.TrimLeadingSpace = -1, table.Comma != '\t' // which would swallow empty fields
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
				name = strings.ReplaceAll(strings.ToLower(name), " ", "_")
				if name != "" && slices.Contains(header, name) {
					return fmt.Errorf("%s: the header has the column %q twice", path, name)
				}
				header = append(header, name)
			}
			continue
		}
		r := Row{header: header, fields: fields, separator: table.Comma}
		if len(fields) > len(header) && strings.Join(fields[len(header):], "") != "" {
			r.Failf("%d fields under a header of %d: %q", len(fields), len(header), strings.Join(header, ","))
		}
		parse(&r)
		if r.err != nil {
			line, _ := table.FieldPos(0)
			return fmt.Errorf("%s:%d: %w", path, line, r.err)
		}
	}
}
