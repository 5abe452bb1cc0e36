package link

import (
	"cmp"
	"maps"
	"slices"

	"lanternpost/internal/transport/cell"
)

// A cell that its path cannot carry goes as two Pieces, each repaired by itself. They hold the cell
// as a packet would. The head has an even number in place of a circuit, and the tail the next.
const (
	headSize       = basePacket - sealedSize - cell.HeaderSize
	tailsPerPacket = (basePacket - sealedSize) / (2*cell.HeaderSize + cell.MaxBody - headSize)
	mostPieces     = 4096 // that wait for their other half: on a fast line, for a round trip after each loss
)

// sizeOnLink is the room that a cell takes in a packet, once it may have been cut.
func sizeOnLink(c *cell.Cell) int {
	if c.Piece != 0 {
		return cell.HeaderSize + headSize
	}
	return c.WireSize()
}

func encode(packet []byte, c *cell.Cell) []byte {
	if c.Piece == 0 {
		return c.Encode(packet)
	}
	packet = cell.Header{Circuit: c.Piece, Kind: cell.Piece, Bulk: c.Bulk, Precedence: c.Precedence}.Append(packet, headSize)
	return c.Encode(packet)[:len(packet)+headSize]
}

// cut makes c stand for its head, and queues its tail. The cell stays whole, so that it can still be rescued.
func (l *Link) cut(c *cell.Cell) {
	e, out := l.endpoint, &l.out
	out.lastPiece = max(out.lastPiece+2, 2)
	whole := c.Encode(e.packet())
	tail := e.Cells.New(cell.Piece, out.lastPiece+1).Append(whole[headSize:]...)
	c.Piece, tail.Bulk, tail.Precedence = out.lastPiece, c.Bulk, c.Precedence
	if c.Bulk {
		out.tails.Push(tail)
	} else {
		l.holdChat(1)
		out.first[Chat].PushFront(tail)
	}
}

// join takes a Piece, and returns the cell that it completes, or nil.
func (l *Link) join(piece *cell.Cell) *cell.Cell {
	pool, in := &l.endpoint.Cells, &l.in
	other := in.pieces[piece.Circuit^1]
	if other == nil {
		l.keepPiece(piece)
		return nil
	}
	head, tail := other, piece
	delete(in.pieces, other.Circuit)
	if piece.Circuit%2 == 0 {
		head, tail = tail, head
	}
	var buffer [2 * cell.MaxBody]byte
	whole, _ := pool.Decode(append(append(buffer[:0], head.Body()...), tail.Body()...))
	pool.Free(head)
	pool.Free(tail)
	return whole
}

// keepPiece keeps one for its other half. If too many wait, it drops the oldest eighth.
func (l *Link) keepPiece(piece *cell.Cell) {
	pool, in := &l.endpoint.Cells, &l.in
	if in.pieces[piece.Circuit] != nil {
		pool.Free(piece)
		return
	}
	if len(in.pieces) >= min(mostPieces, 2*tailsPerPacket+pool.Allowance()) {
		oldestFirst := slices.SortedFunc(maps.Keys(in.pieces), func(a, b uint32) int { return cmp.Compare(int32(a-piece.Circuit), int32(b-piece.Circuit)) })
		for _, number := range oldestFirst[:len(oldestFirst)/8+1] {
			pool.Free(in.pieces[number])
			delete(in.pieces, number)
		}
	}
	if in.pieces == nil {
		in.pieces = map[uint32]*cell.Cell{}
	}
	in.pieces[piece.Circuit] = piece
}

// agePieces drops those that have waited for more than so many sweeps. A repeat leaves such a one.
func (l *Link) agePieces(sweeps uint8) {
	maps.DeleteFunc(l.in.pieces, func(_ uint32, piece *cell.Cell) bool {
		piece.Losses++
		old := piece.Losses > sweeps
		if old {
			l.endpoint.Cells.Free(piece)
		}
		return old
	})
	if len(l.in.pieces) == 0 {
		l.in.pieces = nil
	}
}
