//go:build knownbugs

package directory

import "testing"

// The founders were all replaced long ago, and someone has collected their keys. The client is a new install with the first network file.
func TestKnownBugStolenKeys(t *testing.T) {
	d := newDynasty(8)
	forged, client := document(d.docs[7], end(d.docs[7])), d.tracker(1, 8, "")
	forged.Handovers = nil
	if err := client.apply([]item{d.item(forged, 1)}, fetched); err == nil {
		t.Error("the client took a consensus that only retired keys had signed")
	}
}
