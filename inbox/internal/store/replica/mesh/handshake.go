package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/transport/tcp"
)

// The caller sends a hello and its introduction. The other end answers with its own and a verdict, and the caller with a verdict.

const (
	protocol = "lanternpost-replicas/2"
	// formerProtocol is offered only so that a refusal can say why.
	formerProtocol = "lanternpost-replicas/1"

	openTimeout     = 2 * time.Second
	maxIntroduction = 1 << 20
	// anyone is the recipient of a call to a contact, and unintroduced that of a call which only listens.
	anyone, unintroduced = 0xffff, 0xfffe
)

var errHello = errors.New("it sent a malformed hello")

// verdicts are sent as their indexes.
var verdicts = []error{nil, ErrDiffers, ErrRefused, ErrMisplaced, ErrUnlisted}

type hello struct {
	From, To uint16
	Terms    [32]byte
	Settings Settings
	Size     uint32 // of the introduction
}

func (m *Mesh) helloTo(machine int) hello {
	return hello{From: uint16(m.Self), To: uint16(machine), Terms: m.Terms, Settings: m.Settings}
}

func (m *Mesh) introduce(mine hello) []byte {
	var introduction []byte
	if mine.To != unintroduced {
		introduction = m.Introduce()
	}
	return greeting(mine, introduction)
}

func greeting(mine hello, introduction []byte) []byte {
	mine.Size = uint32(len(introduction))
	b, _ := binary.Append(nil, binary.BigEndian, mine) // its size is fixed
	return append(b, introduction...)
}

func readHello(from io.Reader) (theirs hello, introduction []byte, err error) {
	if err = binary.Read(from, binary.BigEndian, &theirs); err != nil {
		return theirs, nil, err
	} else if theirs.From >= MaxMachines || theirs.Size > maxIntroduction {
		return theirs, nil, errHello
	}
	introduction = make([]byte, theirs.Size)
	_, err = io.ReadFull(from, introduction)
	return theirs, introduction, err
}

func appendVerdict(b []byte, verdict error) []byte {
	for i, known := range verdicts {
		if errors.Is(verdict, known) {
			b = append(b, byte(i))
		}
	}
	return b
}

func readVerdict(from io.Reader) error {
	var index [1]byte
	if _, err := io.ReadFull(from, index[:]); err != nil {
		return err
	}
	return verdicts[min(int(index[0]), len(verdicts)-1)]
}

// judge hears a machine out, and returns what stands against a link to it.
func (m *Mesh) judge(machine int, theirs hello, introduction []byte) error {
	switch {
	case theirs.Terms != m.Terms:
		return ErrDiffers
	case !m.Meet(introduction):
		return ErrRefused
	case int(theirs.From) != machine || int(theirs.To) != m.Self:
		return ErrMisplaced
	case !m.lists(machine):
		return ErrUnlisted
	}
	return nil
}

// dial returns the other end's hello, on a connection that lasts until ctx ends.
func (m *Mesh) dial(ctx context.Context, address string, mine hello) (raw *socket, secured net.Conn, theirs hello, introduction []byte, err error) {
	return m.greet(ctx, address, func() []byte { return m.introduce(mine) })
}

// greet is dial with any first words.
func (m *Mesh) greet(ctx context.Context, address string, words func() []byte) (raw *socket, secured net.Conn, theirs hello, introduction []byte, err error) {
	conn, err := tcp.Race(ctx, &net.Dialer{Timeout: openTimeout}, "tcp", address)
	if err != nil {
		return nil, nil, theirs, nil, err
	}
	raw = newSocket(conn)
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	_ = raw.SetDeadline(time.Now().Add(openTimeout))
	secured = tls.Client(raw, m.credentials.Load().tls)
	if _, err = secured.Write(words()); err == nil {
		theirs, introduction, err = readHello(secured)
	}
	return raw, secured, theirs, introduction, err
}

// call returns why it made no link, or else nil once that link has ended.
func (m *Mesh) call(ctx context.Context, address string, mine hello) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	raw, secured, theirs, introduction, err := m.dial(ctx, address, mine)
	if err != nil {
		return err
	}
	to := int(mine.To)
	own := m.judge(to, theirs, introduction)
	_, unsent := secured.Write(appendVerdict(nil, own))
	if err := cmp.Or(own, readVerdict(secured), unsent); err != nil {
		return err
	} else if to < m.Self {
		return ErrOneWay
	}
	m.carry(to, raw, secured, theirs.Settings)
	return nil
}

func (m *Mesh) answer(conn net.Conn) {
	raw := newSocket(conn)
	_ = raw.SetDeadline(time.Now().Add(openTimeout))
	secured := accept.TLS(raw, m.credentials.Load().tls)
	theirs, introduction, err := readHello(secured)
	if errors.Is(err, ErrEarlier) {
		m.stranger.Store(&refusal{time.Now(), ErrEarlier})
	} else if errors.Is(err, ErrWrongKey) || refusesOurKey(err) {
		m.stranger.Store(&refusal{time.Now(), ErrStranger})
		m.OnWrongKey()
	}
	if err != nil || theirs.Terms == m.ownCall {
		return
	} else if theirs.Terms == guestTerms {
		m.guests.host(conn, secured)
		return
	}
	from := int(theirs.From)
	own := m.judge(from, theirs, introduction)
	if own == nil {
		m.noteCall()
	}
	// A second process must not take a link from the first. One that is dead ends within maxQuiet.
	if own == nil && from < m.Self && m.linkTo(from) != nil {
		return
	} else if _, err := secured.Write(appendVerdict(m.introduce(m.helloTo(from)), own)); err != nil {
		return
	}
	if err := cmp.Or(own, readVerdict(secured)); err == nil && from < m.Self {
		m.carry(from, raw, secured, theirs.Settings)
	}
}

// refusesOurKey compares texts, since crypto/tls does not export the type of an alert that it has received.
func refusesOurKey(err error) bool {
	const badCertificate = tls.AlertError(42)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == badCertificate.Error()
}
