package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/program"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

func isWrongAddress(err error) bool {
	return errors.Is(err, lanternpost.ErrWrongInbox) || errors.Is(err, lanternpost.ErrNotAllowed)
}

// plainWords rewords the library's errors for someone who is no programmer.
var plainWords = strings.NewReplacer("lanternpost: ", "", context.DeadlineExceeded.Error(), "no answer in time", context.Canceled.Error(), "gave up", "\n", "; ")

// advise adds to a source's error what to do about it. again says how to carry on, for when that may help.
func (s *source) advise(ctx context.Context, err error, again string) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted. " + again)
	case errors.Is(err, lanternpost.ErrConversationGone):
		return err
	}
	status := s.client.Status()
	trouble := status.Problem
	if status.State == lanternpost.Starting && trouble != nil && !errors.Is(trouble, lanternpost.ErrVersion) {
		trouble = fmt.Errorf("%w: %w", lanternpost.ErrStaleDirectory, trouble)
	}
	if trouble != nil && !strings.Contains(err.Error(), trouble.Error()) && !isLocal(err) {
		err = fmt.Errorf("%w (network: %w)", err, trouble)
	}
	return fmt.Errorf("%s. %s", inert.Line(plainWords.Replace(err.Error())), givenBy(s.invitation).adviceFor(err, s.conversation.Answered(), again))
}

// isLocal reports whether err is about a file on this machine.
func isLocal(err error) bool {
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)) || errors.Is(err, steady.ErrChanged) || errors.Is(err, lanternpost.ErrConversationBusy)
}

// given has the words that depend on what the newsroom gave a source.
type given struct {
	file string // that names the network
	news string // what a newsroom that has moved publishes
	flag string // which takes that
}

// givenBy takes nil for a source that has a network file and an address.
func givenBy(invitation *lanternpost.Invitation) given {
	if invitation == nil {
		return given{"network file", "address", "--to ADDRESS"}
	}
	return given{"invitation", "invitation", "--invitation FILE"}
}

// adviceFor says what to do about err. answered is whether the conversation has ever reached its inbox.
func (g given) adviceFor(err error, answered bool, again string) string {
	then := "Then " + strings.ToLower(again[:1]) + again[1:]
	follow := "has published a new " + g.news + ", use " + program.Command("send "+g.flag+" --moved") + ". "
	notAllowed := "This network does not let its relays connect to that address, whether or not an inbox is there. " +
		"If the address and the " + g.file + " are as published, tell the newsroom: it needs a public address that the network's authorities have listed. "
	switch {
	case errors.As(err, new(*lanternpost.Loss)):
		return "If you need what is gone to arrive, send it again, with the same --key if you gave one. If it is part of a send that did not finish, run that one again instead. The conversation itself goes on, but this command stopped short. " + then
	case errors.Is(err, lanternpost.ErrEarlierSend):
		return "Nothing was sent, and the same command would get the same answer. Run it with the --key that you choose"
	case errors.Is(err, lanternpost.ErrNoReporter):
		return "Nothing was sent. Choose another reporter, or all of them"
	case errors.Is(err, conversation.ErrNoReaderLeft):
		return "No present reporter can open what is saved of it. Send it again as a new letter, with a new --key if you gave one"
	case errors.Is(err, lanternpost.ErrOverdue):
		return "Look for a new invitation, or wait. To send all the same, add --accept-overdue. " + then
	case errors.Is(err, conversation.ErrReturned):
		return "If this letter is not among that, run the same command again"
	case errors.Is(err, lanternpost.ErrInboxLost):
		return "The conversation itself goes on, once the inbox has settled on one copy of its store. " + then
	case errors.Is(err, lanternpost.ErrDamaged):
		return "Ask the newsroom to withdraw it and send it again"
	case errors.Is(err, lanternpost.ErrStreamExpired):
		return "Start a new conversation, with " + g.flag + " and a new --conversation file"
	case errors.Is(err, lanternpost.ErrQuota):
		return "Send less, or try again once the newsroom has made room. If even a short text is still refused, start a new conversation"
	case errors.Is(err, lanternpost.ErrInboxFull):
		return "Send less, or try again once the newsroom has made room"
	case errors.Is(err, lanternpost.ErrBanned):
		return "The newsroom has blocked this conversation, so waiting will not help. Keep your own copy of all that is not saved"
	case errors.Is(err, lanternpost.ErrTooLarge):
		return "Trying the same again will not help"
	case errors.Is(err, lanternpost.ErrInboxVersion):
		return "This program and the inbox are of different versions, so trying again will not help. " +
			"Wait until the newsroom has upgraded its inbox, or use the release of lanternpost that it publishes. " +
			"An earlier release needs a new conversation if this one was begun or last used with a later release"
	case errors.Is(err, lanternpost.ErrVersion):
		return "This program and the network are of different versions, so trying again will not help. " +
			"Use the release of lanternpost and the " + g.file + " that the newsroom publishes, or wait until the network has upgraded"
	case errors.Is(err, message.ErrProtocol):
		return "The inbox and this program do not understand each other. Use the release of lanternpost that the newsroom publishes"
	case errors.Is(err, conversation.ErrOldKey):
		return "The conversation has the new key. " + then
	case errors.Is(err, lanternpost.ErrConversationBusy):
		return "Let it finish, or stop it. " + then
	case errors.Is(err, steady.ErrChanged):
		return "Wait until nothing is writing to it. " + then
	case isLocal(err):
		return "The trouble is with that file or its disk, and not with the network: put that right. " + then
	case errors.Is(err, lanternpost.ErrProxy):
		return "Check the proxy that --proxy, HTTPS_PROXY, ALL_PROXY or HTTP_PROXY names. " + then
	case errors.Is(err, lanternpost.ErrBridge):
		return "Nothing went around your bridges. Check your connection and their lines, or get others from whoever gave you these. " + then
	case errors.Is(err, lanternpost.ErrCrowdedAddress):
		return "Your connection and your " + g.file + " are fine. Wait a while, or move to another network or one that passes UDP. " + then
	case errors.Is(err, lanternpost.ErrNotAllowed) && !answered:
		return notAllowed + then
	case errors.Is(err, lanternpost.ErrNotAllowed):
		return notAllowed + "If it " + follow + then
	case isWrongAddress(err) && !answered:
		return "Check the inbox's address"
	case isWrongAddress(err), errors.Is(err, lanternpost.ErrExitsCannotConnect) && answered:
		return "The inbox may be down, or have moved. If the newsroom " + follow + "If not, wait a while. " + then
	case errors.Is(err, lanternpost.ErrExitsCannotConnect):
		return "Check the inbox's address, and if it is right, wait until the inbox is back. " + then
	case errors.Is(err, lanternpost.ErrStaleDirectory):
		return "Check your connection, and if it works, get a newer " + g.file + " from the newsroom. " + then
	}
	return again
}
