// Package authoritycmd has the commands of those who run authorities.
package authoritycmd

// Commands is this role's part of a program's grammar.
type Commands struct {
	Authority   authorityCommand   `cmd:"" help:"Run a directory authority, or found a network."`
	NetworkFile networkFileCommand `cmd:"" help:"Add entries to a network file, so that its users never contact an authority."`
}
