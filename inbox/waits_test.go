package inbox

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

func TestTheStatusNamesAShardWhoseCallsWait(t *testing.T) {
	t.Parallel()
	r, db := oneOfSeveral(t)
	remote, conn := r.remote(), r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	named := func(seconds int64) func() bool {
		return func() bool {
			waits := must(remote.Replicas(r.ctx)).Waits
			return waits != nil && slices.Equal(waits.Shards, []int{1}) && waits.Seconds >= seconds
		}
	}
	db.Lock()
	check(message.WriteFrames(conn, messageFrame([]byte("text"))))
	r.eventually("the shard is named", named(1))
	db.Unlock()
	r.eventually("it no longer is", func() bool { return must(remote.Replicas(r.ctx)).Waits == nil })

	r.onAnnounce(0, "earlier 1 1 @earlier.test:1 0 @ @")
	r.onAnnounce(0, presence{name: "other", place: "other.test:1", room: 1, lateShards: lateShards{1, 7}}.String())
	if !named(7)() || r.peers.count() != 3 {
		t.Errorf("with %d processes, another's waits show as %+v", r.peers.count(), r.waits())
	}
}

func TestAProcessTellsOfAShardThatHasJustKeptASourceWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines := newLines(2, 1<<20)
		for shard, wait := range []time.Duration{harmfulWait / 2, harmfulWait} {
			(&modelShard{rate: 1e9, delay: wait}).turn(t.Context(), &lines.shards[shard], 1, false)
		}
		told, _ := parsePresence(presence{name: "name", heldUp: lines.heldUp()}.String())
		if time.Sleep(round); told.heldUp != 0b10 || lines.heldUp() != 0 {
			t.Errorf("it tells of %b, and a round later of %b", told.heldUp, lines.heldUp())
		}
	})
}
