package postgres

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func FuzzOnlyAWholeSlotIsANote(f *testing.F) {
	f.Add(int64(7), int64(1004), uint8(3))
	f.Fuzz(func(t *testing.T, cluster, transaction int64, torn uint8) {
		want := Note{Cluster: cluster, Confirmed: commit{1, 2, transaction}}
		slot := testkit.Must(binary.Append(nil, binary.BigEndian, []int64{cluster, 0, 1, 2, transaction}))
		slot = binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
		at, changed := int(torn)%len(slot), slices.Clone(slot)
		changed[at]++
		if got := parseLastCommits(slices.Concat(make([]byte, len(slot)), changed, slot, slot[:at])); !slices.Equal(got, []Note{want}) {
			t.Errorf("got %v", got)
		}
	})
}
