package embedded

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"
)

// infer does without the witness's file. No write was torn if the newest log was closed. Nor was
// one that another follows, since each is synced before the next begins.
func (w *witness) infer(manifest string) (lengths, error) {
	names, err := w.files.List(w.dir)
	logs, inferred := slices.DeleteFunc(names, func(name string) bool { return !isLog(name) }), lengths{}
	if len(logs) == 0 || manifest == "" {
		return inferred, err
	}
	newest := slices.MaxFunc(logs, func(a, b string) int { return cmp.Compare(fileNumber(a), fileNumber(b)) })
	end, err := w.tail(w.files.PathJoin(w.dir, newest), trailerBytes)
	if err != nil {
		return nil, err
	}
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
		} else if closed || holdsLaterRecord(name, rest) {
			inferred[name] = info.Size()
		}
	}
	return inferred, nil
}

// holdsLaterRecord reports whether another record begins after the one that rest begins with.
//
// A record is in chunks, each with a checksum, a length of two bytes, a kind, and in a log that log's number and eight more
// bytes. Pebble's reader cannot look for one.
func holdsLaterRecord(name string, rest []byte) bool {
	header, only, first := 7, byte(1), byte(2)
	if isLog(name) {
		header, only, first = 19, 9, 10
	}
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	for at := header; at+header <= len(rest); at++ { // less than a header may pad a block
		chunk := rest[at:]
		end := header + int(binary.LittleEndian.Uint16(chunk[4:]))
		if chunk[6] != only && chunk[6] != first || end > len(chunk) || isLog(name) && binary.LittleEndian.Uint32(chunk[7:]) != uint32(fileNumber(name)) {
			continue
		}
		if binary.LittleEndian.Uint32(chunk) == bits.RotateLeft32(crc32.Checksum(chunk[6:end], castagnoli), -15)+0xa282ead8 {
			return true
		}
	}
	return false
}
