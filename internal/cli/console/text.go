package console

import (
	"fmt"
	"time"

	"lanternpost/internal/base/inert"
)

// Size keeps to decimal units, where config.Size would pick the most exact.
func Size(bytes int64) string {
	size, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB"}
	for size >= 999.5 && len(units) > 1 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", size, units[0])
}

// Time shows the zero time, which is all that a deletion leaves, as a dash.
func Time(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(time.DateTime)
}

// Count returns "1 file" or "2 files".
func Count[N int | uint64](n N, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return fmt.Sprintf("%d %ss", n, thing)
}

// File names a file in a sentence.
func File(name string, size int64) string {
	return fmt.Sprintf("%s (%s)", inert.Name(name), Size(size))
}

// FileLine stands for a file among a conversation's texts.
func FileLine(name string, size int64) string {
	return inert.Fold(fmt.Sprintf("  file, %s: %s", Size(size), inert.Name(name)), columns())
}

// PrintLine returns the error of a line that could not be written, as on a full disk.
func PrintLine(format string, args ...any) error {
	_, err := fmt.Printf(format+"\n", args...)
	return err
}
