//go:build !unix

package relayd

import "math"

func descriptorLimit() int64 { return math.MaxInt32 }
