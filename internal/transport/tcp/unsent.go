package tcp

// Unsent returns how many bytes may wait in the kernel, for a connection that is paced at a rate
// in bytes a second. Whatever waits there can no longer be held back for chat.
func Unsent(rate float64) int { return int(min(max(rate/1000, 2<<10), 16<<10)) }
