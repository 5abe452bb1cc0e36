//go:build knownbugs

package lanternpost_test

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugCutCopyLooksWhole(t *testing.T) {
	address, accepted, end := watchEnd(t)
	c := sharedNetwork(t).NewClient(t).Isolate()
	conn := testkit.Must(c.DialContext(testkit.Context(t), "tcp", address))
	testkit.Must(conn.Write([]byte("the first half")))
	<-accepted
	_ = c.Close()
	_, refused := conn.Write([]byte("the second half"))
	if end() == nil {
		t.Errorf("the destination saw a clean end, although the second write returned: %v", refused)
	}
}
