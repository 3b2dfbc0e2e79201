package text

import (
	"iter"
	"slices"
	"unique"
)

// A list is an immutable linked list. Lists with the same items are ==, even in different documents, and the zero list
// is empty.
type list[T comparable] struct{ first unique.Handle[listItem[T]] }

type listItem[T comparable] struct {
	item T
	rest list[T]
}

// listOf returns a list of the items, in order.
func listOf[T comparable](items []T) list[T] { return list[T]{}.pushAll(items) }

// then returns the list followed by another.
func (l list[T]) then(rest list[T]) list[T] { return rest.pushAll(l.slice()) }

// pushAll returns the list with some items before its first.
func (l list[T]) pushAll(items []T) list[T] {
	for _, item := range slices.Backward(items) {
		l = l.push(item)
	}
	return l
}

func (l list[T]) empty() bool { return l == list[T]{} }

// push returns the list with an item before its first.
func (l list[T]) push(item T) list[T] { return list[T]{unique.Make(listItem[T]{item, l})} }

// pop returns the first item and the rest. Both are zero if the list is empty.
func (l list[T]) pop() (item T, rest list[T]) {
	if l.empty() {
		return item, l
	}
	c := l.first.Value()
	return c.item, c.rest
}

func (l list[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		for rest := l; !rest.empty(); {
			c := rest.first.Value()
			if !yield(c.item) {
				return
			}
			rest = c.rest
		}
	}
}

func (l list[T]) slice() []T { return slices.Collect(l.all()) }

func (l list[T]) any(matches func(T) bool) bool {
	for item := range l.all() {
		if matches(item) {
			return true
		}
	}
	return false
}

// without returns the list less the items that match.
func (l list[T]) without(matches func(T) bool) list[T] {
	if !l.any(matches) {
		return l
	}
	return listOf(slices.DeleteFunc(l.slice(), matches))
}
