//go:build !unix

package labcmd

type unixCommands struct{}
