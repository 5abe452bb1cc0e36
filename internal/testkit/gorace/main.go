// Command gorace stands for `go VERB -race`, whose detector crashes by chance in tests in virtual time:
//
//	go run ./internal/testkit/gorace test ./inbox
package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"lanternpost/internal/testkit/exact"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "gorace:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return errors.New("give go's arguments, such as: test ./inbox")
	}
	dir, err := os.MkdirTemp("", "gorace")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	command, err := exact.RaceCommand(context.Background(), dir, args[0], args[1:]...)
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
