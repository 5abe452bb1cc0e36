package mobile

import (
	"math"
	"testing"
)

func TestTheLongestTimeoutHasNotPassed(t *testing.T) {
	scope := NewScope(math.MaxInt64)
	defer scope.Cancel()
	if err := scope.context().Err(); err != nil {
		t.Error(err)
	}
}
