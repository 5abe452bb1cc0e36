package drill

import "golang.org/x/crypto/cryptobyte"

// GreetingFrom returns the body of a greeting from an authority that serves HTTP at address.
func GreetingFrom(address string) []byte {
	var b cryptobyte.Builder
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(address)) })
	return b.BytesOrPanic()
}

// noteAddress tells the tracker where the authority with this link key says that it is. Those of earlier releases do not say.
func (p *Participant) noteAddress(linkKey [32]byte, greeting cryptobyte.String) {
	var address cryptobyte.String
	if greeting.ReadUint16LengthPrefixed(&address) {
		p.directory.HeardFrom(linkKey, string(address))
	}
}
