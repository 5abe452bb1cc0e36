package circuittest

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

// discarded is an empty destination.
type discarded struct{ io.Writer }

func (discarded) Seek(int64, int) (int64, error) { return 0, nil }
func (discarded) Sync() error                    { return nil }

// timeFiles returns how long files take, each time on a new circuit: up as a list, up in calls side by side, and down.
// The calls begin evenly over a time.
func (s *source) timeFiles(t *testing.T, in *inbox.Inbox, count, size int, over time.Duration) (took []time.Duration) {
	ctx, content := t.Context(), randomBytes(size)
	file := message.Attachment{Content: bytes.NewReader(content), Size: int64(size)}
	var offered []message.File
	for range count {
		testkit.Must(in.ReplyFile(ctx, s.stream.State().ID(), inbox.Attachment{Size: file.Size}, bytes.NewReader(content), ""))
	}
	for range count {
		offered = append(offered, *testkit.Must(s.stream.Receive(ctx)).File)
	}
	for _, way := range []struct {
		calls int
		move  func(int) error
	}{
		{1, func(int) error {
			_, err := s.stream.AttachAll(ctx, slices.Repeat([]message.Attachment{file}, count), nil)
			return err
		}},
		{count, func(int) error { return s.stream.Attach(ctx, file) }},
		{count, func(i int) error { return s.stream.Download(ctx, offered[i], discarded{io.Discard}, nil) }},
	} {
		time.Sleep(5 * time.Second)
		began := time.Now()
		var moving sync.WaitGroup
		for i := range way.calls {
			moving.Go(func() { testkit.Must(0, way.move(i)) })
			time.Sleep(over / time.Duration(count))
		}
		moving.Wait()
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	return took
}

func withDistantInbox(t *testing.T, test func(*testing.T, *source, *inbox.Inbox)) {
	t.Parallel()
	specs := Standard(50, 1)
	for i := range specs {
		specs[i].Delay = 30 * time.Millisecond
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		in, address := n.openInboxBehind(func(conn net.Conn) net.Conn { return conn })
		s := n.newSource(t, address)
		s.useEarlyData(t)
		s.send(t, time.Minute)
		began := time.Now()
		s.send(t, time.Minute)
		t.Log("a round trip takes", time.Since(began))
		test(t, s, in)
	})
}

func TestManySmallFilesTakeAtMostTwiceAsLongAsOne(t *testing.T) {
	withDistantInbox(t, func(t *testing.T, s *source, in *inbox.Inbox) {
		for _, files := range [][2]int{{100, 1000}, {100, 20_000}, {100, 200_000}, {1000, 1000}, {1000, 20_000}} {
			s.compareWithOneFile(t, in, files[0], files[1], 0)
		}
	})
}

func TestSmallFilesThatComeOneByOneTakeAtMostTwiceAsLongAsOne(t *testing.T) {
	withDistantInbox(t, func(t *testing.T, s *source, in *inbox.Inbox) {
		s.compareWithOneFile(t, in, 100, 20_000, 300*time.Millisecond)
		s.compareWithOneFile(t, in, 1000, 1000, 300*time.Millisecond)
		s.line.Set(netem.Settings{Mbit: 0.064})
		s.compareWithOneFile(t, in, 30, 20_000, 10*time.Second)
		s.compareWithOneFile(t, in, 100, 1000, time.Second)
	})
}

func (s *source) compareWithOneFile(t *testing.T, in *inbox.Inbox, count, size int, over time.Duration) {
	one, many := s.timeFiles(t, in, 1, count*size, 0), s.timeFiles(t, in, count, size, over)
	if t.Logf("%d files of %d bytes took %v, and one of their size %v", count, size, many, one); many[0] > 2*one[0] || many[1] > 2*one[1] || many[2] > 2*one[2] {
		t.Fail()
	}
}
