//go:build !unix

package cli

type unixCommands struct{}
