package mobile

import "testing"

func TestErasingAFolderThatCannotBeFoundFails(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	defer func(was bool) { hasNoHome = was }(hasNoHome)
	if hasNoHome = true; EraseState("") == nil {
		t.Error("it reports success, and has not looked beside the network file")
	}
}
