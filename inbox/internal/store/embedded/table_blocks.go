package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
)

var keySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16) // as Pebble's options have it

// tableBlock is a block of rows, with its trailer. It shares the memory of its table.
type tableBlock []byte

func blocksOf(table []byte) (blocks []tableBlock, _ error) {
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(&keySchema)})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	} else if !layout.Format.BlockColumnar() || len(layout.ValueBlock) > 0 {
		return nil, errors.New("a table has an unknown layout")
	}
	for _, at := range layout.Data {
		end := at.Offset + at.Length + block.TrailerLen
		if end > uint64(len(table)) {
			return nil, errors.New("a table has lost part of its length")
		}
		blocks = append(blocks, table[at.Offset:end])
	}
	return blocks, nil
}

func (b tableBlock) split() (stored []byte, compression block.CompressionIndicator) {
	end := len(b) - block.TrailerLen
	return b[:end], block.CompressionIndicator(b[end])
}

func (b tableBlock) dueTrailer() []byte {
	stored, compression := b.split()
	sum := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	trailer := block.MakeTrailer(byte(compression), sum.Checksum(stored, byte(compression)))
	return trailer[:]
}

// unpack returns a copy of its content, or nil if it is damaged.
func (b tableBlock) unpack() (content []byte) {
	switch stored, compression := b.split(); {
	case !bytes.HasSuffix(b, b.dueTrailer()):
	case compression == block.NoCompressionIndicator:
		content = bytes.Clone(stored)
	case compression == block.SnappyCompressionIndicator:
		content, _ = snappy.Decode(nil, stored) // nil says enough
	}
	return content
}

// repack gives it other content of the same length, and reports whether that fits.
func (b tableBlock) repack(content []byte) bool {
	stored, compression := b.split()
	packed := content
	if compression == block.SnappyCompressionIndicator {
		packed = snappyOfSize(content, len(stored))
		if read, _ := snappy.Decode(nil, packed); !bytes.Equal(read, content) || len(packed) != len(stored) {
			return false
		}
	}
	copy(stored, packed)
	copy(b[len(stored):], b.dueTrailer())
	return true
}

// literalTags are all of Snappy's ways to announce one literal byte.
var literalTags = [][]byte{{0}, {60 << 2, 0}, {61 << 2, 0, 0}, {62 << 2, 0, 0, 0}, {63 << 2, 0, 0, 0, 0}}

// snappyOfSize returns nil if content needs more. It uses up what is spare by spelling out the first bytes.
func snappyOfSize(content []byte, size int) []byte {
	packed := binary.AppendUvarint(nil, uint64(len(content)))
	for spelt := 0; spelt < len(content); {
		rest := s2.EncodeSnappyBest(nil, content[spelt:])[len(binary.AppendUvarint(nil, uint64(len(content)-spelt))):]
		forTags := size - len(packed) - spelt - len(rest)
		if forTags < spelt {
			break
		} else if forTags > spelt*len(literalTags) {
			spelt = max(spelt+1, forTags/(1+len(literalTags)))
			continue
		}
		for i, literal := range content[:spelt] {
			tag := literalTags[forTags/(spelt-i)-1]
			packed, forTags = append(append(packed, tag...), literal), forTags-len(tag)
		}
		return slices.Concat(packed, rest)
	}
	return nil
}

// rowsIn yields the rows of a block's content. A key lasts only until the next, and a value is part of the content.
func rowsIn(content []byte) iter.Seq2[pebble.InternalKey, []byte] {
	return func(yield func(pebble.InternalKey, []byte) bool) {
		if content == nil {
			return
		}
		var decoder colblk.DataBlockDecoder
		var rows colblk.DataBlockIter
		decoder.Init(&keySchema, content)
		rows.InitOnce(&keySchema, pebble.DefaultComparer, nil)
		_ = rows.Init(&decoder, block.NoTransforms) // which has no way to fail
		for row := rows.First(); row != nil && yield(row.K, row.InPlaceValue()); {
			row = rows.Next()
		}
	}
}
