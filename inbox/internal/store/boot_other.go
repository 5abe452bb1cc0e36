//go:build !linux

package store

import "time"

func bootID() (_ [16]byte, known bool) { return [16]byte{}, false }

func sinceBoot() time.Duration { return 0 }
