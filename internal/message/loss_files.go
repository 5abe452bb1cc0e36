package message

import "slices"

// rejoinFiles counts the files that are gone, and goes on with those that the inbox has.
func (s *State) rejoinFiles(remains OldRemains, loss *LossError) {
	s.files.endFiles(s.File) // as in the hello
	inPlace, vouched := s.filesInPlace(remains)
	held := s.lastFileHeld(&remains.Files, inPlace)
	loss.Files = s.File.Number - held
	loss.EarlierFiles = !s.filesFound(&remains.Files, vouched, held) || loss.Files > 0 && s.disorder.From <= held && held < s.disorder.To
	if lacked := s.files.drop(remains.Files.Lacks); lacked != 0 && lacked <= held {
		loss.EarlierFiles = true
	}
	if !remains.HasFile {
		s.adoptFiles(remains, min(held, inPlace), vouched != 0)
	}
}

// filesInPlace returns how many of the first files can be in the same places at the inbox, and for how many a file that both
// have in one place vouches. The inbox's count alone tells neither, since it may hold others in their places.
func (s *State) filesInPlace(remains OldRemains) (most, vouched uint64) {
	if remains.HasFile {
		return s.File.Number, s.File.Number
	}
	most = min(remains.File.Number, s.File.Number-1)
	if remains.LacksFile != 0 {
		most = min(most, remains.LacksFile-1)
	}
	if s.files.hasFile(remains.File) {
		return most, most
	}
	return most, 0
}

// lastFileHeld returns the number of the last file that may be there. Beyond inPlace, that takes a finding.
func (s *State) lastFileHeld(found *Findings, inPlace uint64) uint64 {
	number := s.File.Number
	for ; s.files.covers(number); number-- {
		if s.files.placeOf(number, found) != 0 || number <= inPlace && !found.Lacks[number%PrintsKept] {
			return number
		}
	}
	return min(number, inPlace)
}

// filesFound reports whether the inbox has found every file after one number and up to another. If it has found all that
// have a fingerprint, and the oldest in its place, that one vouches for those before it.
func (s *State) filesFound(found *Findings, after, upTo uint64) bool {
	for number := upTo; number > after; number-- {
		if !s.files.covers(number) {
			return upTo == s.File.Number && s.files.placeOf(number+1, found) == number+1
		} else if s.files.placeOf(number, found) == 0 {
			return false
		}
	}
	return true
}

// adoptFiles takes the inbox's last attachment, and moves each fingerprint to the place that the file has there.
// vouched says that those which it has not looked for may stay.
func (s *State) adoptFiles(remains OldRemains, held uint64, vouched bool) {
	if s.disorder.To = min(s.disorder.To, held); s.disorder.To <= s.disorder.From {
		s.disorder = disorder{}
	}
	own := s.files
	s.files = Prints{Last: remains.File.Number}
	for number := own.Last; own.covers(number); number-- {
		if place := own.placeOf(number, &remains.Files); place != 0 {
			s.files.set(place, own.at(number))
			s.disorder.widen(disorder{min(number, place), min(max(number, place), remains.File.Number)})
		} else if vouched && s.files.at(number) == (fingerprint{}) {
			s.files.set(number, own.at(number))
		}
	}
	s.files.endFiles(remains.File)
	starts := slices.DeleteFunc(s.freshStarts.items(), func(start freshStart) bool { return start.First.Number == 0 || start.First.Number > held })
	s.File, s.freshStarts = remains.File, pushed(starts, freshStart{After: remains.File.Number}, maxFreshStarts)
}
