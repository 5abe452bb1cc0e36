package message

import "slices"

// Series is how far a source has taken the replies of one series.
type Series struct {
	ID   SeriesID
	Last uint64
}

// SeriesUpTo returns the series that ends with a reply.
func SeriesUpTo(reply Position) Series { return Series{seriesOf(reply), reply.Number} }

func (s Series) has(reply Position) bool { return s.ID == seriesOf(reply) && reply.Number <= s.Last }

// Recall is what a hello tells of the source's past, so that the inbox can find where its store parts from that.
// Unless it is Whole, it tells only of replies beyond the hello's Taken, and so is empty until a loss.
type Recall struct {
	Whole     bool
	Forgotten uint64 // the highest number of a reply whose series the source no longer knows
	Series    []Series
	// FirstFiles has the first attachment that was saved after each loss of attachments.
	FirstFiles []Position
	// Unchecked has attachments that the inbox must hold as well as the hello's File. Any hello may have them.
	Unchecked []Position
	// Fetched has the replies whose files the source has downloaded: the last few if it is Whole, and otherwise the last.
	Fetched []Series
	// Files, unless it is nil, has the fingerprints of the last attachments, all of which the inbox must hold. The hello's
	// File does not vouch for them, since a file that is sent again can have the same place in two copies of the store.
	Files *Prints
}

// recallHead precedes the series in a hello.
type recallHead struct {
	Whole     bool
	Forgotten uint64
}

// Has reports whether the source has surely had a reply.
func (r Recall) Has(reply Position) bool {
	return slices.ContainsFunc(r.Series, func(s Series) bool { return s.has(reply) })
}

// Furthest returns a number beyond which it tells of no reply.
func (r Recall) Furthest() uint64 {
	furthest := r.Forgotten
	for _, series := range r.Series {
		furthest = max(furthest, series.Last)
	}
	return furthest
}

// Series returns those that the state remembers.
func (s State) Series() []Series { return s.recall(true).Series }

// MayHaveForgotten reports whether a reply is so far back that the state may have had it, and no longer know.
func (s State) MayHaveForgotten(reply Position) bool { return reply.Number <= s.forgotten }

func (s State) recall(whole bool) Recall {
	r := Recall{Whole: whole, Forgotten: s.forgotten, Unchecked: s.unchecked.items(), Fetched: s.fetched.items()}
	if s.File.Number > 0 && !s.Side() {
		r.Files = new(s.files)
		r.Files.endFiles(s.File)
	}
	if !whole {
		r.Fetched = r.Fetched[max(0, len(r.Fetched)-1):]
	}
	for _, series := range s.series.items() {
		if whole || series.Last > s.Taken.Number {
			r.Series = append(r.Series, series.Series)
		}
	}
	if !whole && r.Furthest() <= s.Taken.Number {
		return Recall{Unchecked: r.Unchecked, Fetched: r.Fetched, Files: r.Files}
	}
	for _, start := range s.freshStarts.items() {
		if whole && start.First.Number != 0 {
			r.FirstFiles = append(r.FirstFiles, start.First)
		}
	}
	return r
}

func (a Additions) withRecall(r Recall) Additions {
	if r.Files != nil {
		a = a.With(tagFiles, Encode(nil, *r.Files))
	}
	if a = a.With(tagUnchecked, Encode(nil, r.Unchecked)).With(tagFetched, Encode(nil, r.Fetched)); !r.Whole && r.Furthest() == 0 {
		return a
	}
	return a.With(tagSeries, Encode(Encode(nil, recallHead{r.Whole, r.Forgotten}), r.Series)).With(tagFirstFiles, Encode(nil, r.FirstFiles))
}

func (a Additions) recall() Recall {
	var unchecked []Position
	if value := a.Get(tagUnchecked); value != nil {
		unchecked = packed[Position](value).items()
		unchecked = unchecked[:min(len(unchecked), maxUnchecked)]
	}
	var fetched []Series
	if value := a.Get(tagFetched); value != nil {
		fetched = packed[Series](value).items()
		fetched = fetched[:min(len(fetched), maxFetched)]
	}
	var prints *Prints
	if value, _, err := Decode[Prints](a.Get(tagFiles)); err == nil {
		prints = &value
	}
	value := a.Get(tagSeries)
	if value == nil {
		return Recall{Unchecked: unchecked, Fetched: fetched, Files: prints}
	}
	head, rest, _ := Decode[recallHead](value) // one that is cut short tells nothing
	series, files := packed[Series](rest).items(), packed[Position](a.Get(tagFirstFiles)).items()
	return Recall{head.Whole, head.Forgotten, series[:min(len(series), MaxSeries)], files[:min(len(files), maxFreshStarts)], unchecked, fetched, prints}
}
