package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"lanternpost/internal/message"
)

// Size keeps to decimal units, where config.Size would pick the most exact.
func Size(bytes int64) string {
	size, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB"}
	for size >= 999.5 && len(units) > 1 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", size, units[0])
}

// ShowTime shows the zero time, which is all that a deletion leaves, as a dash.
func ShowTime(t time.Time) string {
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

// ReadText returns a message given as an argument, or for "-" on standard input.
func ReadText(ctx context.Context, argument string) (text []byte, err error) {
	text = []byte(argument)
	if argument == "-" {
		if IsTerminal(os.Stdin) {
			fmt.Fprintln(os.Stderr, "Type the message, then press Enter and Ctrl-D.")
		}
		text, err = interruptible(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(os.Stdin, message.MaxSize+1)) })
		if IsTerminal(os.Stdin) && err == nil {
			err = checkTyped(text)
		}
	}
	switch {
	case err == nil && len(text) == 0:
		return nil, errors.New("the message is empty")
	case len(text) > message.MaxSize:
		return nil, fmt.Errorf("%w: attach it with --file", message.ErrTooLarge)
	}
	return text, err
}

// PrintLine returns the error of a line that could not be written, as on a full disk.
func PrintLine(format string, args ...any) error {
	_, err := fmt.Printf(format+"\n", args...)
	return err
}
