package inboxcmd

import (
	"context"
	"fmt"
	"os"

	"lanternpost/inbox"
)

// despiteHold lets the operator repeat on a held store what a restore has undone.
func despiteHold(ctx context.Context) context.Context {
	return inbox.DespiteHold(ctx, func(inbox.Hold) bool { return warnOfHold() })
}

// despiteRestore takes no reply to a store that has come back by accident, since the latest is then likely to take its place.
func despiteRestore(ctx context.Context) context.Context {
	return inbox.DespiteHold(ctx, func(hold inbox.Hold) bool {
		if hold.Cause == inbox.Restored || hold.Cause == inbox.Imported {
			return warnOfHold()
		}
		fmt.Fprintln(os.Stderr, "Put the latest store back, or resume this one, before you reply.")
		return false
	})
}

func warnOfHold() bool {
	fmt.Fprintln(os.Stderr, "The inbox is held, so this counts only if you resume this very store.")
	return true
}
