package compose

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost/internal/base/steady"
	"lanternpost/internal/cli/console"
)

// inputWait is how long files wait to see whether standard input has anything. Many programs leave open a pipe that they never write to.
const inputWait = 2 * time.Second

var (
	errUnnamedInput = errors.New("there is something on standard input, so nothing was sent. " +
		"To send it as the files' text, give - as the text. To send only the files, add </dev/null")
	errLateText = errors.New("the files are saved, but a text came on standard input after they had left, and it was not sent. " +
		"Send it by itself. To have the files wait for a slow text, give - as the text")
)

// ReadTextBeside is readText for an argument that may be left out. Without files, the text is then on standard input. Beside files,
// input may be a text that must not be dropped, or a loop's list that must not be sent, so it is refused. Call checkLate once they are saved.
func ReadTextBeside(ctx context.Context, argument *string, files []steady.File) (text []byte, checkLate func() error, err error) {
	checkLate = func() error { return nil }
	switch {
	case argument != nil:
		if err = checkNotPath(*argument, pathsOf(files)); err == nil {
			text, err = console.ReadText(ctx, *argument)
		}
	case len(files) == 0:
		text, err = console.ReadText(ctx, "-")
	case !console.IsTerminal(os.Stdin):
		checkLate, err = refuseInput(ctx)
	}
	return text, checkLate, err
}

// refuseInput fails if standard input has anything. It reads on to the end, since a shell would act on the rest of a line.
func refuseInput(ctx context.Context) (checkLate func() error, _ error) {
	var has atomic.Bool
	ended := make(chan error, 1)
	go func() {
		_, err := io.CopyN(io.Discard, os.Stdin, 1)
		if has.Store(err == nil); err == nil {
			_, err = io.Copy(io.Discard, os.Stdin)
		}
		ended <- err
	}()
	select {
	case <-ctx.Done():
		return nil, console.ErrInterrupted
	case err := <-ended:
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EBADF) { // nohup leaves one that is not open for reading
			return nil, err
		}
	case <-time.After(inputWait):
		if !has.Load() {
			fmt.Fprintln(os.Stderr, "No text has come on standard input, so only the files are sent. To wait for a text, give - as the text.")
		}
	}
	if has.Load() {
		return nil, errUnnamedInput
	}
	return func() error {
		if has.Load() {
			return errLateText
		}
		return nil
	}, nil
}
