package lanternpost

import (
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

func init() { rig.Inside = func(stream any) *message.Stream { return stream.(*Stream).inner } }
