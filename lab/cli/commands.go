// Package cli has the lab's commands.
package cli

// Commands is this part of a program's grammar.
type Commands struct {
	unixCommands
	Sim simCommand `cmd:"" help:"Simulate the weights at full scale."`
}
