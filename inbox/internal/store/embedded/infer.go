package embedded

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"math/bits"
	"slices"
)

// infer does without the witness's file. No write was torn if the newest log was closed. Nor was
// one that another follows, since each is synced before the next begins. A kill only cuts a write
// short. A power cut can also garble it, but so can damage, and that counts as damage.
func (w *witness) infer(manifest string) (lengths, error) {
	names, err := w.files.List(w.dir)
	logs, inferred := slices.DeleteFunc(names, func(name string) bool { return !isLog(name) }), lengths{}
	if err != nil || manifest == "" {
		return inferred, err
	} else if len(logs) == 0 { // each is made before the last is removed
		return nil, damaged(w.files.PathJoin(w.dir, "*.log"), "is missing")
	}
	newest := slices.MaxFunc(logs, func(a, b string) int { return cmp.Compare(fileNumber(a), fileNumber(b)) })
	end, err := w.tail(w.files.PathJoin(w.dir, newest), math.MaxInt64)
	if err != nil {
		return nil, err
	}
	end = trimFiller(0, end)
	logBytes := int64(len(end))
	end = end[max(0, len(end)-trailerBytes):]
	closed := len(end) == trailerBytes && [6]byte(end) == [6]byte{} && binary.LittleEndian.Uint32(end[7:]) == uint32(fileNumber(newest)+1)
	for _, name := range []string{newest, manifest} {
		path := w.files.PathJoin(w.dir, name)
		info, err := w.files.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, damaged(path, "is missing")
		} else if err != nil {
			return nil, err
		}
		whole, err := w.wholeBytes(name)
		if err != nil {
			return nil, err
		}
		rest, err := w.tail(path, info.Size()-whole)
		if err != nil {
			return nil, err
		} else if closed || holdsLaterRecord(name, whole, rest) || !isCutShort(name, whole, rest) {
			if inferred[name] = info.Size(); name == newest {
				inferred[name] = logBytes
			}
		}
	}
	w.unchecked = !closed
	return inferred, nil
}

// blockBytes is the size of a block of a log or a manifest. No chunk spans two, and less than a header may pad one.
const blockBytes = 32 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A record is in chunks. A header has a checksum, a length of two bytes and a kind. In a store's first
// log it also has that log's number, and in later logs eight more bytes. Each form has four kinds.
const mostHeader = 19

var headerBytes = [...]int{7, 11, mostHeader}

// chunk is the rest of a file, from a place that has room for any header.
type chunk struct {
	file  string
	bytes []byte
}

// end returns the chunk's size, or 0 if its header is not of this file.
func (c chunk) end() int {
	form := int(c.bytes[6]-1) / 4
	if form >= len(headerBytes) || isLog(c.file) != (form > 0) || form > 0 && binary.LittleEndian.Uint32(c.bytes[7:]) != uint32(fileNumber(c.file)) {
		return 0
	}
	return headerBytes[form] + int(binary.LittleEndian.Uint16(c.bytes[4:]))
}

func (c chunk) beginsRecord() bool { return (c.bytes[6]-1)%4 < 2 }

func (c chunk) hasChecksum(sum uint32) bool {
	return binary.LittleEndian.Uint32(c.bytes) == bits.RotateLeft32(sum, -15)+0xa282ead8
}

func (c chunk) isWhole() bool {
	return c.end() > 0 && c.end() <= len(c.bytes) && c.hasChecksum(crc32.Checksum(c.bytes[6:c.end()], castagnoli))
}

// endsAnywhere reports whether it would be whole with some length, which the checksum does not cover.
func (c chunk) endsAnywhere() bool {
	for at, sum := 6, uint32(0); at < len(c.bytes); at++ {
		if sum = crc32.Update(sum, castagnoli, c.bytes[at:at+1]); c.hasChecksum(sum) {
			return true
		}
	}
	return false
}

// holdsLaterRecord reports whether another record begins after the one that rest begins with. Pebble's reader cannot look for one.
func holdsLaterRecord(name string, offset int64, rest []byte) bool {
	for at := padding(offset, rest) + 1; at+mostHeader <= len(rest); at++ {
		if c := (chunk{name, rest[at:]}); c.beginsRecord() && c.isWhole() {
			return true
		}
	}
	return false
}

// isCutShort reports whether rest, which is a file from an offset on, is right as far as it goes, or up to a sector that is still filler.
func isCutShort(name string, offset int64, rest []byte) bool {
	for {
		skip := padding(offset, rest)
		if offset, rest = offset+int64(skip), rest[skip:]; len(rest) < mostHeader { // which no whole write is
			return true
		}
		c := chunk{name, rest}
		if c.isWhole() {
			offset, rest = offset+int64(c.end()), rest[c.end():]
			continue
		}
		// A log that was closed has its trailer before the filler.
		unbegun := isFiller(offset, rest[:trailerBytes]) || isFiller(offset+trailerBytes, rest[trailerBytes:mostHeader]) || showsFiller(offset, rest, mostHeader)
		unfinished := c.end() <= roomInBlock(offset) && (c.end() > len(rest) || showsFiller(offset, rest, c.end()))
		return unbegun || unfinished && !c.endsAnywhere()
	}
}

func roomInBlock(offset int64) int { return blockBytes - int(offset%blockBytes) }

// padding returns how many zeros fill the block that rest begins in.
func padding(offset int64, rest []byte) int {
	end := rest[:min(roomInBlock(offset), len(rest))]
	if roomInBlock(offset) >= mostHeader || len(bytes.Trim(end, "\x00")) > 0 {
		return 0
	}
	return len(end)
}
