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

func (p *Prints) has(position Position) bool {
	own := p.at(position.Number)
	return own != fingerprint{} && own == printOf(position)
}

// Lacking says which places of a Prints' Ring have a fingerprint that a store lacks.
type Lacking [PrintsKept]bool

// Check compares the fingerprints with the hashes that a store knows of. holds has the say on each that matches,
// and forgotten on the number of each that is then left.
func (p *Prints) Check(known []Hash, holds func(Hash) bool, forgotten func(number uint64) bool) (lacking Lacking) {
	wanted := map[fingerprint]bool{}
	for _, own := range p.Ring {
		wanted[own] = own != fingerprint{}
	}
	for _, hash := range known {
		if their := printOf(Position{Hash: hash}); wanted[their] && holds(hash) {
			wanted[their] = false
		}
	}
	for number := p.Last; p.covers(number); number-- {
		lacking[number%PrintsKept] = wanted[p.at(number)] && !forgotten(number)
	}
	return lacking
}

// drop forgets the fingerprints that a store lacks, and returns the lowest of their numbers, or 0.
func (p *Prints) drop(lacking Lacking) (first uint64) {
	for number := p.Last; p.covers(number); number-- {
		if lacking[number%PrintsKept] {
			p.set(number, fingerprint{})
			first = number
		}
	}
	return first
}
