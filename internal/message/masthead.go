package message

import "slices"

// MaxMasthead is the most bytes in a newsroom's signed list of its reporters, which this package only carries.
const MaxMasthead = 96 << 10

// MastheadWatch asks the inbox for any masthead that is later than a known one. Its functions must be safe for concurrent use, and must not wait.
type MastheadWatch struct {
	Serial uint64
	OnText func([]byte)
	// OnCurrent follows each answer before which the inbox would have sent a later masthead.
	OnCurrent func()
	// Heeded, unless it is nil, returns the serial of the last one that the stream's permit goes by.
	// The inbox saves nothing from a connection that began under an earlier one than its own, however long that has spent on the way.
	Heeded func() uint64
}

// watchMasthead is called with the lock held, and returns what adds the watch to the connection's hello.
func (c *connection) watchMasthead() func(hello Frame) Frame {
	w := c.channel.route.Masthead
	c.watchesMasthead = w != nil && (c.channel.parent == nil || w.Heeded != nil)
	watches := c.watchesMasthead
	return func(hello Frame) Frame {
		if watches && w.Heeded != nil {
			serial := Encode(nil, w.Heeded())
			hello.Payload = Additions(hello.Payload).With(tagMasthead, serial).With(tagReaders, serial)
		} else if watches {
			hello.Payload = Additions(hello.Payload).With(tagMasthead, Encode(nil, w.Serial))
		}
		return hello
	}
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
	if c.watchesMasthead && c.channel.parent == nil && (kind == KindWelcome || kind == KindReceipt || kind == KindPong || kind == KindArriving) {
		c.channel.route.Masthead.OnCurrent()
	}
}
