package message

// A file's position has only its ID, and under one key two copies of the store can hold different content. So the second
// half of a file's fingerprint has its Seal mixed in, and the source, which knows other files only by ID, goes by the first.

// Seal is a digest of a finished attachment's content under a secret of the inbox. A source cannot work it out, so its state
// confirms no guess at the file. An inbox of an earlier release gives none, which is zero.
type Seal [2]byte

func (f fingerprint) sealed(seal Seal) fingerprint {
	return fingerprint{f[0], f[1], f[2] ^ seal[0], f[3] ^ seal[1]}
}

func (f fingerprint) firstHalf() [2]byte { return [2]byte(f[:]) }

func (p *Prints) hasFile(file Position) bool {
	own := p.at(file.Number)
	return own != fingerprint{} && own.firstHalf() == printOf(file).firstHalf()
}

// setFile leaves the seal that a file has, unless it is given one.
func (p *Prints) setFile(file Position, seal Seal) {
	if seal != (Seal{}) || !p.hasFile(file) {
		p.set(file.Number, printOf(file).sealed(seal))
	}
}

// swapInto is for a file that a store holds in the place of another. That one takes the place which the file had, so it is not forgotten.
func (p *Prints) swapInto(file Position) {
	other := p.at(file.Number)
	if other == (fingerprint{}) || file.Number == p.Last || p.hasFile(file) {
		return
	}
	for number := p.Last - 1; p.covers(number); number-- { // the store has the last in its place
		if p.hasFile(Position{Number: number, Hash: file.Hash}) {
			p.set(file.Number, p.at(number))
			p.set(number, other)
			return
		}
	}
}

// endFiles is End, but leaves the seal that the file has.
func (p *Prints) endFiles(file Position) {
	own := p.at(file.Number)
	p.End(file)
	p.set(file.Number, own)
	p.setFile(file, Seal{})
}

// Lacking says which places of a Prints' Ring have a fingerprint that a store lacks.
type Lacking [PrintsKept]bool

// Findings are what a store says of the files in a Prints' Ring. It may neither lack a file nor have a place for it,
// if the file has no fingerprint, or is so old that the store may have forgotten it.
type Findings struct {
	Lacks  Lacking
	Places [PrintsKept]uint32 // among the store's own finished attachments
}

// Check looks for the files among the IDs that a store knows of. find returns the place of one that is finished, or zero.
// forgotten has the say on the number of each file that is then left.
func (p *Prints) Check(known []Hash, find func(Hash) (place uint64, _ Seal), forgotten func(number uint64) bool) (found Findings) {
	wanted := map[[2]byte]bool{}
	for _, own := range p.Ring {
		if own != (fingerprint{}) {
			wanted[own.firstHalf()] = true
		}
	}
	places := map[fingerprint]uint32{}
	for _, id := range known {
		if their := printOf(Position{Hash: id}); !wanted[their.firstHalf()] {
			continue
		} else if place, seal := find(id); place != 0 {
			places[their], places[their.sealed(seal)] = uint32(place), uint32(place)
		}
	}
	for number := p.Last; p.covers(number); number-- {
		if own, i := p.at(number), number%PrintsKept; own != (fingerprint{}) {
			found.Places[i] = places[own]
			found.Lacks[i] = places[own] == 0 && !forgotten(number)
		}
	}
	return found
}

// placeOf returns where a store was found to hold a file, or zero.
func (p *Prints) placeOf(number uint64, found *Findings) uint64 {
	if p.at(number) == (fingerprint{}) {
		return 0
	}
	return uint64(found.Places[number%PrintsKept])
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
