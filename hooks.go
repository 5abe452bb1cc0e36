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
	rig.Inner = func(stream any) *message.Stream { return stream.(*Stream).latest().inner }
	rig.Resume = func(client any, from rig.Resumption) (any, error) {
		s := client.(*Client).newStream()
		if earlier, _ := from.Earlier.(*Stream); earlier != nil {
			s.memory, s.receipts = earlier.memory, earlier.receipts
		} else {
			s.receipts.ledger.CarryOn(from.State, message.EarlierRecords{FileCount: from.State.File.Number})
			if s.receipts.learns = from.OnLoss != nil; s.receipts.needsList(from.State) {
				s.receipts.origin = &from.State
			}
		}
		s.onLoss, s.resumed, s.endsAtRefusal = from.OnLoss, !from.IsNew, from.EndsAtRefusal
		return s.begin(from.State)
	}
	rig.Connect = func(ctx context.Context, of any) (*message.Stream, func() error, error) {
		c := of.(*Conversation)
		l, _, err := source{client: c.client, cfg: &c.cfg, idle: &c.idle, wake: c.client.wake, file: c.hold(), patience: &conversation.Patience{Timeout: time.Minute}}.connect(ctx)
		if err != nil {
			return nil, nil, err
		}
		return l.inner, l.advance, nil
	}
}
