package message

// PrintsKept is how many of its last messages, and of its last files, a source can recognise.
const PrintsKept = 96

// fingerprint is enough of a position's hash to tell it from another, and too little to confirm a guess
// at the next message. Zero is none.
type fingerprint [4]byte

func printOf(position Position) fingerprint {
	return fingerprint(position.Hash[HashSize-len(fingerprint{}):])
}

// Prints are the fingerprints of the end of one history. Each position stands for all before it,
// so a store that has one of them has those too.
type Prints struct {
	Last uint64
	Ring [PrintsKept]fingerprint
}

// End makes position the last. Any numbers that it leaps over have no fingerprint.
func (p *Prints) End(position Position) {
	from, to := min(p.Last, position.Number), max(p.Last, position.Number)
	for i := range min(to-from, PrintsKept) {
		p.Ring[(from+1+i)%PrintsKept] = fingerprint{}
	}
	p.Last = position.Number
	p.set(position.Number, printOf(position))
}

func (p *Prints) covers(number uint64) bool {
	return number != 0 && number <= p.Last && p.Last-number < PrintsKept
}

func (p *Prints) set(number uint64, to fingerprint) {
	if p.covers(number) {
		p.Ring[number%PrintsKept] = to
	}
}

func (p *Prints) at(number uint64) fingerprint {
	if !p.covers(number) {
		return fingerprint{}
	}
	return p.Ring[number%PrintsKept]
}
