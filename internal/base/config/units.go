package config

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"lanternpost/internal/base/lazy"
)

// Rate is bits a second. Its text needs a unit: "20 Mbit/s", "20 Mbps" or "2.5 MB/s".
type Rate int64

// Size is bytes. Its text needs a unit: "500 GB" or "256 MiB".
type Size int64

// Duration is a time.Duration whose text may also count days: "90s", "1h30m" or "30d".
type Duration time.Duration

type unit struct {
	name  string
	value int64
}

// The units that print, largest first.
var (
	rateUnits    = []unit{{"Gbit/s", 1e9}, {"Mbit/s", 1e6}, {"kbit/s", 1e3}, {"bit/s", 1}}
	decimalUnits = []unit{{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"B", 1}}
	binaryUnits  = []unit{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}}
)

var prefixes = map[string]int64{
	"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12,
	"ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40,
}

const quantity = `(?i)^(\d{1,19}(?:\.\d{1,12})?)[\s\pZ]*([kmgt]i?)?`

var (
	ratePattern = lazy.Regexp(quantity + `(bits?|bytes?|b)(/s|/sec|ps)?$`)
	sizePattern = lazy.Regexp(quantity + `(?:bytes?|b)$`)
	daysPattern = lazy.Regexp(`^(\d{1,6})d(.*)$`)
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error {
	match := ratePattern().FindStringSubmatch(strings.TrimSpace(string(text)))
	if match == nil {
		return fmt.Errorf(`%q is not a rate: want a number and a unit, such as "20 Mbit/s" or "2.5 MB/s"`, text)
	}
	base, per := match[3], match[4]
	bits := int64(1)
	switch {
	case strings.HasPrefix(strings.ToLower(base), "bit"), base == "b" && per != "":
	case len(base) > 1, base == "B" && per == "/s", base == "B" && per == "ps":
		bits = 8
	default: // "20 MB" or "20 MBPS": a wrong guess would be out by a factor of eight
		return fmt.Errorf(`%q could mean bits or bytes: write it like "20 Mbit/s" or "2.5 MB/s"`, text)
	}
	return scale((*int64)(r), match[1], match[2], bits)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	match := sizePattern().FindStringSubmatch(strings.TrimSpace(string(text)))
	if match == nil {
		return fmt.Errorf(`%q is not a size: want a number and a unit, such as "500 GB" or "256 MiB"`, text)
	}
	return scale((*int64)(s), match[1], match[2], 1)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	rest := strings.ToLower(strings.Join(strings.Fields(string(text)), ""))
	if match := daysPattern().FindStringSubmatch(rest); match != nil {
		days, _ := strconv.Atoi(match[1])
		rest = strconv.Itoa(24*days) + "h" + match[2]
	}
	parsed, err := time.ParseDuration(rest)
	if err != nil || parsed < 0 {
		return fmt.Errorf(`%q is not a duration: want a number and a unit, such as "90s", "15m", "12h" or "30d"`, text)
	}
	*d = Duration(parsed)
	return nil
}

func scale(result *int64, number, prefix string, factor int64) error {
	value, _ := new(big.Rat).SetString(number)
	value.Mul(value, big.NewRat(factor*prefixes[strings.ToLower(prefix)], 1))
	whole := new(big.Int).Quo(value.Num(), value.Denom())
	if !whole.IsInt64() {
		return fmt.Errorf("%s%s is too large", number, prefix)
	}
	*result = whole.Int64()
	return nil
}

// MarshalText implements encoding.TextMarshaler, without rounding.
func (r Rate) MarshalText() ([]byte, error) { return exact(int64(r), rateUnits), nil }

// MarshalText implements encoding.TextMarshaler, without rounding.
func (s Size) MarshalText() ([]byte, error) { return exact(int64(s), s.units()), nil }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// String rounds to three digits, for people.
func (r Rate) String() string { return rounded(int64(r), rateUnits) }

// String rounds to three digits, for people.
func (s Size) String() string { return rounded(int64(s), s.units()) }

func (d Duration) String() string {
	const day = Duration(24 * time.Hour)
	if d > 0 && d%day == 0 {
		return fmt.Sprintf("%dd", int64(d/day))
	}
	return time.Duration(d).String()
}

// units picks the family that the size was most likely written in.
func (s Size) units() []unit {
	if s%1024 == 0 && s%1e6 != 0 {
		return binaryUnits
	}
	return decimalUnits
}

func exact(n int64, units []unit) []byte {
	u := largest(units, func(u unit) bool { return n%u.value == 0 })
	return fmt.Appendf(nil, "%d %s", n/u.value, u.name)
}

func rounded(n int64, units []unit) string {
	u := largest(units, func(u unit) bool { return n >= u.value })
	value, precision := float64(n)/float64(u.value), 100.0
	for limit := 10.0; value >= limit && precision > 1; limit *= 10 {
		precision /= 10
	}
	return strconv.FormatFloat(math.Round(value*precision)/precision, 'f', -1, 64) + " " + u.name
}

func largest(units []unit, fits func(unit) bool) unit {
	for _, u := range units {
		if fits(u) {
			return u
		}
	}
	return units[len(units)-1]
}
