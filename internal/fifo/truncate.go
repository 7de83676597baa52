package fifo

// Truncate empties slice for reuse, and drops the references of its elements.
func Truncate[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
