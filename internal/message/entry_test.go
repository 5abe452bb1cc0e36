package message

import (
	"slices"
	"testing"
)

func TestAReceiptGivesBackItsEntries(t *testing.T) {
	receipt, fingerprint := Position{Number: 300, Hash: Hash{1}}, Print{2}
	plain, repeat := Entry{Item: Item{ItemMessage, 300, fingerprint}}, Entry{Item: Item{ItemMessage, 7, fingerprint}}
	for _, want := range [][]Entry{nil, {plain}, {repeat}, {repeat, plain}, {{Item: plain.Item, Was: Print{3}}}, {{Item: plain.Item, Unsure: true}}} {
		var got []Entry
		var position Position
		var err error
		for _, frame := range AppendReceipt(nil, receipt, want) {
			if frame.Kind == KindSaved {
				got, err = AppendEntries(got, frame.Payload)
			} else {
				position, got, err = parseReceipt(got, append(Encode(nil, frame.Fields), frame.Payload...))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if position != receipt || !slices.Equal(got, want) {
			t.Errorf("%+v came back as %+v, with %+v", want, got, position)
		}
	}
}
