package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

var authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// item encodes a signed consensus of relays on one side, and returns its hash too.
func item(epoch uint64, parent [32]byte, side position, weights ...uint64) ([]byte, [32]byte) {
	start := slices.Concat(binary.BigEndian.AppendUint64([]byte{1}, epoch), make([]byte, 12), parent[:])
	body := append(slices.Clone(start), 0, 0, byte(len(weights)))
	for i, weight := range weights {
		body = slices.Concat(body, []byte{byte(i)}, make([]byte, 63), []byte{byte(side) * 16}, make([]byte, 8))
		body = append(binary.AppendUvarint(body, weight), 0)
	}
	digest := sha256.Sum256(body)
	header := append(start, digest[:]...)
	signature, _ := authority.Sign(nil, header, &ed25519.Options{Context: "lanternpost consensus 1"})
	return slices.Concat([]byte{0, headerSize + signatureSize}, header, authority[32:33], signature,
		binary.BigEndian.AppendUint32(nil, uint32(len(body))), body), sha256.Sum256(header)
}

func message(kind Kind, number uint64, digest string) Event {
	return Event{Kind: kind, Host: "inbox", Stream: "s", Number: number, Digest: digest}
}

func TestEachPlantedFaultIsFoundAndNothingElse(t *testing.T) {
	first, hash := item(1, [32]byte{}, entry, 8000, 8000)
	second := func(parent [32]byte, side position, weights ...uint64) Event {
		encoded, _ := item(2, parent, side, weights...)
		return Event{Kind: Current, Host: "authority", Item: encoded}
	}
	next := second(hash, entry, 10000, 8000)
	unsigned := second(hash, entry, 8000, 8000)
	unsigned.Item[100]++
	opened := Event{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox"}
	healthy := []Event{
		{Kind: Joined, Host: "authority", Peer: "10.0.0.1", Text: "authority", Key: hex.EncodeToString(authority[32:])},
		{Kind: Joined, Host: "exit", Peer: "10.0.0.2", Text: "exit"},
		{Kind: Current, Host: "authority", Item: first},
		opened, message(Sent, 1, "a"), message(Saved, 1, "a"), message(Read, 1, "a"),
		message(Sent, 2, "b"), message(Sent, 3, "c"),
		message(Offered, 0, "r"), message(Posted, 1, "r"), message(Received, 1, "r"), message(Finished, 0, ""),
		{Kind: Left, Host: "authority"}, {Kind: Left, Host: "exit"},
	}
	resent, anew := message(Sent, 1, "a"), message(Read, 1, "a")
	diskLost, sourceLost := Event{Kind: DiskLost, Host: "inbox"}, Event{Kind: DiskLost, Host: "source"}
	dialled, accepted := Event{Kind: Dialled, Stream: "c"}, Event{Kind: Accepted, Stream: "c", Peer: "10.0.0.2"}
	end := func(size uint64, how Ending) Event {
		return Event{Kind: UserEnd, Stream: "c", Number: 10, Size: size, Ending: how}
	}
	finished := message(Finished, 0, "")
	forked := Event{Kind: Ended, Host: "source", Stream: "s", Text: oldState[0]}
	fileLost := func(meanwhile ...Event) []Event {
		file := func(kind Kind) Event { return Event{Kind: kind, Host: "source", Stream: "s", Name: "file"} }
		return slices.Concat([]Event{file(Sent), file(Saved), diskLost, told(1, 1)}, meanwhile,
			[]Event{message(Sent, 2, "d"), message(Saved, 2, "d"), message(Read, 2, "d")})
	}
	withEntry := func(events ...Event) []Event {
		return append([]Event{{Kind: Joined, Host: "entry", Text: "entry"}, {Kind: Left, Host: "entry"}}, events...)
	}
	struck := func(host, fault string) Event { return Event{Kind: Struck, Host: host, Text: fault} }
	at := func(millisecond int64, e Event) Event {
		e.Time = time.UnixMilli(1e6 + millisecond)
		return e
	}

	for name, test := range map[string]struct {
		then []Event
		want []Rule
	}{
		"nothing":                         {[]Event{next, dialled, accepted, end(10, Clean)}, nil},
		"a receipt for nothing":           {[]Event{message(Saved, 2, "b")}, []Rule{Lost}},
		"a receipt on a lost disk":        {[]Event{message(Saved, 2, "b"), diskLost}, nil},
		"a receipt just before that":      {[]Event{at(0, diskLost), at(40, message(Sent, 4, "d")), at(45, message(Saved, 4, "d"))}, nil},
		"a loss on the next disk":         {[]Event{at(0, diskLost), at(55, told(1, 1)), at(60, message(Sent, 4, "d")), at(65, message(Saved, 4, "d"))}, []Rule{Lost}},
		"a repeat":                        {[]Event{message(Read, 1, "a")}, []Rule{Duplicate}},
		"saved anew after a loss":         {[]Event{diskLost, resent, anew}, nil},
		"saved anew on the same disk":     {[]Event{anew}, []Rule{Duplicate}},
		"saved anew twice":                {[]Event{diskLost, resent, anew, message(Read, 1, "a")}, []Rule{Duplicate}},
		"saved anew after each loss":      {[]Event{diskLost, resent, anew, diskLost, anew}, nil},
		"two saved anew":                  {[]Event{message(Read, 2, "b"), diskLost, resent, message(Read, 1, "a"), message(Read, 2, "b")}, nil},
		"two saved anew and swapped":      {[]Event{message(Read, 2, "b"), diskLost, resent, message(Read, 2, "b"), message(Read, 1, "a")}, []Rule{Disorder}},
		"a source that starts over":       {[]Event{message(Read, 2, "b"), diskLost, message(Sent, 1, "x"), message(Read, 1, "x")}, nil},
		"a repeat after a lost disk":      {[]Event{diskLost, message(Read, 1, "a")}, []Rule{Duplicate}},
		"a swap":                          {[]Event{message(Read, 3, "c"), message(Read, 2, "b")}, []Rule{Disorder}},
		"a swap after a lost disk":        {[]Event{message(Read, 3, "c"), diskLost, message(Read, 2, "b")}, []Rule{Disorder}},
		"a gap after a lost disk":         {[]Event{diskLost, message(Read, 3, "c")}, []Rule{SilentLoss}},
		"a gap that was told":             {[]Event{diskLost, told(2, 2), message(Read, 3, "c")}, nil},
		"a gap that was half told":        {[]Event{diskLost, told(2, 2), message(Sent, 4, "d"), message(Read, 4, "d")}, []Rule{SilentLoss}},
		"a file lost in silence":          {fileLost(), []Rule{SilentLoss}},
		"a file whose loss was told":      {fileLost(diskLost, Event{Kind: ToldLost, Stream: "s", Files: 1}), nil},
		"a file that its source forgot":   {fileLost(sourceLost), nil},
		"a failure in a power cut":        {[]Event{struck("source", "power cut"), {Kind: Ended, Host: "source", Stream: "s", Name: "no disk"}}, nil},
		"an early expiry":                 {[]Event{{Kind: Ended, Stream: "s", Text: expired}}, []Rule{Failed}},
		"a fork without an old state":     {[]Event{forked}, []Rule{Failed}},
		"a fork from an old state":        {[]Event{sourceLost, forked}, nil},
		"a reset at the destination":      {[]Event{dialled, accepted, {Kind: Connected, Stream: "c"}, end(10, Clean), {Kind: ServiceEnd, Stream: "c", Ending: Broken}}, []Rule{Dropped}},
		"a dial without an answer":        {[]Event{dialled, {Kind: Declined, Stream: "c", Text: noReply}}, []Rule{Dropped}},
		"a dial reset in an exit's pause": {[]Event{dialled, struck("exit", "pause"), {Kind: Declined, Stream: "c", Text: noReply}}, []Rule{Dropped}},
		"a dial reset after that":         {[]Event{struck("exit", "pause"), {Kind: Mended, Host: "exit", Text: "pause"}, next, next, dialled, {Kind: Declined, Stream: "c", Text: noReply}}, []Rule{Dropped}},
		"a gap that was read before":      {[]Event{message(Read, 2, "b"), diskLost, resent, anew, message(Read, 3, "c")}, nil},
		"a number lost again untold":      {[]Event{diskLost, told(2, 2), {Kind: Saved, Host: "source", Stream: "s", Number: 2, Digest: "b"}, diskLost, message(Read, 3, "c")}, []Rule{SilentLoss}},
		"an older copy's gap":             {[]Event{diskLost, told(2, 2), message(Saved, 3, "c"), {Kind: Saved, Host: "source", Stream: "s", Number: 2, Digest: "b"}, diskLost, message(Read, 3, "c")}, nil},
		"a recent reply after a restart":  {[]Event{diskLost, {Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Number: 1}, message(Received, 2, "r"), finished}, []Rule{Reply}},
		"an expiry in a power cut":        {[]Event{struck("source", "power cut"), {Kind: Ended, Host: "source", Stream: "s", Text: expired}}, []Rule{Failed}},
		"a loss told twice":               {[]Event{diskLost, opened, told(1, 1), opened, told(1, 1), finished}, []Rule{FalseAlarm}},
		"two losses told":                 {[]Event{diskLost, opened, told(1, 1), opened, diskLost, told(1, 1), finished}, nil},
		"no reply after a loss":           {[]Event{diskLost, message(Offered, 0, "q"), message(Posted, 1, "q")}, []Rule{Lost}},
		"a reply after a loss":            {[]Event{diskLost, message(Offered, 0, "q"), message(Posted, 1, "q"), message(Received, 2, "q")}, nil},
		"a reset in its exit's pause":     {[]Event{dialled, accepted, struck("exit", "pause"), end(5, Broken)}, []Rule{Dropped}},
		"a reset with its entry":          {withEntry(dialled, accepted, struck("entry", "kill"), end(5, Broken)), []Rule{Dropped}},
		"a reset after the lease":         {withEntry(dialled, accepted, struck("entry", "cut"), at(0, end(5, Broken))), nil},
		"a reset after a restart":         {[]Event{struck("exit", "kill"), {Kind: Mended, Host: "exit", Text: "kill"}, next, dialled, accepted, end(5, Broken)}, []Rule{Dropped}},
		"changed content":                 {[]Event{message(Read, 2, "x")}, []Rule{Invented}},
		"a receipt for other content":     {[]Event{message(Sent, 1, "x"), message(Saved, 1, "x")}, []Rule{FalseReceipt}},
		"a stored refusal":                {[]Event{message(Refused, 2, "b"), message(Read, 2, "b")}, []Rule{FalseRefusal}},
		"a loss claimed":                  {[]Event{message(ToldLost, 0, "")}, []Rule{FalseAlarm}},
		"a stream that fails":             {[]Event{{Kind: Ended, Stream: "s", Name: "a broken protocol"}}, []Rule{Failed}},
		"a reply twice":                   {[]Event{message(Received, 1, "r")}, []Rule{Reply}},
		"a reply under two numbers":       {[]Event{diskLost, message(Received, 2, "r")}, []Rule{Reply}},
		"a reply posted to two disks":     {[]Event{diskLost, message(Posted, 1, "r"), message(Received, 2, "r")}, []Rule{Reply}},
		"a reply to an old state":         {[]Event{diskLost, opened, message(Withdrawn, 1, ""), message(Received, 2, "r"), finished}, nil},
		"a kept reply renumbered":         {[]Event{opened, diskLost, message(Offered, 0, "q"), message(Received, 1, "q"), message(Withdrawn, 2, ""), finished}, nil},
		"a reply again as withdrawn":      {[]Event{diskLost, message(Withdrawn, 2, "")}, []Rule{Reply}},
		"a reply that nobody wrote":       {[]Event{message(Received, 2, "x")}, []Rule{Reply}},
		"a kept reply withdrawn":          {[]Event{sourceLost, opened, message(Withdrawn, 1, ""), finished}, nil},
		"an unstored reply withdrawn":     {[]Event{opened, message(Withdrawn, 1, ""), finished}, []Rule{Reply}},
		"an unseen reply withdrawn":       {[]Event{sourceLost, message(Posted, 2, "q"), message(Withdrawn, 2, "")}, []Rule{Reply}},
		"a reply that never came":         {[]Event{message(Posted, 2, "q")}, []Rule{Lost}},
		"two replies from one key":        {[]Event{message(Posted, 2, "r"), message(Received, 2, "r")}, []Rule{Reply}},
		"sends without an outcome":        {[]Event{opened, message(Received, 1, "r")}, []Rule{Stuck}},
		"wrong bytes":                     {[]Event{dialled, end(5, Garbled)}, []Rule{Bytes}},
		"early data twice":                {[]Event{dialled, accepted, accepted, end(10, Clean)}, []Rule{Bytes}},
		"half a stream":                   {[]Event{dialled, end(5, Clean)}, []Rule{SilentEnd}},
		"a reset without a cause":         {[]Event{dialled, accepted, end(5, Broken)}, []Rule{Dropped}},
		"a reset with its exit":           {[]Event{dialled, accepted, struck("exit", "kill"), end(5, Broken)}, nil},
		"a connection that hangs":         {[]Event{dialled}, []Rule{Stuck}},
		"a direct connection":             {[]Event{dialled, {Kind: Accepted, Stream: "c", Peer: "10.0.0.9"}, end(10, Clean)}, []Rule{Leak}},
		"an authority asks for prekeys":   {[]Event{{Kind: Accepted, Stream: PrekeyRequest, Peer: "10.0.0.1"}}, nil},
		"an authority's own connection":   {[]Event{dialled, {Kind: Accepted, Stream: "c", Peer: "10.0.0.1"}, end(10, Clean)}, []Rule{Leak}},
		"two documents":                   {[]Event{next, second(hash, entry, 8000, 8000)}, []Rule{Fork}},
		"another parent":                  {[]Event{second([32]byte{1}, entry, 8000, 8000)}, []Rule{Fork}},
		"a bad signature":                 {[]Event{unsigned}, []Rule{Signature}},
		"an answer from an old disk":      {[]Event{next, {Kind: DiskLost, Host: "authority"}, healthy[2]}, []Rule{Epoch}},
		"no epoch after a fault":          {[]Event{{Kind: Mended}}, []Rule{Stuck}},
		"a weight that jumps":             {[]Event{second(hash, entry, 10001, 10001)}, []Rule{Growth}},
		"a share that jumps":              {[]Event{second(hash, entry, 8000, 4000)}, []Rule{Growth}},
		"a large newcomer":                {[]Event{second(hash, entry, 8000, 8000, 5001)}, []Rule{Growth}},
		"many newcomers":                  {[]Event{second(hash, entry, 8000, 8000, 2001, 2000)}, []Rule{Growth}},
		"an entry turned exit":            {[]Event{second(hash, exit, 1000, 1000)}, []Rule{Side}},
		"a machine without a record":      {[]Event{{Kind: Joined, Host: "middle"}}, []Rule{Incomplete}},
		"a clock that is ahead":           {[]Event{message(Read, 2, "x"), message(Sent, 2, "x"), accepted, dialled, end(10, Clean)}, nil},
		"a reset in a partition":          {[]Event{dialled, struck("exit", Unreachable), end(5, Broken)}, []Rule{Dropped}},
		"a reset after a power cut":       {[]Event{dialled, struck("exit", Unreachable), {Kind: Rebooted, Host: "exit"}, next, end(5, Broken)}, nil},
		"a program that lost power":       {[]Event{dialled, {Kind: Rebooted}, next}, nil},
		"a hang after a power cut":        {[]Event{{Kind: Rebooted}, next, dialled}, []Rule{Stuck}},
		"a loss in a power cut":           {[]Event{message(Saved, 2, "b"), {Kind: Rebooted, Host: "inbox"}, next}, []Rule{Lost}},
		"a crash":                         {[]Event{{Kind: Crashed}}, []Rule{Crash}},
	} {
		events := slices.Concat(healthy, test.then)
		for i := range events {
			if events[i].Time.IsZero() {
				events[i].Time = time.Unix(int64(i), 0)
			}
		}
		found := Record(events).Violations
		if !slices.Equal(slices.Collect(maps.Keys(found)), test.want) {
			t.Errorf("%s: found %v, want %v", name, found, test.want)
		}
	}
}
