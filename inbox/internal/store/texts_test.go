package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestALongStreamsRecordCarriesNoTexts(t *testing.T) {
	db := newMemory()
	p, s := start(t, db, roomy), newSource(1)
	for count := 1; count <= 3*textsInRecord; count++ {
		p.send(s, []byte("hello"))
		streams := testkit.Must(db.Scan(t.Context(), in(tableStream), in(tableStream).end(), 1))
		inRecord := len(testkit.Must(decode[streamRecord](streams[0].Value)).Texts.Newest)
		rows, _ := db.size(tableArchive)
		if inRecord+rows != count || (count <= textsInRecord) != (rows == 0) || rows > 0 && inRecord > 0 {
			t.Fatalf("of %d texts, %d are in the record and %d have rows", count, inRecord, rows)
		}
	}
}
