package onion

import (
	"bytes"
	"testing"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
)

func TestALayerThatLinksEncipherIsTheSameInEveryPacket(t *testing.T) {
	var pool cell.Pool
	now := NewSealer(crypt.NewSecret())
	later := now
	for _, kind := range []cell.Kind{cell.Data, cell.Joined} {
		a, b := pool.New(kind, 3).Append([]byte("lantern")...), pool.New(kind, 3).Append([]byte("lantern")...)
		now.Seal(a)
		later.SealForLink(b)
		for _, c := range []*cell.Cell{b, b, pool.Clone(b)} {
			if got, want := c.Encode(nil), a.Encode(nil); !bytes.Equal(got, want) {
				t.Errorf("%x, want %x", got, want)
			}
		}
	}
}

func TestALayerThatWasDecipheredAheadIsStillChecked(t *testing.T) {
	var pool cell.Pool
	var stock cell.Stock
	secret := crypt.NewSecret()
	sealer, opener, stranger := NewSealer(secret), NewOpener(secret), NewOpener(crypt.NewSecret())
	sent := pool.New(cell.Data, 3).Append([]byte("lantern")...)
	sealer.Seal(sent)
	for _, step := range []struct {
		name             string
		opener           *Opener
		flip             byte
		authentic, first bool
	}{
		{"altered", &opener, 1, false, false},
		{"another circuit's", &stranger, 0, false, false},
		{"new", &opener, 0, true, true},
		{"repeated", &opener, 0, true, false},
	} {
		h, body, _ := cell.Cut(sent.Encode(nil))
		body[counterSize] ^= step.flip
		stock.Fill(1)
		c := stock.Decode(h, body, opener.key.Cipher())
		if authentic, first := step.opener.Open(c); authentic != step.authentic || first != step.first || authentic && string(c.Body()) != "lantern" {
			t.Errorf("%s: %v, %v, %q", step.name, authentic, first, c.Body())
		}
	}
}
