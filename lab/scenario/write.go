package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const hostColumns = "name,kind,mbit,region,loss_percent,entry,exit"

// Write stores the scenario in dir, which it creates if needed.
func (s *Scenario) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writeTable(filepath.Join(dir, "hosts.csv"), hostColumns+",zone?", s.Hosts, func(h Host) []string { return append(formatHost(h), h.Zone) }),
		writeTable(filepath.Join(dir, "delays.csv"), "from,to,one_way_ms", s.Delays, func(d Delay) []string {
			return []string{d.From, d.To, formatMillis(d.OneWay)}
		}),
		writeTable(filepath.Join(dir, "streams.csv"), "stream,user,client,destination,opens_at_ms", s.Streams, func(t Stream) []string {
			return []string{t.Name, t.User, s.Hosts[t.Client].Name, s.Hosts[t.Destination].Name, formatMillis(t.OpensAt)}
		}),
		writeTable(filepath.Join(dir, "sends.csv"), "at_ms,stream,bytes,reply_bytes,reply_after_ms?", s.Sends, func(m Send) []string {
			return []string{formatMillis(m.At), s.Streams[m.Stream].Name, strconv.Itoa(m.Bytes), strconv.Itoa(m.ReplyBytes), unlessZero(formatMillis(m.ReplyAfter))}
		}),
		writeTable(filepath.Join(dir, "trunks.csv"), "trunk,host,buffer_ms,mbit?", s.Trunks, func(t Trunk) []string {
			return []string{t.Name, s.Hosts[t.Host].Name, formatMillis(t.Buffer), unlessZero(formatNumber(t.Mbit))}
		}),
		writeTable(filepath.Join(dir, "faults.csv"), "at_ms,action,host,value", s.Faults, func(f Fault) []string {
			value := ""
			if f.Action == Cap || f.Action == Narrow || f.Action == Loss || f.Action == Reorder {
				value = formatNumber(f.Value)
			}
			return []string{formatMillis(f.At), string(f.Action), s.Hosts[f.Host].Name, value}
		}),
	)
}

func formatHost(h Host) []string {
	yesNo := map[bool]string{true: "yes", false: "no"}
	return []string{h.Name, string(h.Kind), formatNumber(h.Mbit), h.Region, formatNumber(h.LossPercent), yesNo[h.Entry], yesNo[h.Exit]}
}

func unlessZero(number string) string {
	if number == "0" {
		return ""
	}
	return number
}

func formatNumber(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

func formatMillis(d time.Duration) string {
	return formatNumber(float64(d) / float64(time.Millisecond))
}
