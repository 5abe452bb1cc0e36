package main

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// recipe returns the manual's command that holds a text, with the fleet's addresses for the names in1, in2 and so on.
func (f *fleet) recipe(text string, more ...string) string {
	for place, address := range f.peers {
		more = append(more, "in"+string(rune('1'+place)), address)
	}
	return strings.TrimSpace(strings.NewReplacer(append([]string{"in4.join", "in4.join"}, more...)...).Replace(f.machines[0].says(text)))
}

func (f *fleet) awaitMoves() { f.machines[0].shell(here("timeout 120 sh", f.recipe("moves *none"))) }

// add gives the fleet another machine.
func (f *fleet) add(zone string) {
	first, address := f.machines[0], testkit.ServerAddress()
	fresh := *first
	fresh.dir, f.machines, f.peers = first.TempDir(), append(f.machines, &fresh), append(f.peers, address)
	first.shell("umask 022", f.recipe("peer add", "in4", address+" --zone "+zone), `test "$(stat -c %a in4.join)" = 600`, "mv in4.join "+fresh.dir)
	fresh.shell(f.recipe("join in4", " && ", " --listen "+testkit.ServerAddress()+" --api "+testkit.ServerAddress()+" && "))
	f.start(len(f.machines) - 1)
	f.awaitMoves()
}

func TestTheManualsStepsForMovesLoseNothing(t *testing.T) {
	t.Parallel()
	first := newOperator(t)
	first.dir = testkit.QuietDir(t)
	f := newFleet(first)
	first.page += manualPages(t)["docs/moves.md"]
	first.address = first.shell(f.recipe("in1=east") + " --shards 6 --heal-after 5s --address " + testkit.ServerAddress() + " --api " + testkit.ServerAddress())
	f.replace(1, first)
	f.replace(2, first)
	for place := range f.machines {
		f.start(place)
	}
	first.shell("lanternpost inbox --dir tips resume --empty")
	f.awaitMoves()
	first.send("one")
	holds := func(place int, zone, count string) {
		t.Helper()
		first.awaitStatus(f.peers[place] + " in " + zone + ": active; holds " + count + " shards")
	}

	f.add("south")
	first.shell(f.recipe("peer zone", "in1", f.peers[3], "east", "west"))
	f.awaitMoves()
	holds(1, "west", "3")
	holds(3, "west", "3")

	f.machines[1].stopInbox()
	holds(3, "west", "6")
	f.start(1)
	holds(1, "west", "3")
	f.awaitMoves()

	if refusal := first.shell("! " + f.recipe("peer remove", "in2", f.peers[2])); !strings.Contains(refusal, "two zones") {
		t.Errorf("the last machine of a zone: %s", refusal)
	}
	first.shell(f.recipe("peer remove"))
	f.awaitMoves()
	holds(3, "west", "6")
	f.machines[1].shell("timeout 120 sh -c 'while ls tips/store | grep shard; do sleep 0.2; done'")

	moved := testkit.ServerAddress()
	f.machines[2].stopInbox()
	first.shell(f.recipe("peer address", "in5", moved), "cp tips/peers.map "+f.machines[2].dir+"/tips")
	f.peers[2] = moved
	f.start(2)
	f.awaitMoves()
	f.machines[3].wantTexts("one")
}
