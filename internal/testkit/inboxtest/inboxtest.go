// Package inboxtest does for tests what an inbox's operator does.
package inboxtest

import (
	"context"

	"lanternpost/inbox"
)

// Operated is an inbox.Inbox or an inbox.Remote.
type Operated interface {
	Status(context.Context) (inbox.Status, error)
	Resume(context.Context, inbox.Resumption, inbox.AsOf) error
}

// GoOn lets an inbox serve from the store that it has, however old that is. It does nothing unless the inbox is held.
func GoOn(ctx context.Context, in Operated) error {
	status, err := in.Status(ctx)
	if err != nil || status.Held == nil {
		return err
	}
	return in.Resume(ctx, inbox.WentBackSendReplies, status.Held.AsOf)
}
