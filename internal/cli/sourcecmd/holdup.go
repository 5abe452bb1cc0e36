package sourcecmd

import (
	"fmt"
	"io"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/base/inert"
)

// RepeatHoldup is the least time between two lines about the same kind of wait.
const RepeatHoldup = time.Minute

// HoldupWords has what a source is waiting for, and what it can do.
var HoldupWords = map[lanternpost.Awaited][2]string{
	lanternpost.AwaitsDirectory: {"the list of relays", "Check your connection, and that your network file is the newsroom's latest"},
	lanternpost.AwaitsLine:      {"your connection", "Data is queueing between you and the network. Keep waiting, or try a faster connection"},
	lanternpost.AwaitsEntry:     {"your entry to the network", "Check your connection, or try another"},
	lanternpost.AwaitsCircuit:   {"a circuit through the network", "Some relays are slow or down, which mostly passes by itself"},
	lanternpost.AwaitsInbox:     {"the inbox to answer", "It may be down, or its address wrong"},
	lanternpost.AwaitsRoom:      {"room at the inbox", "Keep waiting, or try again later"},
	lanternpost.AwaitsReceipt:   {"the inbox's receipt", "Nothing counts as saved until you see \"Saved\""},
	lanternpost.AwaitsReply:     {"the rest of the replies", "The inbox keeps them if you stop"},
}

// holdups says what a command is waiting for. It is safe for concurrent use.
type holdups struct {
	to io.Writer

	mu     sync.Mutex
	saidAt map[lanternpost.Awaited]time.Time
}

func (h *holdups) tell(holdup lanternpost.Holdup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	words, waits := HoldupWords[holdup.Awaits]
	if !waits || time.Since(h.saidAt[holdup.Awaits]) < RepeatHoldup {
		return
	}
	if h.saidAt[holdup.Awaits] = time.Now(); holdup.Problem != nil {
		words[0] += fmt.Sprintf(" (%s)", inert.Line(plainWords.Replace(holdup.Problem.Error())))
	}
	clearProgress()
	fmt.Fprintf(h.to, "Still waiting for %s. %s.\n", words[0], words[1])
}
