//go:build !unix

package threads

import "time"

// CPUTime returns what the process has used, or 0 where that is unknown.
func CPUTime() time.Duration { return 0 }
