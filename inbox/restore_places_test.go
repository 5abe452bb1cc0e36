package inbox

import "testing"

func TestASkipToAPlaceFromBeforeARestorePassesNoLaterMessage(t *testing.T) {
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			backup, noted := m.backUpAndStop(), Place(0)
			for round := range 3 { // the second restore follows places that have leapt
				m.runAll()
				check(m.send(m.source(), "new"))
				check(m.Skip(m.ctx, "desk", noted))
				unread := must(m.Next(m.ctx, "desk", Step{}))
				if len(unread) != 1 {
					t.Fatalf("after %d restores, a skip to the place %d leaves %d messages", round, noted, len(unread))
				}
				noted = must(ParseRef(unread[0].Ref.String())).Place()
				m.stopAll()
				for _, p := range m.machines {
					check(restoreIn(t, p.config.Dir, "", backup))
				}
			}
		})
	}
}
