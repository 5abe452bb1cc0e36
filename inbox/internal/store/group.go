package store

import "time"

// drain adds to group what waits in queue, up to a commit's share of it.
func drain(group []*operation, queue chan *operation) []*operation {
	for bytes := 0; len(queue) > 0 && bytes < groupBytes && len(group) < maxGroup; bytes += group[len(group)-1].bytes {
		group = append(group, <-queue)
	}
	return group
}

// nextGroup waits for operations. Until gathering fires, it takes only urgent ones. It
// returns the timer for the next call.
func (s *Store) nextGroup(gathering <-chan time.Time) (group []*operation, _ <-chan time.Time) {
	small, bulk := s.small, s.bulk
	if gathering != nil {
		small, bulk = nil, nil
	}
	select {
	case op := <-s.urgent:
		if gathering != nil {
			return drain([]*operation{op}, s.urgent), gathering
		}
		return drain(drain(drain([]*operation{op}, s.urgent), s.small), s.bulk), nil
	case op := <-small:
		group = append(group, op)
	case op := <-bulk:
		group = append(group, op)
	case <-gathering:
		gathering = nil
	case <-s.ctx.Done():
		return nil, nil
	}
	group = drain(drain(group, s.small), s.bulk)
	bytes := 0
	for _, op := range group {
		bytes += op.bytes
	}
	if len(group) > 1 && bytes < groupBytes/4 {
		gathering = time.After(gatherFor)
	}
	return drain(group, s.urgent), gathering
}
