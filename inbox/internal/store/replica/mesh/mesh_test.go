package mesh

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// machine is a Config with its list.
type machine struct {
	Config
	addresses []string
}

// pair returns two machines, and what the second receives.
func pair() (a, b machine, received chan []byte) {
	received = make(chan []byte, 100)
	a.Config = Config{Identity: keys.Generate(), Introduce: func() []byte { return nil }, Meet: func([]byte) bool { return true }, OnLink: func(int) {}, OnWrongKey: func() {}}
	a.addresses = []string{testkit.ServerAddress(), testkit.ServerAddress()}
	b = machine{a.Config, slices.Clone(a.addresses)}
	b.Self, b.Receive = 1, func(_ int, _ Channel, message []byte) { received <- message }
	return a, b, received
}

func (c machine) listenAt(address string) *Mesh {
	c.Listener = testkit.Must(net.Listen("tcp", address))
	m := testkit.Must(New(c.Config))
	m.List(c.addresses)
	return m
}

func run(t *testing.T, c machine) (m *Mesh, stop func()) {
	m = c.listenAt(c.addresses[c.Self])
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := m.Run(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-ended }
	t.Cleanup(stop)
	return m, stop
}

func TestMessagesArriveInOrderAndAgainAfterARestart(t *testing.T) {
	t.Parallel()
	a, b, received := pair()
	sender, _ := run(t, a)
	for range 2 {
		_, stop := run(t, b)
		testkit.Eventually(t, "a link", func() bool { return sender.Trouble(1) == nil })
		var sent [][]byte
		for _, size := range []int{1, chunkBytes, chunkBytes + 1, 2 * chunkBytes, 5, MaxMessage} {
			sent = append(sent, testkit.Random(size))
			sender.Send(1, Channel{Number: 7}, sent[len(sent)-1][:size/3], sent[len(sent)-1][size/3:]...)
		}
		for _, want := range sent {
			select {
			case got := <-received:
				if !bytes.Equal(got, want) {
					t.Fatalf("%d bytes came in the place of %d", len(got), len(want))
				}
			case <-testkit.Context(t).Done():
				t.Fatal("a message is lost")
			}
		}
		stop()
		testkit.Eventually(t, "the link to end", func() bool { return sender.Trouble(1) != nil })
	}
}

func TestBothEndsLearnWhyTheyAreNotLinked(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change           func(a, b *machine)
		dialer, acceptor error
	}{
		"other keys":           {func(a, _ *machine) { a.Identity = keys.Generate() }, ErrWrongKey, ErrStranger},
		"other terms":          {func(a, _ *machine) { a.Terms[0]++ }, ErrDiffers, ErrDiffers},
		"the dialer refuses":   {func(a, _ *machine) { a.Meet = func([]byte) bool { return false } }, ErrRefused, ErrRefused},
		"the acceptor refuses": {func(_, b *machine) { b.Meet = func([]byte) bool { return false } }, ErrRefused, ErrRefused},
		"the dialer is gone":   {func(_, b *machine) { b.addresses[0] = "" }, ErrUnlisted, ErrNoCall},
		"calls go one way":     {func(a, _ *machine) { a.addresses[1] = testkit.ServerAddress() }, syscall.ECONNREFUSED, ErrOneWay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, _ := pair()
			var told [2]atomic.Bool
			a.OnWrongKey, b.OnWrongKey = func() { told[0].Store(true) }, func() { told[1].Store(true) }
			a.OnLink = func(int) { t.Error("they are linked") }
			b.OnLink = a.OnLink
			test.change(&a, &b)
			acceptor, _ := run(t, b)
			dialer, _ := run(t, a)
			testkit.Eventually(t, "both to know", func() bool {
				return errors.Is(dialer.Trouble(1), test.dialer) && errors.Is(acceptor.Trouble(0), test.acceptor) && (name != "other keys" || told[0].Load() && told[1].Load())
			})
		})
	}
}

func TestMachinesComeAndGo(t *testing.T) {
	t.Parallel()
	a, b, _ := pair()
	all := a.addresses
	var first atomic.Pointer[Mesh]
	a.addresses, b.Introduce = all[:1], func() []byte { return []byte("the new list") }
	a.Meet = func(said []byte) bool {
		if m := first.Swap(nil); m != nil && string(said) == "the new list" {
			m.List(all)
		}
		return true
	}
	old, _ := run(t, a)
	first.Store(old)
	b.addresses, b.Contacts = []string{"", all[1]}, all[:1]
	newcomer, _ := run(t, b)
	testkit.Eventually(t, "its contact to hear of it", func() bool { return errors.Is(old.Trouble(1), ErrUnlisted) && old.Silence(1) > 0 })
	newcomer.List(all)
	testkit.Eventually(t, "a link", func() bool { return old.Trouble(1) == nil && old.Silence(1) == 0 })
	old.List([]string{all[0], ""})
	testkit.Eventually(t, "a refusal", func() bool { return errors.Is(newcomer.Trouble(0), ErrUnlisted) })
}

func FuzzHellos(f *testing.F) {
	m := Mesh{Config: Config{Introduce: func() []byte { return []byte("map") }}}
	f.Add(appendVerdict(m.introduce(m.helloTo(1)), ErrRefused))
	f.Fuzz(func(t *testing.T, sent []byte) {
		from := bytes.NewReader(sent)
		if theirs, _, err := readHello(from); err == nil && theirs.From >= MaxMachines {
			t.Error("it names no machine")
		} else if more := from.Len() > 0; readVerdict(from) == nil && !more {
			t.Error("silence is taken for a welcome")
		}
	})
}

func TestALinkEndsWhenTheFarEndFallsSilent(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	defer far.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	var timeout net.Error
	raw := newSocket(near)
	if err := newLink(raw, raw).run(nil); !errors.As(err, &timeout) || !timeout.Timeout() {
		t.Error(err)
	}
}

// drain returns the sizes of an outbox's messages as they arrive, and how many bytes had been sent by then.
func drain(o *outbox) (sizes, after []int) {
	var sent []byte
	for more := true; more; {
		chunks := o.fill(make([]byte, 0, bufferBytes))
		sent, more = append(sent, chunks...), len(chunks) > 0
	}
	from := bytes.NewReader(sent)
	_ = readMessages(from, func(_ Channel, message []byte) {
		sizes, after = append(sizes, len(message)), append(after, len(sent)-from.Len())
	})
	return sizes, after
}

func TestBulkHoldsUpNoChatAndIsNotStarved(t *testing.T) {
	t.Parallel()
	const chat, large, bulk = 100, 4 << 20, 256 << 10
	o := newOutbox()
	for group := range uint16(4) {
		o.add(Channel{group, true}, make([]byte, bulk))
	}
	o.add(Channel{Number: 1}, make([]byte, 3*large))
	o.add(Channel{Number: 2}, make([]byte, chat))
	sizes, after := drain(o)
	if len(sizes) != 6 || sizes[0] != chat || after[0] > 2*chunkBytes || sizes[4] != bulk || after[1] < large {
		t.Errorf("messages of %v came after %v bytes", sizes, after)
	}
}

func TestAnOutboxIsBoundedAndStillTakesSmallMessages(t *testing.T) {
	t.Parallel()
	o, large := newOutbox(), make([]byte, 1<<20)
	for i := range 1000 {
		o.add(Channel{Number: uint16(i / 30)}, large)
	}
	before := o.bytes
	o.add(Channel{Number: 999}, []byte("heartbeat"))
	if before > linkBytes || o.lines[Channel{}].bytes > channelBytes+len(large) || o.bytes == before {
		t.Errorf("it holds %d bytes, and then %d", before, o.bytes)
	}
}

func TestAPeerCannotMakeAReaderHoldTooMuch(t *testing.T) {
	t.Parallel()
	var many []byte
	for number := range uint16(linkBytes/MaxMessage + 1) {
		many = append(appendHeader(many, Channel{Number: number}, MaxMessage), make([]byte, chunkBytes)...)
	}
	changed := appendHeader(bytes.Clone(many[:headerBytes+chunkBytes]), Channel{}, MaxMessage)
	for _, sent := range [][]byte{many, changed, appendHeader(nil, Channel{}, MaxMessage+1)} {
		if err := readMessages(bytes.NewReader(sent), nil); !errors.Is(err, errChunk) {
			t.Error(err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	o := newOutbox()
	o.add(Channel{Number: 1}, []byte("chat"))
	o.add(Channel{1, true}, make([]byte, chunkBytes+1))
	f.Add(o.fill(appendHeader(make([]byte, 0, bufferBytes), Channel{}, 0)))
	f.Fuzz(func(t *testing.T, sent []byte) {
		left := len(sent)
		_ = readMessages(bytes.NewReader(sent), func(_ Channel, message []byte) {
			if left -= headerBytes + len(message); left < 0 || len(message) == 0 {
				t.Error("it delivers what was not sent")
			}
		})
	})
}

func TestAMachineOfAnEarlierReleaseCannotConnect(t *testing.T) {
	t.Parallel()
	for earlier := range 2 {
		a, b, _ := pair()
		configs := [2]machine{a, b}
		former := configs[earlier].listenAt(a.addresses[earlier])
		secured := former.credentials.Load().tls
		secured.NextProtos, secured.VerifyConnection = []string{formerProtocol}, nil
		go func() { _ = former.Run(t.Context()) }()
		upgraded, _ := run(t, configs[1-earlier])
		testkit.Eventually(t, "a refusal that says why", func() bool {
			if upgraded.Trouble(earlier) == nil {
				t.Fatal("they are linked")
			}
			return errors.Is(upgraded.Trouble(earlier), ErrEarlier)
		})
	}
}

// On a slow line, heartbeats would otherwise fall ever further behind.
func TestSmallMessagesGetAChunksWorthOfEachTurn(t *testing.T) {
	t.Parallel()
	const heartbeats, small = 100, 250
	o := newOutbox()
	o.add(Channel{Number: 1}, make([]byte, 4<<20))
	for range heartbeats {
		o.add(Channel{Number: 2}, make([]byte, small))
	}
	if sizes, after := drain(o); sizes[heartbeats-1] != small || after[heartbeats-1] > 5*chunkBytes {
		t.Errorf("the last came after %d bytes", after[heartbeats-1])
	}
}
