package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"lanternpost/internal/base/steady"
)

// inputWait is how long files wait for the start of a piped text. Many programs leave open a pipe that they never write to.
const inputWait = 2 * time.Second

var errLateText = errors.New("the files are saved, but a text came on standard input after they had left, and it was not sent. " +
	"Send it by itself. To have the files wait for a slow text, give - as the text")

// readTextBeside is readText for an argument that may be left out: the text is then on standard input, where files need none.
// Call checkLate once the files are saved.
func readTextBeside(ctx context.Context, argument *string, files []steady.File) (text []byte, checkLate func() error, err error) {
	checkLate = func() error { return nil }
	switch {
	case argument != nil:
		if err = checkNotPath(*argument, pathsOf(files)); err == nil {
			text, err = readText(ctx, *argument)
		}
	case len(files) == 0:
		text, err = readText(ctx, "-")
	case !isTerminal(os.Stdin):
		input := watchInput()
		if text, err = input.read(ctx); text == nil {
			checkLate = input.checkSilent
		}
	}
	return text, checkLate, err
}

// optionalInput is a standard input on which a text may come.
type optionalInput struct {
	reader  *bufio.Reader
	begun   bool          // another program has read its start
	known   chan struct{} // is closed once it has ended or has a byte
	peekErr error         // is then nil if it has a byte
}

func watchInput() *optionalInput {
	offset, _ := os.Stdin.Seek(0, io.SeekCurrent) // a pipe has none
	in := &optionalInput{reader: bufio.NewReader(os.Stdin), begun: offset > 0, known: make(chan struct{})}
	go func() {
		_, in.peekErr = in.reader.Peek(1)
		close(in.known)
	}()
	return in
}

// read returns nil if there is no text. It refuses the list of a shell's loop, whose other files would never be sent.
func (in *optionalInput) read(ctx context.Context) ([]byte, error) {
	select {
	case <-in.known:
	case <-ctx.Done():
		return nil, errInterrupted
	case <-time.After(inputWait):
		fmt.Fprintln(os.Stderr, "No text has come on standard input, so only the files are sent. To wait for a text, give - as the text.")
		return nil, nil
	}
	if errors.Is(in.peekErr, io.EOF) || errors.Is(in.peekErr, syscall.EBADF) { // nohup leaves one that is not open for reading
		return nil, nil
	} else if in.peekErr != nil {
		return nil, in.peekErr
	}
	text, err := checkSize(readInput(ctx, in.reader))
	if err != nil {
		return nil, err
	} else if len(bytes.TrimSpace(text)) == 0 {
		return nil, nil
	}
	if end := bytes.IndexAny(text, "\r\n\x00"); in.begun || end > 0 && exists(string(text[:end])) {
		return nil, errors.New("standard input looks like the list that a loop is reading, so nothing was sent. " +
			"To send only the files, add </dev/null. To send it as their text, give - as the text")
	}
	return text, nil
}

func (in *optionalInput) checkSilent() error {
	select {
	case <-in.known:
		if in.reader.Buffered() > 0 {
			return errLateText
		}
	default:
	}
	return nil
}
