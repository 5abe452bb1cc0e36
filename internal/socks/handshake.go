package socks

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// Values from RFC 1928, and RFC 1929 for usernames.
const (
	version     = 5
	authVersion = 1
	authFailed  = 1

	methodNone     = 0
	methodUsername = 2
	methodRefused  = 0xff

	commandConnect = 1

	addressIPv4 = 1
	addressName = 3
	addressIPv6 = 4
)

// replyCode answers a request.
type replyCode byte

const (
	succeeded           replyCode = 0
	generalFailure      replyCode = 1
	notAllowed          replyCode = 2
	networkUnreachable  replyCode = 3
	hostUnreachable     replyCode = 4
	timedOut            replyCode = 6
	commandNotSupported replyCode = 7
	addressNotSupported replyCode = 8
)

var errHandshake = errors.New("not a SOCKS5 CONNECT")

// request is what a program asks for. The username and password prove nothing:
// they only say which connections may share a path.
type request struct{ username, password, address string }

// handshake reads up to the end of the request, and no further. It answers all
// but a valid request.
func handshake(conn io.ReadWriter) (request, error) {
	in := &fields{r: conn}
	if in.byte() != version {
		return request{}, errHandshake
	}
	method := byte(methodRefused)
	switch offered := in.counted(); {
	case slices.Contains(offered, methodUsername):
		method = methodUsername
	case slices.Contains(offered, methodNone):
		method = methodNone
	}
	if _, err := conn.Write([]byte{version, method}); err != nil || method == methodRefused {
		return request{}, errHandshake
	}

	var req request
	if method == methodUsername {
		if in.byte() != authVersion {
			_, _ = conn.Write([]byte{authVersion, authFailed})
			return request{}, errHandshake
		}
		req.username = string(in.counted())
		req.password = string(in.counted())
		if _, err := conn.Write([]byte{authVersion, 0}); err != nil {
			return request{}, err
		}
	}

	var code replyCode
	if req.address, code = readConnect(in); code != succeeded {
		return request{}, errors.Join(errHandshake, reply(conn, code))
	}
	return req, nil
}

func readConnect(in *fields) (address string, code replyCode) {
	header := in.bytes(4)
	var host string
	switch header[3] {
	case addressIPv4:
		host = netip.AddrFrom4([4]byte(in.bytes(4))).String()
	case addressIPv6:
		host = netip.AddrFrom16([16]byte(in.bytes(16))).Unmap().String()
	case addressName:
		host = string(in.counted())
	default:
		return "", addressNotSupported
	}
	port := in.bytes(2)
	switch {
	case in.failed || header[0] != version || host == "":
		return "", generalFailure
	case header[1] != commandConnect:
		return "", commandNotSupported
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port[0])<<8|int(port[1]))), succeeded
}

func reply(w io.Writer, code replyCode) error {
	_, err := w.Write([]byte{version, byte(code), 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}

// fields reads a message's parts. After a failed read, every part is zeros.
type fields struct {
	r      io.Reader
	failed bool
}

func (f *fields) bytes(n int) []byte {
	data := make([]byte, n)
	if !f.failed {
		if _, err := io.ReadFull(f.r, data); err != nil {
			f.failed = true
			clear(data)
		}
	}
	return data
}

func (f *fields) byte() byte { return f.bytes(1)[0] }

func (f *fields) counted() []byte { return f.bytes(int(f.byte())) }
