package inbox

import (
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// sessionList is a list that is being sent.
type sessionList struct {
	store.ListQuery
	scope message.Scope  // as the first page found it
	names []message.Name // whose prints are asked for, in place of any entries
}

func (s *session) readListRequest(size int) error {
	request, additions, err := readFields[message.ListRequest](s.frames, size)
	names, malformed := additions.AskedNames()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || malformed != nil || s.out.list != nil {
		return message.ErrProtocol
	}
	s.out.list = &sessionList{ListQuery: store.ListQuery{Stream: s.stream, ListRequest: request}, names: names}
	s.startSender()
	return nil
}

// sendList writes the next page, behind the mark that vouches for it.
func (s *session) sendList() error {
	if s.sendPrints() {
		return nil
	}
	if err := s.in.transit.bulkOut.Acquire(s.ctx, message.ChunkSize); err != nil {
		return err
	}
	s.mu.Lock()
	list := s.out.list
	list.Shown = s.marks.set
	s.mu.Unlock()
	page, err := s.in.store.List(s.ctx, list.ListQuery)
	if s.in.transit.bulkOut.Release(message.ChunkSize); err != nil {
		return err
	} else if list.From == nil {
		list.scope = page.Scope
	}
	s.mu.Lock()
	s.marks.replace(list.Shown, page.Newest)
	frames := message.AppendEntryFrames(s.takeAnswer(), message.KindEntries, page.Entries)
	if list.From = page.Next; page.Next == nil {
		frames, s.out.list = append(frames, message.Frame{Kind: message.KindListed, Fields: list.scope}), nil
	} else if len(page.Entries) == 0 { // which shows the source that the list is coming
		frames = append(frames, message.Frame{Kind: message.KindEntries})
	}
	s.mu.Unlock()
	s.write(frames...)
	return nil
}

// sendPrints reports whether the request was for some. They follow from the names alone, so the store does no work.
func (s *session) sendPrints() bool {
	s.mu.Lock()
	names := s.out.list.names
	if names != nil {
		s.out.list = nil
	}
	s.mu.Unlock()
	if names != nil {
		prints := s.in.store.PrintsOf(s.stream, names)
		s.write(message.Frame{Kind: message.KindListed, Fields: message.Scope{}, Payload: message.Additions(nil).WithPrintsOf(prints)})
	}
	return names != nil
}
