package actor

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"lanternpost/lab/journal"
)

// opensEarlyData is the first byte of a connection that carries a message before its handshake.
const opensEarlyData = 0x82

// Meddler stands before an inbox, and does to connections with early data what a hostile exit could.
// It replays each first flight within 10 s, and cuts each connection within 20 s.
type Meddler struct {
	Inbox   string
	Until   time.Time
	Log     journal.Log
	HangsUp bool // in the midst of every connection, and does nothing else
}

// Serve returns once the listener is closed.
func (m Meddler) Serve(listener net.Listener) {
	for {
		source, err := listener.Accept()
		if err != nil {
			return
		}
		if m.HangsUp {
			go m.hangUp(source)
		} else {
			go m.carry(source)
		}
	}
}

func (m Meddler) carry(source net.Conn) {
	defer source.Close()
	var first bytes.Buffer
	_, _ = io.CopyN(&first, source, 1)
	up, down := io.MultiReader(&first, source), func(inbox io.Reader) io.Reader { return inbox }
	if bytes.HasPrefix(first.Bytes(), []byte{opensEarlyData}) && time.Now().Before(m.Until) {
		_ = source.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		_, _ = first.ReadFrom(source) // until the deadline
		_ = source.SetReadDeadline(time.Now().Add(rand.N(20 * time.Second)))
		flight := bytes.Clone(first.Bytes())
		time.AfterFunc(rand.N(10*time.Second), func() { m.deliver(flight) })
		switch rand.IntN(8) {
		case 0:
			m.note("early data delivered first on another connection")
			m.deliver(flight)
		case 1:
			m.note("early data held back")
			return
		case 2:
			m.note("early data garbled")
			first.Bytes()[rand.IntN(first.Len())]++
		case 3:
			m.note("an answer cut short")
			down = func(inbox io.Reader) io.Reader { return io.LimitReader(inbox, rand.Int64N(3000)) }
		default:
			m.note("early data replayed")
		}
	}
	inbox, err := net.DialTimeout("tcp", m.Inbox, 5*time.Second)
	if err != nil {
		return
	}
	go func() {
		defer inbox.Close()
		_, _ = io.Copy(inbox, up)
	}()
	_, _ = io.Copy(source, down(inbox))
}

func (m Meddler) note(what string) { m.Log.Add(journal.Event{Kind: journal.Burdened, Text: what}) }

// deliver sends a first flight on a connection of its own, and leaves the inbox time to save it.
func (m Meddler) deliver(flight []byte) {
	inbox, err := net.DialTimeout("tcp", m.Inbox, time.Second)
	if err != nil {
		return
	}
	defer inbox.Close()
	_, _ = inbox.Write(flight)
	time.Sleep(100 * time.Millisecond)
}
