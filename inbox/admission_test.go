package inbox

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func testBan(t *testing.T, r *rig) {
	source, unseen, remote := r.source(), r.newState(), r.remote()
	check(r.send(source, "abuse"))
	id := source.State().ID()
	check(errors.Join(remote.Ban(r.ctx, id, true), remote.Ban(r.ctx, unseen.ID(), true)))
	_, err := source.Receive(r.ctx)
	r.wantError(err, ErrBanned)
	r.wantError(r.send(r.resume(unseen), "x"), ErrBanned)
	if !r.summary(id).Banned {
		t.Error("the stream is not shown as banned")
	}
	check(remote.Ban(r.ctx, id, false))
	check(r.send(r.resume(source.State()), "sorry"))
	r.wantTexts("abuse", "sorry")
}

// One client fills all that it can: with large messages, and then ever smaller ones.
func testAFloodStopsNobody(t *testing.T, r *rig) {
	answered, unanswered := r.source(), r.source()
	check(errors.Join(r.send(answered, string(noise(300_000))), r.send(unanswered, string(noise(300_000)))))
	must(r.Reply(r.ctx, answered.State().ID(), []byte("go on"), ""))
	for _, size := range []int{1 << 20, 60_000, 4000, 1000} {
		for range 12 {
			for flood := r.source(); r.send(flood, string(noise(size))) == nil; {
			}
		}
	}
	r.wantError(r.send(r.source(), string(noise(60_000))), ErrFull)

	check(answered.Attach(r.ctx, file("a.pdf", noise(400_000), "")))
	for _, source := range []*message.Stream{answered, unanswered, r.source()} {
		check(r.send(source, string(noise(1000)), string(noise(1000))))
		number := must(r.Reply(r.ctx, source.State().ID(), []byte("still here"), ""))
		for must(source.Receive(r.ctx)).Number < number {
		}
	}
}

func TestNewStreamsPayInAFloodAndOthersDoNot(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{Capacity: 50 << 20})
	established := r.source()
	check(errors.Join(r.send(established, "before"), established.Close()))

	// A flood that does no work gets no further than the free burst.
	var refusal error
	for refusal == nil {
		conn := r.rawHello(r.newState())
		if kind, body, _ := message.ReadFrame(conn, func(int) error { return nil }); kind == message.KindRefusal {
			refusal = message.Code(body[0])
		}
		conn.Close()
	}
	r.wantError(refusal, message.ErrWork)

	// One that does the work drives the price up. A newcomer pays it too.
	for must(r.Status(r.ctx)).WorkBits < 18 {
		flood, cancel := context.WithCancel(r.ctx)
		var streams []*message.Stream
		for range 4 {
			dial := func(ctx context.Context, _ string) (net.Conn, error) { return r.dial(ctx) }
			streams = append(streams, message.OpenAt(flood, r.newState(), message.Route{Dial: dial}))
		}
		for _, stream := range streams {
			must(stream.Welcome(r.ctx))
		}
		cancel()
	}
	again := r.rawHello(established.State())
	defer again.Close()
	r.expect(again, message.KindTally, message.KindMark, message.KindWelcome)
	check(r.send(r.source(), "newcomer"))
	if r.pass(time.Minute); must(r.Status(r.ctx)).WorkBits != 0 {
		t.Error("the price outlasts the flood")
	}
}

func TestNewSourcesBeyondTheHoursNumberPay(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{NewSources: 20})
	admitFree := func() (count int) {
		for ; count < 100; count++ {
			conn := r.rawHello(r.newState())
			kind, _, _ := message.ReadFrame(conn, func(int) error { return nil })
			if conn.Close(); kind == message.KindRefusal {
				break
			}
		}
		return count
	}
	if free := admitFree(); free < 20 || free > 21 || must(r.Status(r.ctx)).WorkBits == 0 {
		t.Errorf("%d came free", free)
	}
	r.pass(30 * time.Minute)
	if free := admitFree(); free < 9 || free > 11 {
		t.Errorf("half an hour later, %d came free", free)
	}
	check(r.send(r.source(), "one who does the work gets in"))
}

func TestOnlyATipLineLimitsItsNewSourcesAtFirst(t *testing.T) {
	for reporters, want := range map[string]int64{"": 0, "127.0.0.1:7403": tipLineSources} {
		dir := t.TempDir()
		must(Init(dir, InitOptions{Address: "127.0.0.1:7400", Reporters: reporters}))
		if got := must(LoadConfig(filepath.Join(dir, ConfigFile))).NewSources; got != want {
			t.Errorf("with reporters = %q it has %d", reporters, got)
		}
	}
}

// guest records what seats does to a connection.
type guest struct {
	seat
	dismissed, hungUp bool
}

func (g *guest) dismiss() { g.dismissed = true }
func (g *guest) hangUp()  { g.hungUp = true }

func TestStrangersGiveUpTheirSeatsFirstAndThenTheIdle(t *testing.T) {
	t.Parallel()
	s, now := newSeats(4), time.Unix(0, 0)
	arrive := func() *guest {
		g := new(guest)
		g.occupant = g
		s.take(&g.seat, now)
		return g
	}
	busy, idle, stranger := arrive(), arrive(), arrive()
	s.active(&busy.seat, now)
	s.active(&idle.seat, now)
	early := arrive()
	if !early.dismissed || early.hungUp || stranger.dismissed {
		t.Fatal("one who came too early was not told so")
	}

	now = now.Add(time.Hour)
	s.active(&busy.seat, now)
	first := arrive()
	if !stranger.dismissed || idle.dismissed || !early.hungUp {
		t.Fatal("the stranger did not give way")
	}
	second, third := arrive(), arrive()
	if got := []bool{idle.dismissed, busy.dismissed, first.dismissed, second.dismissed, third.dismissed}; !slices.Equal(got, []bool{true, false, false, false, true}) || s.taken() != 4 {
		t.Errorf("dismissed %v, with %d open", got, s.taken())
	}
}

func TestAnInboxFullOfSilentConnectionsLetsANewcomerIn(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Connections: 32})
	known := r.source()
	check(r.send(known, "before"))
	first := r.session(known)
	for range 29 {
		conn := r.rawHello(r.newState())
		defer conn.Close()
	}
	r.eventually("the seats are taken", func() bool { return r.seats.taken() == 30 })
	r.wantError(refusalOn(r.rawHello(r.newState())), message.ErrCrowded)

	r.seats.mu.Lock()
	for e := r.seats.strangers.Front(); e != nil; e = e.Next() {
		e.Value.(*seat).since = time.Now().Add(-strangerTenure)
	}
	r.seats.mu.Unlock()
	check(errors.Join(r.send(r.source(), "newcomer"), r.send(known, "after")))
	if r.session(known) != first {
		t.Error("the known stream lost its connection")
	}
}
