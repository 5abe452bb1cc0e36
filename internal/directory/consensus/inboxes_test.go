package consensus

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestPrekeysBeyondTheListGoAmongTheAdditions(t *testing.T) {
	var prekeys [][]byte
	for i := range 200 {
		prekeys = append(prekeys, bytes.Repeat([]byte{byte(i)}, 1345))
	}
	doc := document(nil)
	doc.Destinations = []string{"inbox.test:7400"}
	doc.Prekeys, doc.Additions = AboutInboxes(prekeys, []string{"inbox.test:7400", "forbidden.test:7400"})
	decoded, err := Decode(doc.Encode())
	if err != nil || !reflect.DeepEqual(decoded.AllPrekeys(), prekeys[:111]) || !slices.Equal(decoded.Roomy(), doc.Destinations) {
		t.Fatalf("it has %d prekeys, and the roomy %q: %v", len(decoded.AllPrekeys()), decoded.Roomy(), err)
	}
}
