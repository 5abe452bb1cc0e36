// Package inboxcmd has the commands of an inbox's operators and reporters.
package inboxcmd

// Commands is this role's part of a program's grammar.
type Commands struct {
	Inbox    inboxCommand    `cmd:"" help:"Run an inbox, and read and answer its messages."`
	Reporter reporterCommand `cmd:"" help:"Open and answer sealed tips, on your own machine."`
}
