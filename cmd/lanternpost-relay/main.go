// Command lanternpost-relay has a volunteer's commands, and no others.
package main

import (
	"lanternpost/internal/cli"
	"lanternpost/internal/cli/relaycmd"
)

func main() {
	cli.Program{
		Name:        "lanternpost-relay",
		Description: "Run a relay or a bridge of a Lanternpost network. The program lanternpost has every other command.",
		Roles:       []any{new(relaycmd.Commands)},
	}.Main()
}
