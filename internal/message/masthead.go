package message

import "slices"

// MaxMasthead is the most bytes in a newsroom's signed list of its reporters, which this package only carries.
const MaxMasthead = 96 << 10

// MastheadWatch asks the inbox for any masthead that is later than a known one. Its functions are called under the stream's lock.
type MastheadWatch struct {
	Serial uint64
	OnText func([]byte)
	// OnCurrent follows each answer before which the inbox would have sent a later masthead.
	OnCurrent func()
}

// MastheadFrames returns the parts of a masthead, and then an empty frame.
func MastheadFrames(text []byte) (frames []Frame) {
	for part := range slices.Chunk(text, maxOtherSize) {
		frames = append(frames, Frame{Kind: KindMasthead, Payload: part})
	}
	return append(frames, Frame{Kind: KindMasthead})
}

func (c *connection) onMasthead(part []byte) error {
	switch {
	case !c.watchesMasthead || len(c.masthead)+len(part) > MaxMasthead:
		return outOfPlace(KindMasthead)
	case len(part) > 0:
		c.masthead = append(c.masthead, part...)
	default:
		c.channel.route.Masthead.OnText(c.masthead)
		c.masthead = nil
	}
	return nil
}

func (c *connection) noteMastheadCurrent(kind Kind) {
	if c.watchesMasthead && (kind == KindWelcome || kind == KindReceipt || kind == KindPong || kind == KindArriving) {
		c.channel.route.Masthead.OnCurrent()
	}
}
