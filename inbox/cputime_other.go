//go:build !unix

package inbox

import "time"

func cpuTime() time.Duration { return 0 }
