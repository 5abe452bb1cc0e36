package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// restoredCopy also returns what its backup has left out.
func (p process) restoredCopy(t *testing.T) (_ process, leftOut []string) {
	db := privateDB(t)
	for number, page := uint64(0), (BackupPage{}); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 7, number))))
		testkit.Must(0, page.Apply(t.Context(), db))
		leftOut = append(leftOut, page.LeftOut...)
	}
	testkit.Must(0, HoldAtStart(t.Context(), db, Restored))
	return start(t, db, roomy).resumed(), leftOut
}

// followAdvice skips as an error for damaged messages says.
func (p process) followAdvice(t *testing.T, damage error) {
	t.Helper()
	_, asOf, found := strings.Cut(damage.Error(), "PUT consumers/desk?skip=all&as_of=")
	if !found {
		t.Fatalf("there is no advice in %v", damage)
	}
	testkit.Must(0, p.SkipAsOf(t.Context(), 0, "desk", AsOf(asOf)))
}

// readPastDamage follows the errors' advice.
func (p process) readPastDamage(t *testing.T) (all []Entry) {
	for page := []Entry(nil); ; all = append(all, page...) {
		var err error
		if page, err = p.Next(t.Context(), "desk", Step{Ack: ackOf(page...), Limit: MaxPage}); err == nil && len(page) == 0 {
			return all
		} else if err != nil {
			p.followAdvice(t, err)
		}
	}
}

// The damage comes while the store runs, so it can also hit the rows that a start needs.
func TestABackupOfADamagedTableRestoresAllElseAndCallsNothingAbsent(t *testing.T) {
	t.Parallel()
	sound := t.TempDir()
	db := openFolder(sound)
	p := start(t, db, roomy)
	_ = together(150, func(i int) error { p.send(newSource(i), testkit.Random(100)); return nil })
	p.attach(newSource(150), randomID(), testkit.Random(1<<18))
	testkit.Must(0, db.Reclaim(t.Context()))
	rows := slices.DeleteFunc(allRows(t, db), func(row kv.Pair) bool { return slices.Contains(gaplessTables, row.Key[0]) })
	testkit.Must(0, p.Close())
	hit := map[byte]bool{}
	for _, table := range testkit.Must(filepath.Glob(filepath.Join(sound, "*.sst"))) {
		content := testkit.Must(os.ReadFile(table))
		for at := 0; at < len(content); at += 3000 {
			t.Run(fmt.Sprint(filepath.Base(table), " at ", at), func(t *testing.T) {
				dir, damaged := t.TempDir(), bytes.Clone(content)
				testkit.Must(0, os.CopyFS(dir, os.DirFS(sound)))
				db := openFolder(dir)
				p := start(t, db, roomy)
				damaged[at] ^= 1
				testkit.Must(0, os.WriteFile(filepath.Join(dir, filepath.Base(table)), damaged, 0o600))
				_ = db.Reclaim(t.Context()) // which empties the cache of blocks
				for range 2 {
					var leftOut []string
					p, leftOut = p.restoredCopy(t)
					for _, row := range rows {
						values, err := p.shards[0].db.Get(t.Context(), row.Key)
						if _, before := db.Get(t.Context(), row.Key); errors.Is(err, kv.ErrDamaged) && before != nil && leftOut != nil {
							hit[row.Key[0]] = true
						} else if err != nil || !bytes.Equal(values[0], row.Value) {
							t.Fatalf("a row of table %c has changed, or gives %v, and the backup says %q", row.Key[0], err, leftOut)
						}
					}
					p.readPastDamage(t)
				}
			})
		}
	}
	if !hit[tableStream] || !hit[tableLog] {
		t.Error("no damage has hit the streams, or none the log")
	}
}

func TestAStoreWithAGapInItsLogServesItsConsumers(t *testing.T) {
	damaged, _, sources := damagedStore(t, tableLog, roomy)
	restored, leftOut := damaged.restoredCopy(t)
	restored.send(sources[0], []byte("later"))
	want, got := damaged.readPastDamage(t), restored.readPastDamage(t)
	if len(want) == len(sources) || len(got) != len(want)+1 || !reflect.DeepEqual(got[:len(want)], want) {
		t.Errorf("it gives %d messages, and the damaged store %d", len(got), len(want))
	}
	var first, last int
	if _, err := fmt.Sscanf(leftOut[0], "any messages of shard 1 in the places %d to %d", &first, &last); err != nil || last+1-first != len(sources)-len(want) {
		t.Errorf("%d messages are missing, and the backup says %q", len(sources)-len(want), leftOut)
	}
}

func TestGapsHoldTheKeysOfTheirParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var parts []gap
		var want [40]bool
		for _, from := range rapid.SliceOfN(rapid.ByteMax(30), 0, 6).Draw(t, "starts") {
			to := from + rapid.ByteRange(1, 9).Draw(t, "length")
			for parts = append(parts, gap{key{from}, key{to}}); from < to; from++ {
				want[from] = true
			}
		}
		all := testkit.Must(decode[gaps](encode(new(joinGaps(parts)))))
		for i := range want {
			if _, found := all.firstIn(key{byte(i)}, after(key{byte(i)})); found != want[i] {
				t.Fatalf("%v has %d: %t", all, i, found)
			}
		}
	})
}
