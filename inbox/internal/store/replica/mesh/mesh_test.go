package mesh

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// pair returns the configurations of two machines, and what the second receives.
func pair() (a, b Config, received chan []byte) {
	received = make(chan []byte, 100)
	a.Identity, b.Identity, b.Self = keys.Generate(), keys.Generate(), 1
	for _, c := range []*Config{&a, &b} {
		a.Machines = append(a.Machines, Machine{testkit.ServerAddress(), c.Identity.ID()})
		c.Needs, c.OnWrongKey = func(int) bool { return true }, func() {}
	}
	b.Machines = append(b.Machines, a.Machines...)
	b.Receive = func(_ int, _ Channel, message []byte) { received <- message }
	return a, b, received
}

func run(t *testing.T, c Config) (m *Mesh, stop func()) {
	c.Listener = testkit.Must(net.Listen("tcp", c.Machines[c.Self].Address))
	m = testkit.Must(New(c))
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
			sender.Send(1, Channel{Number: 7}, sent[len(sent)-1])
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

func TestOnlyListedMachinesOnTheSameTermsAreLinked(t *testing.T) {
	t.Parallel()
	stranger := keys.Generate()
	for name, test := range map[string]struct {
		change func(a, b *Config)
		want   error // what the dialer learns; a stranger is told nothing
	}{
		"a stranger dials":   {func(a, _ *Config) { a.Identity, a.Machines[0].Key = stranger, stranger.ID() }, nil},
		"a stranger answers": {func(_, b *Config) { b.Identity, b.Machines[1].Key = stranger, stranger.ID() }, ErrWrongKey},
		"another's key":      {func(a, b *Config) { b.Identity, b.Machines[1].Key = a.Identity, a.Identity.ID() }, ErrWrongKey},
		"other terms":        {func(a, _ *Config) { a.Terms[0]++ }, ErrDiffers},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, _ := pair()
			test.change(&a, &b)
			acceptor, _ := run(t, b)
			dialer, _ := run(t, a)
			testkit.Eventually(t, "a refusal", func() bool {
				err := dialer.Trouble(1)
				if err == nil || test.want == nil && acceptor.Trouble(0) == nil {
					t.Fatal("they are linked")
				}
				return errors.Is(err, test.want) || test.want == nil && !errors.Is(err, ErrNoCall)
			})
		})
	}
}

func TestBothEndsLearnThatTheirKeysDiffer(t *testing.T) {
	t.Parallel()
	a, b, _ := pair()
	a.Machines[1].Key, b.Machines[0].Key = a.Identity.ID(), b.Identity.ID()
	var told [2]atomic.Bool
	a.OnWrongKey, b.OnWrongKey = func() { told[0].Store(true) }, func() { told[1].Store(true) }
	acceptor, _ := run(t, b)
	dialer, _ := run(t, a)
	testkit.Eventually(t, "both to know", func() bool {
		return errors.Is(dialer.Trouble(1), ErrWrongKey) && errors.Is(acceptor.Trouble(0), ErrStranger) && told[0].Load() && told[1].Load()
	})
}

func TestALinkEndsWhenTheFarEndFallsSilent(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	defer far.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	var timeout net.Error
	if err := newLink(near, near).run(nil); !errors.As(err, &timeout) || !timeout.Timeout() {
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
		configs := [2]Config{a, b}
		old := configs[earlier]
		old.Listener = testkit.Must(net.Listen("tcp", old.Machines[old.Self].Address))
		former := testkit.Must(New(old))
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
