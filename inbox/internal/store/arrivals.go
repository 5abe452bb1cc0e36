package store

// arrivalsPage is how many of a stream's replies share a row of arrivals.
const arrivalsPage = 1024

// arrivals says where a stream's Kept misleads about what its source has. That passes a file as
// soon as the source has its name, and a deleted reply as soon as the source has word of that.
// A row has the runs of one page of replies, so no run is ever joined to another, or dropped.
type arrivals struct {
	Lacked  runs[uint64] // files that are yet to be fetched, and replies that were deleted before they were taken
	Fetched runs[uint64] // files that are, though Kept had yet to pass them
}

func (a *arrivals) fields(c *codec) {
	a.Lacked.fields(c)
	a.Fetched.fields(c)
}

// taken reports whether the source has one of the row's replies.
func (a arrivals) taken(number, kept uint64) bool {
	return (number <= kept || a.Fetched.has(number)) && !a.Lacked.has(number)
}

func (a *arrivals) lack(number uint64) { a.Lacked.add(number, number) }

func (a *arrivals) fetched(number uint64) {
	a.Lacked.cut(number, number)
	a.Fetched.add(number, number)
}

// reach returns the last number in any run, or 0.
func (a arrivals) reach() uint64 { return max(a.Lacked.last(), a.Fetched.last()) }

// cost is what the row counts for. It is not stored while it is empty.
func (a arrivals) cost() int64 {
	if runs := len(a.Lacked) + len(a.Fetched); runs > 0 {
		return rowCost + 16*int64(runs)
	}
	return 0
}

// arrivalsRow is a row of arrivals, and the last reply that it is for.
type arrivalsRow struct {
	arrivals
	key  key
	last uint64
}

// arrivalsOf returns the row for a reply. The first page's has the key of the only row that a stream
// had before format 6, so it goes on for as far as its runs do.
func (t *txn) arrivalsOf(s *stream, number uint64) arrivalsRow {
	row := arrivalsRow{key: arrivalsKey(s.alias)}
	row.arrivals, _ = load[arrivals](t, row.key)
	if row.last = max(arrivalsPage, row.reach()); number > row.last {
		page := (number - 1) / arrivalsPage
		row.key, row.last = in(tableUntaken).id(s.alias).number(page), (page+1)*arrivalsPage
		row.arrivals, _ = load[arrivals](t, row.key)
	}
	return row
}

// allArrivals returns the rows for all of a stream's replies.
func (t *txn) allArrivals(s *stream) (rows []arrivalsRow) {
	for number := uint64(1); number <= s.Replies.Count; number = rows[len(rows)-1].last + 1 {
		rows = append(rows, t.arrivalsOf(s, number))
	}
	return rows
}

// noteArrival changes what is known of one reply.
func (t *txn) noteArrival(s *stream, number uint64, change func(*arrivals, uint64)) {
	row := t.arrivalsOf(s, number)
	before := row.cost()
	change(&row.arrivals, number)
	row.Fetched.cut(1, s.Kept)
	if t.remember(row.cost() - before); row.cost() > 0 {
		t.save(row.key, &row.arrivals)
	} else if before > 0 {
		t.delete(row.key)
	}
}

// forgetReplies removes what a stream that holds no reply remembers of them.
func (t *txn) forgetReplies(s *stream) {
	for _, row := range t.allArrivals(s) {
		if cost := row.cost(); cost > 0 {
			t.delete(row.key)
			t.remember(-cost)
		}
	}
	t.replies(s).restart(0)
	t.keys(s).restart(0)
}

// nextLacked returns the first number from one on that the source may lack, or else one past Kept.
func (t *txn) nextLacked(s *stream, number uint64) uint64 {
	for number <= s.Kept {
		row := t.arrivalsOf(s, number)
		last := min(row.last, s.Kept)
		if first, end := row.Lacked.overlapping(number, last); first < end {
			return max(number, row.Lacked[first][0])
		}
		number = last + 1
	}
	return number
}
