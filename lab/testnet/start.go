package testnet

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"lanternpost/lab/testnet/machine"
)

// Start says when time zero is, in a way that gives every machine the same answer.
type Start struct {
	At            time.Time
	AfterFounding time.Duration // from the start of the first consensus, if At is zero
}

// UnmarshalText reads Unix seconds, an RFC 3339 time, or a plus sign and a duration.
func (s *Start) UnmarshalText(text []byte) (err error) {
	*s = Start{}
	seconds, notNumber := strconv.ParseUint(string(text), 10, 40)
	switch {
	case notNumber == nil:
		s.At = time.Unix(int64(seconds), 0)
	case strings.HasPrefix(string(text), "+"):
		s.AfterFounding, err = time.ParseDuration(string(text))
	default:
		s.At, err = time.Parse(time.RFC3339, string(text))
	}
	if err != nil {
		return fmt.Errorf("%q is not Unix seconds, a time like 2027-01-04T12:00:00Z, or a delay like +90s", text)
	}
	return nil
}

// await returns time zero once it is known.
func (s Start) await(ctx context.Context, m *machine.Machine) (time.Time, error) {
	if !s.At.IsZero() {
		return s.At, nil
	}
	founded, err := m.AwaitFounding(ctx)
	if errors.Is(err, machine.ErrFoundedEarlier) {
		err = fmt.Errorf("%w, so --start must be a time", err)
	}
	return founded.Add(s.AfterFounding), err
}
