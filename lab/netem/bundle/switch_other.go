//go:build !linux

package bundle

import (
	"context"
	"errors"
	"time"
)

// Switch needs Linux.
type Switch struct{}

// Open fails.
func Open(Config) (*Switch, error) { return nil, errors.New("bundles need Linux") }

// Run is never reached.
func (*Switch) Run(context.Context) {}

// TakeStats is never reached.
func (*Switch) TakeStats() Stats { return Stats{} }

// Now is the time that labels carry.
func Now() time.Duration { return time.Duration(time.Now().UnixNano()) }
