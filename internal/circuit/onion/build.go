package onion

import (
	"crypto/subtle"
	"errors"
	"slices"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
)

// Every message of a build has one size in a network, whatever it says: see Request.Short.
const (
	// MaxDestination is the longest "host:port", and ShortDestination the longest in a short build.
	MaxDestination, ShortDestination = 255, 63

	noiseSize   = crypt.PublicSize + crypt.TagSize
	tokenSize   = 16
	requestSize = 8 + 32 + 1 + 1 + MaxDestination
	helloSize   = noiseSize + requestSize
	// JoinSize is the body of a Join cell, unless it is short.
	JoinSize = 6 + tokenSize + helloSize
	// CreateSize is the body of a Create cell, unless it is short.
	CreateSize = noiseSize + 8 + 1 + 32 + 32 + JoinSize
)

// hasSize reports whether body is of a full size, or of its short form.
func hasSize(body []byte, full int) bool {
	return len(body) == full || len(body) == full-MaxDestination+ShortDestination
}

// ErrMalformed is any build message that does not parse or authenticate.
var ErrMalformed = errors.New("malformed build message")

// The prologue binds a handshake to its role and to the relay's identity.
func prologue(role string, relay keys.ID) []byte {
	return append([]byte("lanternpost circuit 2 "+role), relay[:]...)
}

// Request is what only the exit is told. Nothing in it tells one user from another.
type Request struct {
	Epoch       uint64 // see EpochForExit
	Destination string
	// Short says that the network allows no destination over ShortDestination, so less padding hides it.
	Short bool
	// Persist asks the exit to keep trying a destination that does not take the connection.
	Persist bool
	secret  crypt.Secret
}

// Leg names one of a circuit's legs. A replacement has a higher generation.
type Leg struct {
	Slot       uint8
	Generation uint16
}

// Join is what a middle passes on to the exit.
type Join struct {
	Leg
	Share uint16 // per mille
	// Again says that the exit has answered before, and must not start the circuit anew.
	Again bool
	// Moved says that the legs of lower generations lead to an entry that has lost the circuit.
	Moved bool
	token [tokenSize]byte
	hello []byte
}

// Tag names a circuit at its exit: it is the client's ephemeral key.
type Tag [crypt.PublicSize]byte

// Tag returns the name of the circuit to join.
func (j *Join) Tag() Tag { return Tag(j.hello) }

const againFlag, movedFlag = 1, 2

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (j *Join) head() []byte {
	flags := flag(j.Again, againFlag) | flag(j.Moved, movedFlag)
	return append(be.AppendUint16(be.AppendUint16([]byte{j.Slot}, j.Generation), j.Share), flags)
}

func (r *Request) token(j *Join) [tokenSize]byte {
	token := r.secret.Derive("join " + string(j.head()))
	return [tokenSize]byte(token[:])
}

// Admits reports whether the circuit's client made j.
func (r *Request) Admits(j *Join) bool {
	token := r.token(j)
	return subtle.ConstantTimeCompare(token[:], j.token[:]) == 1
}

// EarlyKey is the key of the cells that the client sends before it has the answer.
func (r *Request) EarlyKey() crypt.Secret { return r.secret.Derive("early") }

// ParseJoin reads a Join cell's body, which the result refers to.
func ParseJoin(body []byte) (Join, error) {
	if !hasSize(body, JoinSize) || body[0] >= MaxLegs || body[5] > againFlag|movedFlag {
		return Join{}, ErrMalformed
	}
	return Join{
		Leg: Leg{body[0], be.Uint16(body[1:])}, Share: be.Uint16(body[3:]),
		Again: body[5]&againFlag != 0, Moved: body[5]&movedFlag != 0,
		token: [tokenSize]byte(body[6:]), hello: body[6+tokenSize:],
	}, nil
}

// Circuit is the client's side of a build.
type Circuit struct {
	// Exit awaits the exit's Reply.
	Exit Pending
	// Inner is for the exit, and Outer for whichever middle gets a cell.
	Inner, Outer Sealer
	exit         keys.ID
	request      Request
	hello        []byte
	forward      crypt.Secret
}

// Start begins a circuit. Inner holds the early key until the caller replaces it.
func Start(exit keys.ID, onionKey [32]byte, r Request) (*Circuit, error) {
	if len(r.Destination) > MaxDestination {
		return nil, ErrMalformed
	}
	r.secret = crypt.NewSecret()
	c := &Circuit{exit: exit, request: r, forward: crypt.NewSecret(), Inner: newEarlySealer(r.EarlyKey())}
	c.Outer, c.Exit.handshake = NewSealer(c.forward), crypt.Initiate(prologue("exit", exit), nil, onionKey)
	payload := be.AppendUint64(make([]byte, 0, requestSize), r.Epoch)
	payload = append(append(append(payload, r.secret[:]...), flag(r.Persist, 1), byte(len(r.Destination))), r.Destination...)
	payload = payload[:requestSize]
	if r.Short && len(r.Destination) <= ShortDestination {
		payload = payload[:requestSize-MaxDestination+ShortDestination]
	}
	var err error
	c.hello, err = c.Exit.handshake.Write(nil, payload)
	return c, err
}

// Create returns the body of a Create cell, which makes middle send j to the exit.
func (c *Circuit) Create(middle keys.ID, onionKey [32]byte, terms Terms, j Join) ([]byte, Pending, error) {
	token := c.request.token(&j)
	handshake := crypt.Initiate(prologue("middle", middle), nil, onionKey)
	body, err := handshake.Write(nil, slices.Concat(be.AppendUint64(nil, terms.Epoch), []byte{flag(terms.Watch, 1)}, c.forward[:], c.exit[:], j.head(), token[:], c.hello))
	return body, Pending{handshake}, err
}

// Terms are what a client says to a middle about its leg.
type Terms struct {
	Epoch uint64
	// Watch asks to be told soon of the exit's death, even while the leg is idle.
	Watch bool
}

// Order is what a middle is told.
type Order struct {
	Terms
	Forward crypt.Secret // shared by all the circuit's middles
	Exit    keys.ID
	Join    []byte // the body of the Join cell
}

// Responder is a relay's side of builds.
type Responder struct {
	ID keys.ID
	// Keys are its onion keys, the likeliest first.
	Keys []crypt.Pair
}

// OpenCreate reads a Create cell's body.
func (r *Responder) OpenCreate(body []byte) (Order, Answer, error) {
	if !hasSize(body, CreateSize) {
		return Order{}, Answer{}, ErrMalformed
	}
	text, answer, err := r.open("middle", body)
	if err != nil {
		return Order{}, answer, err
	}
	return Order{Terms{be.Uint64(text), text[8] != 0}, crypt.Secret(text[9:]), keys.ID(text[41:]), text[73:]}, answer, nil
}

// OpenJoin reads the Request in a circuit's first Join.
func (r *Responder) OpenJoin(j *Join) (Request, Answer, error) {
	text, answer, err := r.open("exit", j.hello)
	if err != nil {
		return Request{}, answer, err
	}
	room := text[42:]
	if int(text[41]) > len(room) {
		return Request{}, answer, ErrMalformed
	}
	return Request{be.Uint64(text), string(room[:text[41]]), len(room) == ShortDestination, text[40] != 0, crypt.Secret(text[8:])}, answer, nil
}

func (r *Responder) open(role string, message []byte) ([]byte, Answer, error) {
	for i := range r.Keys {
		handshake := crypt.Respond(prologue(role, r.ID), &r.Keys[i], false)
		if text, err := handshake.Read(message); err == nil {
			return text, Answer{handshake}, nil
		}
	}
	return nil, Answer{}, ErrMalformed
}
