package embedded

import (
	"slices"
	"sync"

	"lanternpost/internal/base/kv"
)

// staged are the pieces that another log has put into slots ahead of their rows, by the address of their first byte.
// This is a prototype, which is not safe: see journal/cheap-replicas.md.
type staged struct {
	mu     sync.Mutex
	pieces map[*byte]*stagedPiece
}

type stagedPiece struct {
	pointer pieceRow
	adopted bool // a row names its slots
}

func (s *staged) find(pair kv.Pair, adopt bool) *stagedPiece {
	if !goesInSlots(pair) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	piece := s.pieces[&pair.Value[0]]
	if piece != nil && adopt {
		piece.adopted = true
	}
	return piece
}

// Stage syncs the pieces among some writes, and returns the writes with pointers in their place.
func (u *Unsynced) Stage(writes []kv.Pair) ([]kv.Pair, error) {
	p := &u.db.disk.pieces
	fresh := slices.DeleteFunc(slices.Clone(writes), func(pair kv.Pair) bool { return !goesInSlots(pair) || p.staged.find(pair, false) != nil })
	p.unread.Store(!u.served.Load())
	pointers, err := u.db.writePieces(new(placement), fresh)
	if err != nil {
		return nil, err
	} else if len(fresh) > 0 {
		p.Sync(p.Writes())
	}
	p.staged.mu.Lock()
	if p.staged.pieces == nil {
		p.staged.pieces = map[*byte]*stagedPiece{}
	}
	for i, pair := range fresh {
		p.staged.pieces[&pair.Value[0]] = &stagedPiece{pointer: pointers[i]}
	}
	p.staged.mu.Unlock()
	thin := slices.Clone(writes)
	for i, pair := range writes {
		if piece := p.staged.find(pair, false); piece != nil {
			thin[i] = kv.Pair{Key: pointerKey(pair.Key), Value: piece.pointer.encode()}
		}
	}
	return thin, nil
}

// Unstage forgets all staged pieces but those among some writes, and frees the slots that no row has taken.
func (u *Unsynced) Unstage(kept []kv.Pair) {
	p, left := &u.db.disk.pieces, map[*byte]*stagedPiece{}
	for _, pair := range kept {
		if piece := p.staged.find(pair, false); piece != nil {
			left[&pair.Value[0]] = piece
		}
	}
	p.staged.mu.Lock()
	defer p.staged.mu.Unlock()
	for address, piece := range p.staged.pieces {
		if left[address] == nil && !piece.adopted {
			p.Release(piece.pointer.slots)
		}
	}
	p.staged.pieces = left
}
