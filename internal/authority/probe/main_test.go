package probe

import (
	"testing"

	"lanternpost/internal/testkit/exact"
)

func TestMain(m *testing.M) { exact.Suite(m) }
