package consensus

import (
	"reflect"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func TestADocumentHoldsHundredsOfShortPrekeys(t *testing.T) {
	var prekeys, completed [][]byte
	stems := map[StemName]*Stem{}
	for range 600 {
		prekey := testkit.Random(1321)
		prekeys, stems[StemOf(prekey).Name()] = append(prekeys, prekey), StemOf(prekey)
	}
	doc := document(nil)
	doc.Destinations = []string{"inbox.test:7400"}
	doc.Prekeys, doc.Additions = AboutInboxes(prekeys[:70], prekeys, []string{"inbox.test:7400", "forbidden.test:7400"})
	doc.Additions = doc.Additions.With(tagShortPrekey, "too short")
	decoded := testkit.Must(Decode(doc.Encode()))
	for name, remainder := range decoded.ShortPrekeys() {
		completed = append(completed, stems[name].Complete(remainder))
	}
	if !reflect.DeepEqual(decoded.Prekeys, prekeys[:MaxPrekeys]) || !reflect.DeepEqual(completed, prekeys[:565]) || !slices.Equal(decoded.Roomy(), doc.Destinations) {
		t.Fatalf("it has %d whole prekeys, %d short ones, and the roomy %q", len(decoded.Prekeys), len(completed), decoded.Roomy())
	}
}
