package main

import "fmt"

// A check is some rules, the faults that they face, and bounds. Leases, pairs and successive faults are unlimited.
type check struct {
	name   string
	mutant mutant
	want   verdict

	disks    bool // may be old or empty
	memories bool // machines may go back with theirs
	operator bool // may have two go on without the third, if one of them has every commit

	successions bool // a leaver may hand its seat over. A log has one warning at most, which does not count towards its length.
	unharmed    bool // nobody restarts, goes out or pairs, and any one machine may then die

	terms         uint8
	length, moves int
	tableBits     int // a table has 2^tableBits places, of 12 bytes each

	// Each of these leaves out some states, so that greater bounds can be searched.
	prompt bool // answers are used at once or never, so an election and a commit are one step each
	inARow bool // a leader of the latest roster appends nothing else while a move is left
	begun  bool // the search starts as A and B have committed a move of C's seat
	warned bool // it starts as A has appended a warning about C's seat
}

// sized names a check by its terms, the length of its logs, and its moves.
func sized(name string, terms uint8, length, moves, tableBits int, c check) check {
	c.name, c.terms, c.length, c.moves, c.tableBits = fmt.Sprintf("%s/%dx%dx%d", name, terms, length, moves), terms, length, moves, tableBits
	return c
}

func flaw(m mutant, want verdict, terms uint8, length, moves int, c check) check {
	c.mutant, c.want = m, want
	return sized("mutant/"+string(m), terms, length, moves, 20, c)
}

// slow keeps a mutant that takes millions of states out of the tests.
func slow(c check) check {
	c.name, c.tableBits = "long/"+c.name, 26
	return c
}

func checks() []check {
	calm, disks, memories := check{prompt: true}, check{disks: true, prompt: true}, check{memories: true, prompt: true}
	moved, operator := check{disks: true, prompt: true, begun: true}, check{disks: true, operator: true, prompt: true}
	warned := func(c check) check {
		c.successions, c.warned = true, true
		return c
	}
	unharmed := check{successions: true, unharmed: true}
	return []check{
		flaw(noFloor, lost, 2, 1, 0, disks),
		flaw(endlessLease, lost, 2, 1, 0, memories),
		flaw(oneVote, lost, 2, 2, 0, memories),
		flaw(hearNobody, lost, 2, 1, 0, memories),
		flaw(noDigests, lost, 1, 2, 1, memories),
		flaw(noLeap, twoLeaders, 2, 1, 0, operator),
		flaw(keepTerm, lost, 2, 2, 0, memories),
		flaw(keepHearing, lost, 2, 1, 0, check{memories: true}),
		flaw(tellEarly, unhealed, 1, 1, 0, check{disks: true}),
		flaw(voteUnheard, lost, 2, 1, 0, memories),
		flaw(answerBehind, stale, 1, 2, 0, memories),
		flaw(hearAnything, lost, 2, 2, 0, check{memories: true}),
		slow(flaw(belowAFloor, lost, 2, 3, 1, memories)),
		flaw(byDecree, lost, 1, 1, 1, disks),
		flaw(feedLeaver, lost, 1, 1, 1, check{disks: true}),
		flaw(askLeaver, twoLeaders, 2, 2, 1, moved),
		flaw(neverAside, stuck, 1, 1, 1, calm),
		flaw(asideForAny, stuck, 2, 2, 1, calm),
		flaw(asideForOwn, stuck, 2, 2, 1, calm),
		flaw(asideIfServed, stuck, 1, 1, 1, calm),
		flaw(anyRoster, lost, 2, 2, 1, moved),
		flaw(keepGreetings, lost, 2, 2, 1, moved),
		flaw(greetEarly, lost, 2, 2, 1, moved),
		flaw(oneStayer, lost, 2, 2, 1, check{memories: true, prompt: true, begun: true}),
		flaw(dropPair, unhealed, 1, 1, 1, calm),
		flaw(unwarned, lost, 2, 2, 1, warned(memories)),
		slow(flaw(abandonInTerm, lost, 2, 3, 1, warned(memories))),
		slow(flaw(pairUnasked, twoLeaders, 2, 2, 1, warned(disks))),
		slow(flaw(comeInUnasked, lost, 2, 2, 1, warned(disks))),
		slow(flaw(comeInFirst, lost, 2, 2, 1, warned(disks))),
		flaw(neverRelease, halts, 1, 1, 1, unharmed),
		slow(flaw(electInPair, twoLeaders, 2, 2, 1, warned(disks))),
		flaw(releaseForAny, lost, 2, 2, 1, warned(memories)),
		flaw(stayersGoOut, halts, 1, 1, 1, unharmed),
		flaw(noWill, halts, 1, 1, 1, unharmed),
		slow(flaw(endlessWill, lost, 2, 2, 1, warned(memories))),
		slow(flaw(willNoFloor, lost, 2, 2, 1, warned(memories))),
		slow(flaw(inheritAgain, lost, 2, 2, 1, warned(memories))),
		slow(flaw(anyStayer, lost, 2, 2, 1, warned(disks))),

		sized("quick/succession", 1, 3, 1, 20, unharmed),
		sized("quick/disks", 1, 1, 1, 19, check{disks: true}),
		sized("quick/memories", 1, 2, 1, 20, memories),
		sized("quick/operator", 1, 1, 1, 19, operator),
		sized("quick/two-moves", 2, 2, 2, 20, check{prompt: true, begun: true}),

		sized("long/succession/disks", 2, 2, 1, 30, warned(disks)),
		sized("long/succession/memories", 2, 2, 1, 27, warned(memories)),
		sized("long/succession/late/disks", 1, 2, 1, 28, warned(check{disks: true})),
		sized("long/succession/late/memories", 1, 2, 1, 28, warned(check{memories: true})),
		sized("long/succession/two-moves", 2, 3, 2, 28, check{successions: true, prompt: true}),
		sized("long/disks", 2, 2, 2, 27, check{disks: true}),
		sized("long/memories", 2, 2, 2, 27, check{memories: true}),
		sized("long/operator", 2, 2, 2, 27, operator),
		sized("long/in-a-row/disks", 3, 3, 2, 28, check{disks: true, prompt: true, begun: true, inARow: true}),
		sized("long/in-a-row/memories", 3, 3, 2, 29, check{memories: true, prompt: true, begun: true, inARow: true}),
	}
}
