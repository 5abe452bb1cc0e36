package lanternpost

import (
	"context"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

func init() {
	rig.OpenCodename = func(client, cfg any, secret crypt.Secret) (any, *conversation.File, error) {
		c, given := client.(*Client), cfg.(ConversationConfig)
		address, err := message.ParseAddress(given.Invitation.Inbox())
		if err != nil {
			return nil, nil, err
		}
		file, err := conversation.ForCodename(secret, address, given.masthead(), c.now())
		if err != nil {
			return nil, nil, err
		}
		return c.newConversation(given, file), file.Another(), nil
	}
	rig.Rejoin = func(ctx context.Context, of any) error {
		return of.(*Conversation).call(ctx, func(ctx context.Context, s source) error { return s.rejoin(ctx) })
	}
	rig.ReadFile = func(ctx context.Context, of any, id string) (reply conversation.Reply, _ error) {
		err := of.(*Conversation).call(ctx, func(ctx context.Context, s source) (err error) {
			reply, err = conversation.ReadFile(ctx, receivingCall{s}, s.file, id)
			return err
		})
		return reply, err
	}
}

// rejoin learns all that the inbox has had of the conversation, and begins no stream there.
func (s source) rejoin(ctx context.Context) error {
	s.knownOnly = true
	l, waiting, err := s.connect(ctx)
	if err != nil {
		return err
	}
	if l.close(); waiting == 0 && !s.file.Answered() { // its first letter was cut short
		return conversation.Stranger{Setbacks: l.inner.Setbacks()}
	}
	return s.file.Try((*conversation.Conversation).NoteReturn)
}
