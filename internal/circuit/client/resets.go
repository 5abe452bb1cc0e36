package client

import (
	"slices"

	"lanternpost/internal/base/reason"
)

// maxResetting is how many aborted circuits a user keeps when it opens another.
const maxResetting = 128

func (u *User) stillResetting() []*Conn {
	return slices.DeleteFunc(u.resetting, func(c *Conn) bool { return c.Pipe.Err() != nil })
}

// shedResets ends the oldest aborted circuits, so that a silent exit cannot have them fill the user's entry.
func (u *User) shedResets() {
	u.resetting = u.stillResetting()
	for _, c := range u.resetting[:max(0, len(u.resetting)-maxResetting)] {
		c.Pipe.Abort(reason.Reset)
	}
}
