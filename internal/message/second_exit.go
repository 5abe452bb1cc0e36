package message

// SecondExit is a further way to the inbox, over which a stream spreads its files.
type SecondExit struct {
	Dial DialAt
	// Offered reports whether there is one just now. It must not wait.
	Offered func() bool
}

// takesSecondExit is called with the lock held, for a new job. That goes where fewer are under way. Going by
// the exits' capacities would overfill the large ones, and going by their speed would reward a relay that slows its rival.
func (s *Stream) takesSecondExit() bool {
	lead := 0 // of the first
	for _, t := range s.transfers {
		if t.second {
			lead -= t.jobs
		} else {
			lead += t.jobs
		}
	}
	return lead > 0 && s.route.SecondExit != nil && s.route.SecondExit.Offered()
}
