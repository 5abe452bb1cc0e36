// Package relaycmd has the commands of volunteers.
package relaycmd

// Commands is this role's part of a program's grammar.
type Commands struct {
	Relay  relayCommand  `cmd:"" help:"Set up and run a relay."`
	Bridge bridgeCommand `cmd:"" help:"Run a bridge, behind a web server or a pluggable transport."`
	Status statusCommand `cmd:"" help:"Explain why a relay gets the traffic that it does."`
}
