package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"lanternpost/internal/message"
)

// showSize keeps to decimal units, where config.Size would pick the most exact.
func showSize(bytes int64) string {
	size, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB"}
	for size >= 999.5 && len(units) > 1 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", size, units[0])
}

// readText returns a message given as an argument, or for "-" on standard input.
func readText(ctx context.Context, argument string) (text []byte, err error) {
	text = []byte(argument)
	if argument == "-" {
		if term.IsTerminal(int(os.Stdin.Fd())) {
			fmt.Fprintln(os.Stderr, "Type the message, then press Enter and Ctrl-D.")
		}
		read := make(chan struct{})
		var input []byte
		var failure error
		go func() { // a read of standard input cannot be cancelled
			defer close(read)
			input, failure = io.ReadAll(io.LimitReader(os.Stdin, message.MaxSize+1))
		}()
		select {
		case <-read:
			text, err = input, failure
		case <-ctx.Done():
			return nil, errors.New("interrupted; nothing was sent")
		}
	}
	switch {
	case err == nil && len(text) == 0:
		return nil, errors.New("the message is empty")
	case len(text) > message.MaxSize:
		return nil, message.ErrTooLarge
	}
	return text, err
}
