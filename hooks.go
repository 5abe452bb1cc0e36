package lanternpost

import (
	"context"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

func init() {
	rig.Of = func(cfg any) *rig.Hooks { return &cfg.(*Config).hooks }
	rig.Inner = func(stream any) *message.Stream { return stream.(*Stream).inner }
	rig.Connect = func(ctx context.Context, of any) (any, func() error, error) {
		c := of.(*Conversation)
		l, _, err := source{c.client, &c.cfg, &c.idle, c.hold(), &conversation.Patience{Timeout: time.Minute}, nil}.connect(ctx)
		if err != nil {
			return nil, nil, err
		}
		return &Stream{run: l.run}, l.advance, nil
	}
}
