package inbox

import (
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

func testAClockFarAheadDeletesNothing(t *testing.T, r *rig) {
	start, source := r.newState(), r.source()
	first := r.resume(start)
	check(r.send(first, "deleted"))
	first.Close() // or it may reconnect under the wrong clock, which renews it by that
	check(r.DeleteStream(r.ctx, start.ID()))
	check(r.send(source, "unread"))
	must(r.Reply(r.ctx, source.State().ID(), []byte("waiting"), ""))

	r.wrongBy.Store(int64(4000 * day))
	r.pass(time.Minute)
	r.restart()
	r.pass(time.Hour)
	check(r.send(r.source(), "meanwhile"))
	r.wrongBy.Store(0)

	check(r.send(r.resume(start), "deleted"))
	r.wantTexts("unread", "meanwhile")
	if reply := must(r.resume(source.State()).Receive(r.ctx)); string(reply.Body) != "waiting" {
		t.Errorf("got %+v", reply)
	}

	// A clock that stays wrong is believed in the end, but ends a stream only once its time has passed. Nothing is saved twice.
	retryAfter := func(wait time.Duration) error {
		r.wrongBy.Store(int64(1000 * day))
		r.pass(8 * day)
		r.pass(wait)
		r.wrongBy.Store(0)
		r.prekey.Store(nil) // it expired days ago
		retry := r.resume(start)
		defer retry.Close()
		return r.send(retry, "deleted")
	}
	check(retryAfter(0))
	if held := must(r.ReadStream(r.ctx, start.ID(), Ref{}, 0)); len(held) > 0 {
		t.Error("a retry was saved again")
	}
	r.wantError(retryAfter(message.Lifetime+100*day), sourceside.ErrRefused, message.ErrExpired)
}

func testRetentionOutlastsAWrongClock(_ *testing.T, r *rig) {
	source := r.source()
	for _, wrongBy := range []time.Duration{400 * day, -400 * day} {
		r.wrongBy.Store(int64(wrongBy))
		check(r.send(source, "misdated"))
		must(r.Reply(r.ctx, source.State().ID(), []byte("misdated"), ""))
		r.interrupt(source, file("half.pdf", noise(6<<20), ""))
		r.wrongBy.Store(0)
		check(r.send(source, "after"))
		r.pass(time.Minute)
		r.pass(29 * day)
		r.wantTexts("misdated", "after")
		r.pass(2 * day)
		r.wantEmpty()
	}

	// Time spent stopped counts, since the machine ran on.
	check(r.send(source, "old"))
	check(r.Close())
	r.passed.Add(int64(31 * day))
	r.start()
	check(r.send(source, "new"))
	r.pass(33 * time.Hour)
	r.wantTexts("new")
}

func testADevicesClockDoesNotMatter(t *testing.T, r *rig) {
	for _, wrongBy := range []time.Duration{-50 * 365 * day, -300 * day, 0, 400 * day} {
		source := r.resume(sourceside.NewState(r.newState().Inbox, time.Now().Add(wrongBy)))
		check(r.send(source, "hello"))
		expires := stored(source).Expires.Start()
		if left := time.Until(expires); left < 365*day || left > 460*day || expires != r.summary(source.State().ID()).Expires {
			t.Errorf("with a clock wrong by %v, the stream lasts %v", wrongBy, left)
		}
	}
}
