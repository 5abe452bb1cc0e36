package conversation

import "lanternpost/internal/message"

// heft is what some files cost a text that waits for them.
type heft int64

// add counts a file as at least 4 KiB, for its syncs.
func (h *heft) add(size int64) { *h += heft(min(max(size, 4<<10), message.SmallFile)) }

// isSlight reports whether the files cost no more than a long text does. Only such files keep their place among the texts, and only the first that a call meets.
func (h heft) isSlight() bool { return h <= message.ChunkSize }
