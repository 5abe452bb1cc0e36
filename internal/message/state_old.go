package message

// These are the states of versions 1 to 6. What they held to recognise a restored store is skipped, since OldMark stands for it.

type storedStateV1 struct {
	Version      uint8
	Secret       Secret
	Expiry       Day
	Attachment   AttachmentID
	Saved, Taken Position
}

type storedStateV2 struct {
	Secret             Secret
	Expiry, Expires    Day
	Saved, Taken, File Position
}

type storedStateV3 struct {
	V2            storedStateV2
	Name          StreamID
	Losses        uint32
	Rejoin, Shift uint64 // Shift is how far the application's numbers for replies are ahead of the inbox's
	_             uint64
	ListSizes     [3]uint16
}

type storedStateV4 struct {
	V3               storedStateV3
	Handovers, Moves uint32
	_                [2*(8+96*4) + 8]byte
}

type storedStateV5 struct {
	V4       storedStateV4
	ListSize uint16
}

// storedStateV6 is followed by the lists, and then the addresses.
type storedStateV6 struct {
	V5 storedStateV5
	_  [16]byte
}

func decodeOldState(version string, raw []byte) (_ State, addresses string, losses uint32, err error) {
	var v6 storedStateV6
	v4 := &v6.V5.V4
	v3, v2 := &v4.V3, &v4.V3.V2
	switch version {
	case "lanternpost-stream-v6":
		v6, raw, err = Decode[storedStateV6](raw)
	case "lanternpost-stream-v5":
		v6.V5, raw, err = Decode[storedStateV5](raw)
	case "lanternpost-stream-v4":
		*v4, raw, err = Decode[storedStateV4](raw)
	case "lanternpost-stream-v3":
		*v3, raw, err = Decode[storedStateV3](raw)
	case "lanternpost-stream-v2":
		*v2, raw, err = Decode[storedStateV2](raw)
	case "lanternpost-stream-v1":
		var v1 storedStateV1
		v1, raw, err = Decode[storedStateV1](raw)
		*v2 = storedStateV2{Secret: v1.Secret, Expiry: v1.Expiry, Expires: v1.Expiry, Saved: v1.Saved, Taken: v1.Taken}
	default:
		err = errDamagedState
	}
	lists := int(v6.V5.ListSize)
	for _, size := range v3.ListSizes {
		lists += int(size)
	}
	if err != nil || lists > len(raw) {
		return State{}, "", 0, errDamagedState
	}
	s := State{
		Hello:  Hello{Saved: v2.Saved, Had: Had{Taken: v2.Taken, File: v2.File}, Rejoin: v3.Rejoin},
		Past:   Past{received: v2.Taken.Number + v3.Shift},
		Secret: v2.Secret, Name: v3.Name, Expiry: v2.Expiry, Expires: v2.Expires,
		handovers: v4.Handovers, moves: v4.Moves,
	}
	if s.Saved.Number != 0 || s.Had != (Had{}) || s.Expiry != 0 { // version 1 kept no trace of a file
		held := s.Saved.Number
		if s.Rejoin != 0 {
			held = min(held, s.Rejoin-1)
		}
		s.Marks = SetOf(OldMark)
		s.recent.base = checkpoint{s.Marks, s.Taken.Number, Tally{held, held, s.File.Number}}
	}
	return s, string(raw[lists:]), v3.Losses, nil
}
