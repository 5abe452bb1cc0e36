package actor

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"lanternpost/lab/journal"
)

// Audit lists one stream's messages after another at one process, until ctx ends. It goes on
// asking while a call hangs, so that a process which has been deposed is asked at once.
func (s *Service) Audit(ctx context.Context, address string) {
	get := func(path string, into any) bool {
		status, body, err := call(ctx, http.MethodGet, "http://"+address+"/v1/"+path, s.caller(), nil)
		return err == nil && answer{status: status, body: body}.decode(into) == nil
	}
	list := func(stream string) {
		listed := journal.Event{Kind: journal.Listed, Peer: address, Stream: stream, Began: time.Now()}
		for after := ""; ; {
			var page []message
			if !get("streams/"+stream+"/messages"+after, &page) {
				return
			} else if len(page) == 0 {
				break
			}
			for _, m := range page {
				if after = "?after=" + m.Ref; m.Attachment == nil {
					listed.Numbers = append(listed.Numbers, m.Number)
				}
			}
		}
		s.Log.Add(listed)
	}
	var streams []struct{ ID string }
	for turn := 0; pause(ctx, 100*time.Millisecond); turn++ {
		if len(streams) == 0 || turn%100 == 0 {
			get("streams", &streams)
		} else {
			go list(streams[rand.IntN(len(streams))].ID)
		}
	}
}
