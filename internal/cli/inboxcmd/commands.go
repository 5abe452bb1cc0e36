// Package inboxcmd has a newsroom's commands, for an inbox's operator and its reporters.
package inboxcmd

// Commands is this part of a program's grammar.
type Commands struct {
	Inbox    inboxCommand    `cmd:"" help:"Run an inbox, and read and answer its messages."`
	Reporter reporterCommand `cmd:"" help:"Open and answer sealed tips, on your own machine."`
}
