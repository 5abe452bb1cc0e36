package directory

// NewestHeader returns the signed header of the newest consensus held, even if that has
// not started, or nil. It never blocks.
func (t *Tracker) NewestHeader() []byte {
	if newest := t.view.Load().newest(); newest != nil {
		return newest.header
	}
	return nil
}
