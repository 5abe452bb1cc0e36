package history

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func runsOf(numbers []uint32) (r Runs) {
	for _, n := range numbers {
		r.Append(n)
	}
	return r
}

// plain is one stream's history as lists, which are easy to tamper with.
type plain struct{ sent, saved, refused, stored, replied, received []uint32 }

func (p plain) kinds(inboxLost bool, corrupt int) (kinds []Kind) {
	s := NewStreams()
	s.Clients[1] = &ClientView{Sent: runsOf(p.sent), Saved: runsOf(p.saved), Refused: runsOf(p.refused), Received: runsOf(p.received), InboxLost: inboxLost}
	s.Services[1] = &ServiceView{Stored: runsOf(p.stored), Replied: runsOf(p.replied), Corrupt: corrupt}
	_, found := s.Check()
	for _, v := range found {
		kinds = append(kinds, v.Kind)
	}
	return kinds
}

// honest draws a correct history: some messages acknowledged, some more stored but
// still unknown to the sender, and some more that never arrived.
func honest(t *rapid.T) plain {
	upTo := func(n int) (numbers []uint32) {
		for i := range n {
			numbers = append(numbers, uint32(i+1))
		}
		return numbers
	}
	saved := rapid.IntRange(3, 50).Draw(t, "saved")
	stored := saved + rapid.IntRange(0, 5).Draw(t, "unknown")
	sent := stored + rapid.IntRange(1, 5).Draw(t, "on their way")
	return plain{upTo(sent), upTo(saved), []uint32{uint32(sent)}, upTo(stored), upTo(stored), upTo(saved)}
}

func TestEveryPlantedFaultIsFoundAndNamed(t *testing.T) {
	repeat := func(list []uint32, i int) []uint32 { return append(list, list[i]) }
	swap := func(list []uint32, i int) { list[i], list[i+1] = list[i+1], list[i] }
	for name, c := range map[string]struct {
		plant func(p *plain, i int)
		want  []Kind
	}{
		"nothing":           {func(*plain, int) {}, nil},
		"loss":              {func(p *plain, i int) { p.stored = slices.Delete(p.stored, i, i+1) }, []Kind{Lost}},
		"loss of the tail":  {func(p *plain, i int) { p.stored = p.stored[:i] }, []Kind{Lost}},
		"duplicate":         {func(p *plain, i int) { p.stored = repeat(p.stored, i) }, []Kind{Duplicate}},
		"swap":              {func(p *plain, i int) { swap(p.stored, i) }, []Kind{Disorder}},
		"premature receipt": {func(p *plain, _ int) { p.saved, p.refused = p.sent, nil }, []Kind{Lost}},
		"false receipt":     {func(p *plain, _ int) { p.saved = append(p.saved, 999) }, []Kind{Lost, FalseReceipt}},
		"false refusal":     {func(p *plain, _ int) { p.stored = append(p.stored, p.refused...) }, []Kind{FalseRefusal}},
		"invention":         {func(p *plain, _ int) { p.stored = append(p.stored, 999) }, []Kind{Invented}},
		"reply lost":        {func(p *plain, i int) { p.received = slices.Delete(p.received, i, i+1) }, []Kind{ReplyLost}},
		"reply repeated":    {func(p *plain, i int) { p.received = repeat(p.received, i) }, []Kind{ReplyRepeated}},
		"replies swapped":   {func(p *plain, i int) { swap(p.received, i) }, []Kind{ReplyDisorder}},
		"reply invented":    {func(p *plain, i int) { p.replied = slices.Delete(p.replied, i, i+1) }, []Kind{ReplyInvented}},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			p := honest(t)
			c.plant(&p, rapid.IntRange(0, len(p.saved)-2).Draw(t, "place"))
			if got := p.kinds(false, 0); !slices.Equal(got, c.want) {
				t.Fatalf("found %v, want %v", got, c.want)
			}
		}))
	}
}

func TestReceiptForOtherContentIsFalse(t *testing.T) {
	one := []uint32{1}
	if got := (plain{sent: one, saved: one, stored: one}).kinds(false, 1); !slices.Equal(got, []Kind{FalseReceipt}) {
		t.Errorf("found %v", got)
	}
}

func TestLostDiskExcusesATailButNoGap(t *testing.T) {
	all := []uint32{1, 2, 3, 4}
	if got := (plain{sent: all, saved: all, stored: all[:2]}).kinds(true, 0); got != nil {
		t.Errorf("a lost tail: found %v", got)
	}
	if got := (plain{sent: all, saved: all, stored: []uint32{1, 4}}).kinds(true, 0); !slices.Equal(got, []Kind{Lost}) {
		t.Errorf("a receipt across the gap: found %v", got)
	}
}

func TestRunsAgreeWithLists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOf(rapid.Uint32Range(0, 20))
		a, b := numbers.Draw(t, "a"), numbers.Draw(t, "b")
		left := slices.DeleteFunc(slices.Sorted(slices.Values(a)), func(n uint32) bool { return slices.Contains(b, n) })
		if got, want := runsOf(a).Without(runsOf(b)), runsOf(slices.Compact(left)); !slices.Equal(got, want) || runsOf(a).Len() != len(a) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAStreamGoesOnPastALostDiskOnlyIfItWasToldOfEachMessage(t *testing.T) {
	for _, c := range []struct {
		named Runs
		want  int
	}{{nil, 1}, {Runs{{1, 1}}, 1}, {Runs{{2, 3}}, 1}, {Runs{{1, 1}, {1, 1}}, 1}, {Runs{{1, 2}}, 0}} {
		client := &ClientView{Sent: Runs{{1, 3}}, Saved: Runs{{1, 3}}, InboxLost: true, ToldOfLoss: c.named != nil, NamedLost: c.named}
		if found := checkStream(1, client, &ServiceView{Stored: Runs{{3, 3}}}); len(found) != c.want {
			t.Errorf("with 1 and 2 gone, and %v named: %v", c.named, found)
		}
	}
}
