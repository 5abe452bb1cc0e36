// Command lanternpost-source has a source's commands, and no others.
package main

import (
	"lanternpost/internal/cli"
	"lanternpost/internal/cli/sourcecmd"
)

func main() {
	cli.Program{
		Name:        "lanternpost-source",
		Description: "Send tips through a Lanternpost network, and read the replies. The program lanternpost has every other command.",
		Roles:       []any{new(sourcecmd.Commands)},
		Bare:        "open",
	}.Main()
}
