package store

import (
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// amongMachines starts a shard's leader, whose peers read the format that it returns.
func amongMachines(t *testing.T, db *memory) (process, *atomic.Int32) {
	format := new(atomic.Int32)
	own := route.Replicas{
		Groups: []route.Group{everLeading{db}}, Held: func() int { return 1 }, Router: route.New(0, 1),
		Send: func(int, route.Class, []byte) {}, Close: func() error { return nil }, Format: func() uint8 { return uint8(format.Load()) },
	}
	options := Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Clocks: SystemClocks()}
	return process{t: t, Store: openOn(t, []machinetest.Machine{{Replicas: own}}, func(int) Options { return options })[0]}, format
}

// sendNamed returns the numbers under which the stream first had those texts.
func (p process) sendNamed(s *source, from, to int) (firsts []uint64) {
	batch := s.batch(repeated(to-from, "text")...)
	for i := range batch.Messages {
		batch.Messages[i].Name = [16]byte{1, byte(from + i)}
	}
	outcome := p.show(s, batch)
	s.saved = outcome.Saved
	for _, text := range outcome.Texts {
		firsts = append(firsts, text.Number)
	}
	return firsts
}

func TestRecordsStayLongUntilEveryMachineReadsShortOnes(t *testing.T) {
	t.Parallel()
	db, s := newMemory(), newSource(1)
	p, format := amongMachines(t, db)
	want := func(when string, version uint8, short bool) {
		t.Helper()
		rows := db.copy()
		for k, value := range rows {
			if got := rows[string(in(tableHeader))][0]; k[0] == tableStream && (got != version || (value[0] == shortRecord) != short) {
				t.Fatalf("%s, the format is %d, and a record begins with %d", when, got, value[0])
			}
		}
	}
	p.sendNamed(s, 0, 20)
	testkit.Must(p.Sweep(t.Context()))
	p.send(s, []byte("more"))
	want("beside an earlier release", lastWithLongRecords, false)

	format.Store(formatVersion)
	testkit.Must(p.Sweep(t.Context()))
	before := db.copy()
	if p.pending(s, 1); !maps.EqualFunc(before, db.copy(), func(a, b []byte) bool { return string(a) == string(b) }) {
		t.Error("a read has written")
	}
	want("after the last machine's upgrade", formatVersion, false)

	format.Store(0) // as after a restart, until the others have been heard
	testkit.Must(p.Sweep(t.Context()))
	p.send(s, []byte("more"))
	want("after a change", formatVersion, true)
	if got := p.sendNamed(s, 18, 21); fmt.Sprint(got) != "[19 20 25]" {
		t.Errorf("two repeats and a new text have the numbers %v", got)
	}
}

func TestEveryNamedTextIsRecognisedAsItLeavesItsRecord(t *testing.T) {
	for count := 1; count <= 3*textsInRecord; count++ {
		p, s := start(t, newMemory(), roomy), newSource(1)
		p.send(s)
		batch := s.batch(repeated(2*count, "text")...) // each text twice, in one transaction
		for i := range batch.Messages {
			batch.Messages[i].Name = [16]byte{1, byte(i % count)}
		}
		s.saved = p.show(s, batch).Saved
		if p.sendNamed(s, 0, count); len(p.entries()) != count {
			t.Errorf("%d texts were saved as %d", count, len(p.entries()))
		}
	}
}

func TestAShortRecordSaysAllThatALongOneDoes(t *testing.T) {
	db, s := newMemory(), newSource(1)
	p := start(t, db, roomy)
	p.send(s)
	var short, long int
	for step := range 100 {
		p.send(s, []byte("text"))
		testkit.Must(p.reply(s, []byte("reply"), fmt.Sprint(step)))
		if step == 90 {
			p.attach(s, message.AttachmentID{1}, []byte("file"))
		}
		stored := db.copy()[string(streamKey(p.shards[0].alias(s.id)))]
		record := testkit.Must(decode[streamRecord](stored))
		if step%10 == 0 { // as before format 4
			copy(record.Replies.Tail[16:], strings.Repeat("k", 16))
		}
		record.short = false
		asLong := testkit.Must(decode[streamRecord](encode(&record)))
		short, long, record.short, asLong.short = short+len(stored), long+len(encode(&record)), true, true
		if asShort := testkit.Must(decode[streamRecord](encode(&record))); !reflect.DeepEqual(asShort, asLong) {
			t.Fatalf("the short form has\n%+v, and the long\n%+v", asShort, asLong)
		}
	}
	if short > long*6/10 {
		t.Errorf("short records took %d bytes, and long ones %d", short, long)
	}
	t.Log(short, long)
}
