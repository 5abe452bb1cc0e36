package page

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
)

const digestPiece = 4 << 20

// digest is a chain of hashes over a file's pieces, since a browser can hash only what it holds whole. page.js makes the same.
type digest struct {
	chain  [sha256.Size]byte
	piece  hash.Hash // of the chain and the unfinished piece, or nil
	filled int
}

func (d *digest) add(content []byte) {
	for len(content) > 0 {
		if d.piece == nil {
			d.piece = sha256.New()
			d.piece.Write(d.chain[:])
		}
		n, _ := d.piece.Write(content[:min(len(content), digestPiece-d.filled)])
		if content, d.filled = content[n:], d.filled+n; d.filled == digestPiece {
			d.endPiece()
		}
	}
}

func (d *digest) endPiece() {
	if d.piece != nil {
		*d = digest{chain: [sha256.Size]byte(d.piece.Sum(nil))}
	}
}

func (d *digest) sum() string {
	d.endPiece()
	return hex.EncodeToString(d.chain[:])
}
