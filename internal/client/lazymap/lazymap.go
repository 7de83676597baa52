// Package lazymap changes maps that are nil while they are empty, so that an idle wallet holds none.
package lazymap

// Put sets key to value, and allocates *m if it is nil.
func Put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// Delete frees *m once it is empty, since a map keeps its memory.
func Delete[K comparable, V any](m *map[K]V, key K) {
	if delete(*m, key); len(*m) == 0 {
		*m = nil
	}
}
