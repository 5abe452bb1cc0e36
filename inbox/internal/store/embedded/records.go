package embedded

const (
	maxRecords     = 1 << 13
	maxRecordBytes = 256
)

// recordCache holds the small values that transactions have read, as the last one left them.
// Each commit reads the header and its streams' records, and a map is far cheaper than Pebble's levels.
type recordCache map[string][]byte

func (c recordCache) add(key, value []byte) {
	if value == nil || len(value) > maxRecordBytes {
		return
	}
	if len(c) == maxRecords {
		clear(c)
	}
	c[string(key)] = append([]byte{}, value...)
}

func (c recordCache) update(key, value []byte) {
	switch old, held := c[string(key)]; {
	case !held:
	case len(old) == len(value):
		copy(old, value)
	default:
		delete(c, string(key))
	}
}
