package store

// stamp returns the time to store with a message, a file or a reply.
func (t *txn) stamp() int64 { return t.now.Truncate(t.limits.TimeStep).UnixMilli() }
