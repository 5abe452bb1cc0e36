package message

import (
	"crypto/hpke"
	"crypto/mlkem"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"lanternpost/internal/base/crypt"
)

// Early data is what each end sends before the TLS handshake is over. It is sealed with
// HPKE (RFC 9180) to the inbox's prekey, and answered as in that RFC's section 9.8.
//
//	source: opening, ClientHello, records…        end, Finished, TLS records…
//	inbox:                 ServerHello…Finished, salt, records…           end, TLS records…
//
// An inbox that declines only skips the source's records, and the source repeats them in TLS.

// A connection's first byte, unless it is that of a TLS record.
const (
	opensPrekeyRequest  = 0x81
	opensEarlyData      = 0x82
	opensLastingRequest = 0x83
)

// lastingRequest is as long as the header of a TLS record, so that an earlier release refuses it at once.
var lastingRequest = [5]byte{opensLastingRequest}

const (
	// earlyProtocol is the name by which ALPN says, inside the handshake, that early data is taken.
	earlyProtocol = "e"
	// earlyAllowance is the most early data each way. It bounds what a prekey can expose.
	earlyAllowance = 16 << 10

	maxClientHello = 4 << 10
	tagSize        = 16
	saltSize       = 16
)

var errBadEarlyData = errors.New("the early data is damaged")

// goneProtocol is the name by which ALPN says that nobody can ever take early data for a prekey.
func goneProtocol(id prekeyID) string { return string(id[:]) }

// opening precedes a ClientHello that early data follows.
type opening struct {
	Kind      uint8
	Prekey    prekeyID
	Encap     [mlkem.CiphertextSize768 + 32]byte
	HelloSize uint16
}

// earlyInfo binds early data to a ClientHello, so that nobody else can carry on from it.
func earlyInfo(clientHello []byte) []byte {
	return append([]byte("lanternpost early data 1"), clientHello...)
}

var earlyKDF, earlyAEAD = hpke.HKDFSHA256(), hpke.AES128GCM()

// recordCipher seals or opens the next record of one direction. It has the form of HPKE's methods.
type recordCipher func(associated, text []byte) ([]byte, error)

// appendRecord seals text. An empty record ends the early data.
func appendRecord(to []byte, seal recordCipher, text []byte) ([]byte, error) {
	sealed, err := seal(nil, text)
	return append(binary.BigEndian.AppendUint16(to, uint16(len(text))), sealed...), err
}

// answerCipher returns the two ends of the inbox's direction, of which a caller uses one.
func answerCipher(export func(string, int) ([]byte, error), salt []byte) (seal, open recordCipher, _ error) {
	secret, err := export("answer"+string(salt), len(crypt.Secret{}))
	if err != nil {
		return nil, nil, err
	}
	key, count := crypt.NewKey(crypt.Secret(secret)), uint64(0)
	seal = func(associated, text []byte) ([]byte, error) {
		count++
		return key.Seal(count, slices.Grow(slices.Clone(text), tagSize), associated), nil
	}
	open = func(associated, sealed []byte) ([]byte, error) {
		count++
		if text, ok := key.Open(count, sealed, associated); ok {
			return text, nil
		}
		return nil, errBadEarlyData
	}
	return seal, open, nil
}

// earlyReader reads one direction's early data, and not a byte beyond it.
type earlyReader struct {
	from   io.Reader
	open   recordCipher // nil once the end has been read
	total  int
	unread []byte
}

func (r *earlyReader) readSealed() ([]byte, error) {
	var head [2]byte
	if _, err := io.ReadFull(r.from, head[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(head[:]))
	r.total += size
	if r.total > earlyAllowance {
		return nil, errBadEarlyData
	}
	sealed := make([]byte, size+tagSize)
	_, err := io.ReadFull(r.from, sealed)
	return sealed, err
}

// read returns 0 and no error at the end.
func (r *earlyReader) read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.open != nil {
		sealed, err := r.readSealed()
		if err != nil {
			return 0, err
		}
		if r.unread, err = r.open(nil, sealed); err != nil {
			return 0, errBadEarlyData
		}
		if len(r.unread) == 0 {
			r.open = nil
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	if len(r.unread) == 0 {
		r.unread = nil
	}
	return n, nil
}
