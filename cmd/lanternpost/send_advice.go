package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lanternpost"
	"lanternpost/internal/conversation"
)

func isWrongAddress(err error) bool {
	return errors.Is(err, lanternpost.ErrWrongInbox) || errors.Is(err, lanternpost.ErrNotAllowed)
}

// plainWords rewords the library's errors for someone who is no programmer.
var plainWords = strings.NewReplacer("lanternpost: ", "", context.DeadlineExceeded.Error(), "no answer in time", context.Canceled.Error(), "gave up")

// advise adds to a source's error what to do about it. again is the advice when a retry may help.
func advise(ctx context.Context, err error, client *lanternpost.Client, again string) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted. " + again)
	case errors.Is(err, conversation.ErrGone), errors.Is(err, lanternpost.ErrBanned):
		return err
	case errors.Is(err, lanternpost.ErrInboxLost):
		return fmt.Errorf("%w. Texts and files that were shown as saved may be gone: send them again in a new conversation, "+
			"with --to and a new --conversation file", err)
	case errors.Is(err, lanternpost.ErrStreamExpired):
		return fmt.Errorf("%w. Start a new conversation, with --to and a new --conversation file", err)
	case errors.Is(err, lanternpost.ErrQuota), errors.Is(err, lanternpost.ErrInboxFull):
		return fmt.Errorf("%w. Send less, or try again once the newsroom has made room", err)
	case isWrongAddress(err):
		return fmt.Errorf("%s. Check the inbox's address", plainWords.Replace(err.Error()))
	}
	if trouble := client.Status().Problem; trouble != nil && !errors.Is(err, trouble) {
		err = fmt.Errorf("%w (network: %w)", err, trouble)
	}
	return fmt.Errorf("%s. %s", plainWords.Replace(err.Error()), again)
}
