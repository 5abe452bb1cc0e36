// Package console asks and prints for the commands of every role.
package console

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strings"

	"golang.org/x/term"

	"lanternpost/internal/base/inert"
)

var errInterrupted = errors.New("interrupted; nothing was done")

// IsTerminal reports whether a person types into file, or reads it on a screen.
func IsTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// columns returns the width of the terminal that shows the output, perhaps through a pipe, or zero if none does.
func columns() int {
	screen := os.Stdout
	if info, err := screen.Stat(); err == nil && info.Mode().Type() == fs.ModeNamedPipe {
		screen = os.Stderr
	}
	columns, _, _ := term.GetSize(int(screen.Fd()))
	return max(columns, 0)
}

// Quote shows a stranger's text.
func Quote(text []byte) string { return inert.Fold(inert.Quote(string(text)), columns()) }

// Interruptible runs a read that cannot be cancelled, and abandons it when ctx ends.
func Interruptible[T any](ctx context.Context, read func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, errInterrupted
	}
}

// Confirm asks on standard input, and fails unless the answer is yes.
func Confirm(ctx context.Context, question string) error {
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	answer, _ := Interruptible(ctx, func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	switch strings.ToLower(strings.TrimSpace(answer)) {
	case "y", "yes":
		return nil
	}
	return errors.New("nothing was deleted")
}

// AskSecret reads a hidden line from the terminal itself, since standard input may hold a message.
func AskSecret(ctx context.Context, prompt string) (string, error) {
	device := "/dev/tty"
	if runtime.GOOS == "windows" {
		device = "CONIN$"
	}
	terminal, err := os.OpenFile(device, os.O_RDWR, 0)
	if err != nil {
		return "", err
	}
	defer terminal.Close()
	descriptor := int(terminal.Fd())
	before, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	defer func() { _ = term.Restore(descriptor, before) }() // an interrupted read leaves the echo off
	fmt.Fprint(os.Stderr, prompt)
	defer fmt.Fprintln(os.Stderr)
	secret, err := Interruptible(ctx, func() ([]byte, error) { return term.ReadPassword(descriptor) })
	return string(secret), err
}
