// Package socks lets unmodified programs use the network through SOCKS5.
package socks

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternpost"
	"lanternpost/internal/base/accept"
	"lanternpost/internal/transport/tcp"
)

const (
	handshakeTimeout = 10 * time.Second
	connectTimeout   = time.Minute
	// refusalLinger lets a refused program read the reply before a reset could destroy it.
	refusalLinger = time.Second
	// lastWrite is how long a program that has written to a broken circuit gets for each piece of the answer.
	// It may be blocked in that write, and read nothing until it is reset.
	lastWrite = 3 * time.Second
	// resetWait is how long a program's host gets to reset a reply that came too late.
	resetWait = 100 * time.Millisecond
	// backedUp is how long a write must wait behind another to show that the program is there, and not reading.
	backedUp = time.Second
	// copyBytes is large because a circuit tells bulk from chat by the size of writes.
	copyBytes = 32 << 10
	// warnEvery spaces out warnings.
	warnEvery = 10 * time.Second
	// spareDescriptors let the client save its choice of entry, and reach the network.
	spareDescriptors = 64
)

var errTooMany = errors.New("too many open connections")

// Server is a SOCKS5 proxy. Each pair of username and password gets a path of its own.
type Server struct {
	Client *lanternpost.Client
	// Gateway gives each username its own entry and link too.
	Gateway bool
	// MaxConnections bounds the open connections. Any more are refused.
	MaxConnections int
	Logger         *slog.Logger

	identities identities
}

// Serve runs the proxy until ctx ends, and then resets what is still open.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	defer s.identities.closeAll()
	warnings := rate.Sometimes{Interval: warnEvery}
	warn := func(err error) { warnings.Do(func() { s.Logger.Warn("a connection failed", "reason", err) }) }
	seats := accept.Seats{Max: min(s.MaxConnections, accept.Descriptors()-spareDescriptors), OnFull: func() { warn(errTooMany) }}
	return seats.Serve(ctx, listener, func(conn net.Conn) {
		if err := s.serve(ctx, conn.(*net.TCPConn)); err != nil && ctx.Err() == nil {
			warn(err)
		}
	})
}

// serve returns an error that is fit to log, so never one that names local.
func (s *Server) serve(ctx context.Context, local *net.TCPConn) error {
	_ = local.SetDeadline(time.Now().Add(handshakeTimeout))
	req, err := handshake(local)
	if err != nil {
		linger(local)
		return errHandshake
	}
	_ = local.SetDeadline(time.Time{})
	_ = local.SetLinger(0) // until a refusal or a clean end, even this process's death is a reset

	client, release, err := s.identify(req, time.Now())
	if err != nil {
		return refuse(local, err)
	}
	defer func() { release(time.Now()) }()
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	circuit, err := client.DialEarly(connecting, req.address)
	if err != nil {
		return refuse(local, err)
	}
	defer context.AfterFunc(ctx, func() { circuit.Abort() })()
	return splice(connecting, &programConn{Conn: tcp.Wrap(local)}, circuit)
}

// identify returns the Client whose path a request shares.
func (s *Server) identify(req request, now time.Time) (_ *lanternpost.Client, release func(now time.Time), err error) {
	person, releasePerson := s.Client, func(time.Time) {}
	if s.Gateway {
		person, releasePerson, err = s.identities.acquire(identityName{username: req.username, isPerson: true}, now,
			func() (*lanternpost.Client, error) { return s.Client.NewUser(req.username) })
		if err != nil {
			return nil, nil, err
		}
	}
	login, releaseLogin, _ := s.identities.acquire(identityName{username: req.username, password: req.password}, now,
		func() (*lanternpost.Client, error) { return person.Isolate(), nil })
	return login, func(now time.Time) {
		releaseLogin(now) // first, so that a person is never forgotten before its logins
		releasePerson(now)
	}, nil
}

// programConn is the connection of a program whose request has been read.
type programConn struct {
	*tcp.Conn
	hurried, ended atomic.Bool
}

// CloseWrite first waits for a program that has paused, since the socket may be closed next.
func (p *programConn) CloseWrite() error {
	_ = p.Flush() // the end meets the same error
	p.ended.Store(true)
	return p.Conn.CloseWrite()
}

// gone reports whether the program's host has answered what was written so far with a reset.
func (p *programConn) gone() bool {
	time.Sleep(resetWait)
	failed := make(chan bool, 1)
	go func() {
		_, err := p.TCPConn.Write(nil)
		failed <- err != nil && !p.ended.Load()
	}()
	select {
	case gone := <-failed:
		return gone
	case <-time.After(backedUp):
		return false
	}
}

// uploadConn is a circuit that takes what a program sends.
type uploadConn struct {
	*lanternpost.Conn
	program *programConn
	replied <-chan struct{}
	sent    bool
}

func (u *uploadConn) Write(b []byte) (int, error) {
	u.sent = true
	return u.Conn.Write(b)
}

// CloseWrite tells a half-close from a dial that the program gave up. Both begin as an end with no data, but only the first takes the reply.
func (u *uploadConn) CloseWrite() error {
	if !u.sent {
		if <-u.replied; u.program.gone() {
			u.Abort()
		}
	}
	return u.Conn.CloseWrite()
}

// hurry limits the write that is under way, and each later one.
func (p *programConn) hurry() {
	p.hurried.Store(true)
	_ = p.SetWriteDeadline(time.Now().Add(lastWrite))
}

func (p *programConn) Write(b []byte) (int, error) {
	if p.hurried.Load() {
		p.hurry()
	}
	return p.Conn.Write(b)
}

// splice copies both ways. Only a stream that ended cleanly both ways is closed
// in order: either end sees anything else as a reset.
func splice(connecting context.Context, local *programConn, circuit *lanternpost.Conn) error {
	// Uploading starts before the reply, so that early data rides with the build.
	var upload sync.WaitGroup
	var uploadErr error
	replied := make(chan struct{})
	upload.Go(func() {
		readErr, writeErr := pump(&uploadConn{Conn: circuit, program: local, replied: replied}, local)
		if readErr != nil {
			circuit.Abort()
		} else if writeErr != nil {
			local.hurry()
		}
		uploadErr = errors.Join(readErr, writeErr)
	})
	stopUpload := func() {
		circuit.Abort()
		_ = local.SetReadDeadline(time.Now())
		upload.Wait()
	}

	if err := circuit.Established(connecting); err != nil {
		circuit.Abort()
		close(replied)
		stopUpload()
		// A refusal would say that nothing has arrived. This is asked anew, since the upload may have written, or the exit answered, meanwhile.
		switch again := circuit.Established(connecting); {
		case again == nil: // the connection was made, and has broken
			_ = reply(local, succeeded)
		case !errors.Is(again, lanternpost.ErrMayHaveArrived):
			return refuse(local.TCPConn, err)
		}
		return err
	}
	_ = reply(local, succeeded) // a failure shows again in the copy
	close(replied)
	if readErr, writeErr := pump(local, circuit); readErr != nil || writeErr != nil {
		stopUpload()
		if errors.Is(readErr, lanternpost.ErrClosed) || errors.Is(readErr, lanternpost.ErrReset) {
			return nil // one of the two programs hung up
		}
		return readErr
	}
	upload.Wait()
	if uploadErr != nil {
		circuit.Abort()
		return nil
	}
	_ = local.SetLinger(-1)
	return circuit.Close()
}

type halfCloser interface {
	io.Writer
	CloseWrite() error
}

// pump copies until from ends, and passes the end on.
func pump(to halfCloser, from io.Reader) (readErr, writeErr error) {
	buffer := make([]byte, copyBytes)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				return nil, err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil, to.CloseWrite()
		}
		if err != nil {
			return err, nil
		}
	}
}

func refuse(local *net.TCPConn, err error) error {
	_ = reply(local, replyFor(err))
	_ = local.SetLinger(-1)
	linger(local)
	return err
}

func linger(local *net.TCPConn) {
	_ = local.CloseWrite()
	_ = local.SetReadDeadline(time.Now().Add(refusalLinger))
	_, _ = io.Copy(io.Discard, local)
}

func replyFor(err error) replyCode {
	switch {
	case errors.Is(err, lanternpost.ErrNotAllowed):
		return notAllowed
	case errors.Is(err, lanternpost.ErrExitsCannotConnect):
		return hostUnreachable
	case errors.Is(err, lanternpost.ErrPathLost), errors.Is(err, lanternpost.ErrNoPath), errors.Is(err, lanternpost.ErrStaleDirectory):
		return networkUnreachable
	case errors.Is(err, context.DeadlineExceeded):
		return timedOut
	}
	return generalFailure
}
