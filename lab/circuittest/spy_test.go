package circuittest

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/udp"
)

// spy records all that one relay can know: who sends to it, what it decrypts, what
// it holds whenever it sends, and what it reports.
type spy struct {
	mu      sync.Mutex
	relay   *relay.Relay
	texts   map[string]bool
	secrets map[crypt.Secret]bool
	cells   []*cell.Cell
	pool    cell.Pool
}

func newSpy() *spy { return &spy{texts: map[string]bool{}, secrets: map[crypt.Secret]bool{}} }

func (s *spy) watch(r *relay.Relay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relay = r
}

// Write takes what the relay reports.
func (s *spy) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.texts[string(line)] = true
	return len(line), nil
}

type spiedSocket struct {
	udp.Socket
	spy  *spy
	read []udp.Datagram
}

func (s *spy) wrap(socket udp.Socket) udp.Socket { return &spiedSocket{Socket: socket, spy: s} }

// Read looks at the last batch, which the link has by now decrypted in place.
func (s *spiedSocket) Read(batch []udp.Datagram) (int, error) {
	const sealed, beforeCells = link.Version<<4 | 3, 25
	s.spy.mu.Lock()
	for _, d := range s.read {
		s.spy.texts[d.Addr.String()], s.spy.texts[string(d.Data)] = true, true
		if d.Data[0] == sealed {
			for c, rest := s.spy.pool.Decode(d.Data[beforeCells : len(d.Data)-crypt.TagSize]); c != nil; c, rest = s.spy.pool.Decode(rest) {
				if c.Kind.ForCircuits() {
					s.spy.cells = append(s.spy.cells, c)
				}
			}
		}
	}
	s.spy.mu.Unlock()
	n, err := s.Socket.Read(batch)
	s.read = batch[:n]
	return n, err
}

// Write runs under the relay's lock, so its memory stands still.
func (s *spiedSocket) Write(batch []udp.Datagram) {
	s.spy.mu.Lock()
	s.spy.walk(reflect.ValueOf(s.spy.relay), map[visit]bool{})
	s.spy.mu.Unlock()
	s.Socket.Write(batch)
}

type visit struct {
	at   uintptr
	kind reflect.Type
}

// private reports whether a type is part of the data plane. That leaves out the
// consensus, which names every relay to everyone.
func private(t reflect.Type) bool {
	name, ours := strings.CutPrefix(t.PkgPath(), "lanternpost/internal/")
	return t.PkgPath() == "" || ours && name != "directory" && name != "lab/circuittest"
}

// servesConsensus reports whether v is part of a stream that hands on the consensus.
func servesConsensus(v reflect.Value) bool {
	for _, field := range v.Fields() {
		if field.Kind() == reflect.Interface && !field.IsNil() && field.Elem().Type() == reflect.TypeFor[*pipe.Direct]() {
			return true
		}
	}
	return false
}

// snapshot copies a buffer that may be a TCP socket's, which changes without the relay's lock.
//
//go:norace
func snapshot(buffer *[]byte) string {
	seen := sliceAt(buffer)
	for again := sliceAt(buffer); unsafe.SliceData(again) != unsafe.SliceData(seen) || len(again) != len(seen); again = sliceAt(buffer) {
		seen = again
	}
	text := make([]byte, len(seen))
	for i := 0; i < len(seen) && seen != nil; i++ { // the race detector would see a copy
		text[i] = seen[i]
	}
	return string(text)
}

//go:norace
//go:noinline
func sliceAt(buffer *[]byte) []byte { return *buffer }

func (s *spy) walk(v reflect.Value, seen map[visit]bool) {
	switch t := v.Type(); {
	case t == reflect.TypeFor[netip.AddrPort]() && v.CanAddr():
		s.texts[(*netip.AddrPort)(v.Addr().UnsafePointer()).String()] = true
	case t == reflect.TypeFor[*cell.Cell]() && !v.IsNil():
		if c := (*cell.Cell)(v.UnsafePointer()); c.Kind != cell.Mirror {
			s.texts[string(c.Encode(nil)[cell.HeaderSize:])] = true // the rest of its buffer may be another relay's
		}
		s.walk(v.Elem().FieldByName("next"), seen)
	case !private(t), t == reflect.TypeFor[[]func()](): // which shows nothing, and changes without the lock
	case t == reflect.TypeFor[[]byte]() && v.CanAddr():
		s.texts[snapshot((*[]byte)(v.Addr().UnsafePointer()))] = true
	case v.Kind() == reflect.String:
		s.texts[v.String()] = true
	case (v.Kind() == reflect.Array || v.Kind() == reflect.Slice) && t.Elem().Kind() == reflect.Uint8:
		text := make([]byte, v.Len())
		for i := range text {
			text[i] = byte(v.Index(i).Uint())
		}
		if s.texts[string(text)] = true; t == reflect.TypeFor[crypt.Secret]() {
			s.secrets[crypt.Secret(text)] = true
		}
	case v.Kind() == reflect.Array || v.Kind() == reflect.Slice || v.Kind() == reflect.Map:
		for key, item := range v.Seq2() {
			s.walk(key, seen)
			s.walk(item, seen)
		}
	case v.Kind() == reflect.Struct && !servesConsensus(v):
		for _, field := range v.Fields() {
			s.walk(field, seen)
		}
	case v.Kind() == reflect.Interface && !v.IsNil():
		s.walk(v.Elem(), seen)
	case v.Kind() == reflect.Pointer && !v.IsNil() && !seen[visit{v.Pointer(), t}]:
		seen[visit{v.Pointer(), t}] = true
		s.walk(v.Elem(), seen)
	}
}

// pry does what a curious operator would: it tries the relay's onion key on every
// build, and every key that the relay has held on every cell, layer after layer.
func (s *spy) pry(node *Node) {
	responder := onion.Responder{ID: node.Listed.ID, Keys: []crypt.Pair{node.onion}}
	for _, c := range s.cells {
		body := c.Body()
		if extend, err := onion.ParseExtend(body); err == nil {
			body = extend.Create
		}
		if order, _, err := responder.OpenCreate(body); err == nil {
			s.texts[string(slices.Concat(order.Exit[:], order.Join))], s.secrets[order.Forward], body = true, true, order.Join
		}
		if join, err := onion.ParseJoin(body); err == nil {
			if request, _, err := responder.OpenJoin(&join); err == nil {
				s.texts[request.Destination], s.secrets[request.EarlyKey()] = true, true
			}
		}
	}
	var openers []onion.Opener
	for secret := range s.secrets {
		openers = append(openers, onion.NewOpener(secret))
	}
	for i := 0; i < len(s.cells); i++ {
		for _, skip := range []int{0, min(split.RouteSize, s.cells[i].Len())} {
			for key := range openers {
				c := s.pool.Clone(s.cells[i])
				c.Strip(skip)
				if opened, _ := openers[key].Open(c); opened {
					s.texts[string(c.Body())], s.cells = true, append(s.cells, c)
				} else {
					s.pool.Free(c)
				}
			}
		}
	}
}

func (s *spy) knows(needles ...[]byte) bool {
	for text := range s.texts {
		if slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains([]byte(text), needle) }) {
			return true
		}
	}
	return false
}
