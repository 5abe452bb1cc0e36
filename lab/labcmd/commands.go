// Package labcmd has the commands that simulate and test networks.
package labcmd

// Commands is this role's part of a program's grammar.
type Commands struct {
	Sim simCommand `cmd:"" help:"Simulate the weights at full scale."`
	unixCommands
}
