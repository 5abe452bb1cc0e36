package link

import "lanternpost/internal/transport/cell"

// overdueBulk has the bulk that was lost more than once, the most often lost first and otherwise in order. That is about the order of age.
// When a fast line collapses, thousands of cells wait for repair, and their reader gets none until the oldest have come.
type overdueBulk [4]cell.FIFO

func isCut(c *cell.Cell) bool { return c.Kind == cell.Piece || c.Piece != 0 }

// pushOverdue also takes a lost piece. That goes first, since the peer keeps the other half only for a while.
func (s *sender) pushOverdue(c *cell.Cell) {
	if s.overdue == nil {
		s.overdue = new(overdueBulk)
	}
	place := 0
	if !isCut(c) {
		place = max(len(s.overdue)+1-int(c.Losses), 0)
	}
	s.overdue[place].Push(c)
}

// oldestOverdue returns the queue to repair from, or nil.
func (s *sender) oldestOverdue() *cell.FIFO {
	for i := 0; s.overdue != nil && i < len(s.overdue); i++ {
		if s.overdue[i].Len() > 0 {
			return &s.overdue[i]
		}
	}
	s.overdue = nil
	return nil
}

// ahead returns the queue that goes before all other bulk.
func (s *sender) ahead() *cell.FIFO {
	if s.overdue != nil {
		return &s.overdue[0]
	}
	return &s.first[Bulk]
}

// mergeOverdue leaves all lost bulk in one queue.
func (s *sender) mergeOverdue() {
	later := s.first[Bulk]
	s.first[Bulk] = cell.FIFO{}
	for cells := s.oldestOverdue(); cells != nil; cells = s.oldestOverdue() {
		s.first[Bulk].Push(cells.Pop())
	}
	for later.Len() > 0 {
		s.first[Bulk].Push(later.Pop())
	}
}
