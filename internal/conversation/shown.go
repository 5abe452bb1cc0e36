package conversation

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// maxShown keeps the file small enough to read. Past it, the series that was shown longest ago is forgotten.
const maxShown = 4096

// shownReplies has the series of the replies that the source has been shown, the latest last. A stream's
// state has room for only a few, and an inbox that goes back beyond those sends its replies again.
type shownReplies []message.Series

func (s *shownReplies) add(all ...message.Series) {
	for _, series := range all {
		if i := slices.IndexFunc(*s, func(old message.Series) bool { return old.ID == series.ID }); i >= 0 {
			series.Last = max(series.Last, (*s)[i].Last)
			*s = slices.Delete(*s, i, i+1)
		}
		*s = append((*s)[max(0, len(*s)+1-maxShown):], series)
	}
}

// NoteShown records that the source has been shown a reply.
func (c *Conversation) NoteShown(reply message.Position) {
	if reply.Hash != (message.Hash{}) { // or else the inbox has forgotten which it was
		c.shown.add(message.SeriesUpTo(reply))
	}
}

// WasShown reports whether the reply that a state has just taken is one that came again because the state had forgotten it.
func (c *Conversation) WasShown(state message.State) bool {
	return state.MayHaveForgotten(state.Taken) && message.Recall{Series: c.shown}.Has(state.Taken)
}

// beyond returns the text of the series that a state does not have.
func (s shownReplies) beyond(state message.State) string {
	own := state.Series()
	rest := slices.DeleteFunc(slices.Clone(s), func(series message.Series) bool { return slices.Contains(own, series) })
	return base64.RawURLEncoding.EncodeToString(message.Encode(nil, []message.Series(rest)))
}

// parseShown is the reverse of beyond.
func parseShown(text string, state message.State) (shownReplies, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	all := make([]message.Series, len(raw)/binary.Size(message.Series{}))
	if read, short := binary.Decode(raw, binary.BigEndian, all); err != nil || short != nil || read != len(raw) {
		return nil, errors.New("its record of the replies that were shown is damaged")
	}
	shown := shownReplies(all)
	shown.add(state.Series()...)
	return shown, nil
}
