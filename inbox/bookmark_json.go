package inbox

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"math/bits"
	"slices"
	"strings"
)

// In JSON, a stretch's ends are bitsMark and, in base64, the grain and then the steps between the ends, last first.
// Each step is in an exponential Golomb code, whose order follows the mean of those before. Zeros fill the last byte.

// bitsMark is not base64, so what knows only the varints refuses this form.
const bitsMark = "~"

const cursorBits = 53

var errDamagedEnds = errors.New("the bookmark's ends are damaged")

// stepMean is eight times the mean of the last few steps.
type stepMean Cursor

func (m stepMean) order() int { return bits.Len64(uint64(m) >> 4) }

func (m *stepMean) add(step Cursor) { *m += stepMean(step) - *m>>3 }

// MarshalJSON implements json.Marshaler.
func (e stretchEnds) MarshalJSON() ([]byte, error) {
	d, ends := e.unpack()
	coded, used, mean := []byte{byte(d.grain)}, 0, stepMean(0)
	for i, step := range slices.Backward(ends) {
		if i > 0 {
			step -= ends[i-1]
		}
		if step >= 1<<cursorBits {
			return nil, errDamagedEnds
		}
		code := uint64(step) + 1<<mean.order()
		for bit := 2*bits.Len64(code) - mean.order() - 2; bit >= 0; bit-- {
			if used%8 == 0 {
				coded = append(coded, 0)
			}
			coded[len(coded)-1] |= byte(code>>bit&1) << (7 - used%8)
			used++
		}
		mean.add(step)
	}
	return json.Marshal(bitsMark + base64.RawStdEncoding.EncodeToString(coded))
}

// UnmarshalJSON also takes the earlier forms: a list of the ends, and their varints in base64.
func (e *stretchEnds) UnmarshalJSON(text []byte) error {
	var list []Cursor
	if json.Unmarshal(text, &list) == nil {
		slices.Sort(list)
		*e = packEnds(byDatabase, list)
		return nil
	}
	var form string
	if json.Unmarshal(text, &form) != nil || !strings.HasPrefix(form, bitsMark) {
		return json.Unmarshal(text, (*[]byte)(e))
	}
	coded, err := base64.RawStdEncoding.DecodeString(form[len(bitsMark):])
	if err != nil || len(coded) == 0 {
		return errDamagedEnds
	}
	ends, err := decodeSteps(coded[1:])
	if err != nil {
		return err
	}
	slices.Reverse(ends)
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	*e = packEnds(divisors{grain: Cursor(coded[0])}, ends)
	return nil
}

func decodeSteps(coded []byte) (steps []Cursor, _ error) {
	var mean stepMean
	var code uint64
	zeros := 0
	for at := range 8 * len(coded) {
		if code = code<<1 | uint64(coded[at/8]>>(7-at%8)&1); code == 0 {
			zeros++
		} else if code >= 1<<cursorBits+1<<mean.order() {
			return nil, errDamagedEnds
		} else if bits.Len64(code) > zeros+mean.order() {
			step := Cursor(code - 1<<mean.order())
			steps, code, zeros = append(steps, step), 0, 0
			mean.add(step)
		}
	}
	if code != 0 || zeros >= 8 {
		return nil, errDamagedEnds
	}
	return steps, nil
}
