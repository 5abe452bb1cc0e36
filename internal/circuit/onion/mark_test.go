package onion

import (
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
)

func TestMarksReachTheMiddleAndCostTheExitNoCell(t *testing.T) {
	client := testkit.Must(Start(exit.ID, exit.Keys[0].Public, Request{Marks: true}))
	create, _, _ := client.Create(middle.ID, middle.Keys[0].Public, Terms{}, Join{})
	order, _, _ := middle.OpenCreate(create)
	join := testkit.Must(ParseJoin(order.Join))
	request, _, _ := exit.OpenJoin(&join)
	atMiddle, atExit := NewOpener(order.Forward), request.Opener(request.EarlyKey())
	var pool cell.Pool
	chat, bulk := cell.Header{}, func(p cell.Precedence) cell.Header { return cell.Header{Bulk: true, Precedence: p} }
	for _, headers := range [][3]cell.Header{
		{chat, chat, chat}, {bulk(4), bulk(1), bulk(4)}, {bulk(0), bulk(3), bulk(0)}, {bulk(2), chat, bulk(2)}, {chat, bulk(3), bulk(cell.Highest)},
	} {
		sent, fromEntry, want := headers[0], headers[1], headers[2]
		c := pool.New(cell.Data, 0).Append(1)
		c.Bulk, c.Precedence = sent.Bulk, sent.Precedence
		client.Inner.Seal(c)
		client.Outer.Seal(c)
		c.Bulk, c.Precedence = fromEntry.Bulk, fromEntry.Precedence
		atMiddle.Open(c)
		if ObeyMark(c); c.Bulk != want.Bulk || c.Precedence != want.Precedence || !IsEarly(c) {
			t.Errorf("%+v became %v, %d", sent, c.Bulk, c.Precedence)
		}
		twin := pool.Clone(c)
		_, taken := atExit.Open(c)
		if _, again := atExit.Open(twin); !taken || again {
			t.Errorf("%+v was taken: %v, and again: %v", sent, taken, again)
		}
	}
	if client.Inner.counter |= 1<<markShift - 1; client.Inner.Seal(pool.New(cell.Data, 0).Append(1)) {
		t.Error("the count ran into the mark")
	}
}
