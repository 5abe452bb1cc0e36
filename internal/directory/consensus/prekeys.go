package consensus

// Limits on Document.Prekeys.
const (
	MaxPrekeys    = 64
	MaxPrekeySize = 2048
)

// prekeysVersion is that of a document with prekeys.
const prekeysVersion = 2

// appendPrekeys ends a document or a difference. With no prekeys it adds nothing.
func (d *Document) appendPrekeys(b []byte) []byte {
	for _, prekey := range d.Prekeys {
		b = append(appendNumber(b, len(prekey)), prekey...)
	}
	return b
}

func (r *reader) prekeys() (prekeys [][]byte) {
	for len(r.rest) > 0 && len(prekeys) < MaxPrekeys {
		prekey := r.take(int(r.number(MaxPrekeySize)))
		if len(prekey) == 0 {
			r.fail("an empty prekey")
		}
		prekeys = append(prekeys, append([]byte{}, prekey...))
	}
	return prekeys
}
