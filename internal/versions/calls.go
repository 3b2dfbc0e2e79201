package versions

import "slices"

// A call to the API that changes the versions, or that erases a text, has its receipt among the facts: a tag, its key and one number.

var callTag = hashOfFact([]any{"call"})

const (
	callWords = 3
	maxCalls  = 1000
)

// NoteCall remembers a call, and a number of up to 48 bits. It does nothing if the key is 0.
func (s *Set) NoteCall(key, number uint64) {
	if key == 0 {
		return
	}
	s.handled = append(s.handled, callTag, factBits|key, factBits|number)
	if all := s.calls(); len(all) > maxCalls*11/10 { // dropping any takes a rewrite of the whole log
		for _, i := range slices.Backward(all[:len(all)-maxCalls]) {
			s.handled, s.rewrite = slices.Delete(s.handled, i, i+callWords), true
		}
	}
}

// Call returns the number that was noted with a key.
func (s *Set) Call(key uint64) (number uint64, noted bool) {
	for _, i := range s.calls() {
		if key != 0 && s.handled[i+1] == factBits|key {
			return s.handled[i+2] &^ factBits, true
		}
	}
	return 0, false
}

func (s *Set) calls() (indexes []int) {
	for i := 0; i+callWords <= len(s.handled); i++ {
		if s.handled[i] == callTag {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (s *Set) hasCall(key uint64) bool {
	_, noted := s.Call(key)
	return noted
}
