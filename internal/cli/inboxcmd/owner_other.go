//go:build !unix

package inboxcmd

// becomeOwner does nothing where new files inherit their folder's rights.
func (*inboxCommand) becomeOwner() error { return nil }
