// Package console reads from and writes to a person's terminal.
package console

import (
	"bufio"
	"bytes"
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

var ErrInterrupted = errors.New("interrupted; nothing was done")

func IsTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// Columns returns the width of the terminal that shows the output, perhaps through a pipe, or zero if none does.
func Columns() int {
	screen := os.Stdout
	if info, err := screen.Stat(); err == nil && info.Mode().Type() == fs.ModeNamedPipe {
		screen = os.Stderr
	}
	columns, _, _ := term.GetSize(int(screen.Fd()))
	return max(columns, 0)
}

// Quote shows a stranger's text.
func Quote(text []byte) string { return inert.Fold(inert.Quote(inert.Decode(text)), Columns()) }

// checkTyped refuses what the terminal may have cut. It keeps only so much of a line, though it shows the rest.
func checkTyped(text []byte) error {
	longest := 1022 // with its line break; macOS and the BSDs keep 1,024 bytes
	if runtime.GOOS == "linux" {
		longest = 4094
	}
	for line := range bytes.Lines(text) {
		if len(line) > longest {
			return fmt.Errorf("a line is longer than the %d bytes that a terminal is sure to pass on, so nothing was sent. "+
				"Break it into shorter lines, or put the text in a file and give that with < FILE", longest)
		}
	}
	return nil
}

// interruptible runs a read that cannot be cancelled, and abandons it when ctx ends.
func interruptible[T any](ctx context.Context, read func() (T, error)) (none T, _ error) {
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
		return none, ErrInterrupted
	}
}

// Confirm asks on standard input, and fails unless the answer is yes.
func Confirm(ctx context.Context, question string) error {
	if agreed, _ := Agrees(ctx, question); !agreed {
		return errors.New("nothing was deleted")
	}
	return nil
}

// Agrees asks on standard input, and takes any answer but yes for no.
func Agrees(ctx context.Context, question string) (bool, error) {
	answer, err := AskLine(ctx, question+" [y/N]")
	return strings.EqualFold(answer, "y") || strings.EqualFold(answer, "yes"), err
}

// AskLine asks on standard input, which must be a terminal, since what follows the line may be read too.
func AskLine(ctx context.Context, question string) (string, error) {
	fmt.Fprintf(os.Stderr, "%s ", question)
	answer, err := interruptible(ctx, func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	if err != nil {
		err = ErrInterrupted
	}
	return strings.TrimSpace(answer), err
}

// openTerminal opens the terminal itself, since standard input may hold a message.
func openTerminal() (*os.File, error) {
	device := "/dev/tty"
	if runtime.GOOS == "windows" {
		device = "CONIN$"
	}
	return os.OpenFile(device, os.O_RDWR, 0)
}

// HasTerminal reports whether there is one to ask on, wherever the input and the output go.
func HasTerminal() bool {
	terminal, err := openTerminal()
	return err == nil && terminal.Close() == nil
}

// AskYesOrNo asks on the terminal until it has one of the two answers.
func AskYesOrNo(ctx context.Context, question string) (bool, error) {
	terminal, err := openTerminal()
	if err != nil {
		return false, err
	}
	defer terminal.Close()
	screen, lines := terminal, bufio.NewReader(terminal)
	if runtime.GOOS == "windows" { // where that is only the keyboard
		screen = os.Stderr
	}
	for {
		fmt.Fprintf(screen, "%s [yes/no] ", question)
		answer, err := interruptible(ctx, func() (string, error) { return lines.ReadString('\n') })
		if err != nil {
			return false, ErrInterrupted
		}
		switch strings.ToLower(strings.TrimSpace(answer)) {
		case "y", "yes":
			return true, nil
		case "n", "no":
			return false, nil
		}
	}
}

// AskSecret reads a hidden line from the terminal.
func AskSecret(ctx context.Context, prompt string) (string, error) {
	terminal, err := openTerminal()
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
	secret, err := interruptible(ctx, func() ([]byte, error) { return term.ReadPassword(descriptor) })
	return string(secret), err
}
