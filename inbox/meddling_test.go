package inbox

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
)

// garbler changes one byte of what a source sends, as an exit could.
type garbler struct {
	net.Conn
	ahead int // how many bytes pass before that one
}

func (g *garbler) Write(p []byte) (int, error) {
	if g.ahead >= 0 && g.ahead < len(p) {
		p = slices.Clone(p)
		p[g.ahead]++
	}
	g.ahead -= len(p)
	return g.Conn.Write(p)
}

func TestAnExitCannotEndAStreamByGarblingItsOpening(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.publishPrekey()
	// These are in the prekey's ID, both halves of the encapsulated key, and the ClientHello's random.
	for _, offset := range []int{2, 100, 1110, 1150} {
		var once sync.Once
		source := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) {
			conn, err := r.dial(ctx)
			once.Do(func() { conn = &garbler{conn, offset} })
			return conn, err
		})
		if err := r.send(source, "text"); err != nil {
			t.Errorf("with byte %d changed: %v", offset, err)
		}
	}
	r.wantTexts("text", "text", "text", "text")
}
