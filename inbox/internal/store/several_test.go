package store

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// sourceIn returns a source whose stream is in a given database.
func sourceIn(database, number int) *source { return newSource(database<<8 | number) }

// Each database has a process of its own, and some are far busier.
func TestAReaderOfSeveralDatabasesMissesNothing(t *testing.T) {
	dbs := memories(3)
	reader := startOn(t, dbs, roomy)
	var want, got []string
	var writers sync.WaitGroup
	for database := range dbs {
		p, each := startOn(t, dbs, roomy), 1+40*database
		for round := range 20 {
			want = append(want, slices.Repeat([]string{fmt.Sprint(database, round)}, each)...)
		}
		writers.Go(func() {
			for round := range 20 {
				p.send(sourceIn(database, round), repeated(each, fmt.Sprint(database, round))...)
			}
		})
	}
	written := make(chan struct{})
	go func() { writers.Wait(); close(written) }()
	for last := false; !last; {
		select {
		case <-written:
			last = true
		default:
		}
		for _, entry := range reader.consume("desk") {
			got = append(got, string(entry.Body))
		}
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the reader got %d of %d messages", len(got), len(want))
	}
}

func TestAChangedListOfDatabasesIsRefused(t *testing.T) {
	pair, lone, empty := memories(2), newMemory(), newMemory()
	startOn(t, pair, roomy)
	start(t, lone, roomy)
	for name, dbs := range map[string][]kv.DB{
		"longer": {pair[0], pair[1], empty}, "shorter": pair[:1], "swapped": {pair[1], pair[0]},
		"with one twice": {pair[0], pair[0]}, "that was one database": {lone, empty},
	} {
		_, err := Open(t.Context(), dbs, Options{Limits: roomy, Clocks: SystemClocks(), Logger: slog.New(slog.DiscardHandler)})
		if rows, _ := empty.size(); err == nil || !strings.Contains(err.Error(), "was made as database") || rows > 0 {
			t.Errorf("a list %s gave %v, and left %d rows in a new database", name, err, rows)
		}
	}
}

func TestAFileForManyStreamsIsStoredOnceInEachDatabase(t *testing.T) {
	dbs, content := memories(3), strings.Repeat("photo", 600_000)
	p := startOn(t, dbs, roomy)
	sources := []*source{sourceIn(0, 0)}
	p.send(sources[0])
	file := testkit.Must(p.ReplyFile(t.Context(), Draft{Stream: sources[0].id, Key: "key"}, "", int64(len(content)), strings.NewReader(content)))
	var drafts []Draft
	for i := range 50 {
		s := sourceIn(i%len(dbs), i)
		if drafts = append(drafts, Draft{Stream: s.id, Key: "key", File: &FileRef{Stream: sources[0].id, Ref: file}}); i > 0 {
			p.send(s)
			sources = append(sources, s)
		}
	}
	sendToAll := func() {
		for i, result := range p.ReplyAll(t.Context(), drafts) {
			if result.Err != nil || result.Ref.Number != 1 {
				t.Fatalf("stream %d gave %+v", i, result)
			}
		}
	}
	sendToAll()
	sendToAll()
	if held := p.status().Bytes; held/int64(len(content)) != int64(len(dbs)) {
		t.Errorf("the store holds %d bytes", held)
	}
	for _, s := range sources {
		reply, last := p.pending(s, 1)[0], message.Chunks(int64(len(content)))-1
		if piece := testkit.Must(p.Piece(t.Context(), s.id, reply.Position, last)); string(piece) != content[last*message.ChunkSize:] {
			t.Fatalf("a file ends in %.20q", piece)
		}
		testkit.Must(0, p.withdraw(s, 1))
	}
	sendToAll() // the keys are still known, though the file is gone
	if status := p.status(); status.Bytes != status.Remembered {
		t.Errorf("the status is %+v", status)
	}
}

func TestAFullDatabaseLeavesTheOthersTheirPartOfTheCapacity(t *testing.T) {
	limits := roomy
	limits.Capacity = 2 << 20
	p, large := startOn(t, memories(2), limits), make([]byte, 60_000)
	for database := range 2 {
		s := sourceIn(database, 0)
		for p.send(s, large).Refusal == 0 {
		}
		if held := int64(s.saved.Number) * int64(len(large)); held < limits.Capacity/3 || held > limits.Capacity/2 {
			t.Errorf("database %d took %d bytes", database, held)
		}
	}
}
