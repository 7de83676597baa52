package store

// IsLoading reports whether reading a coin may still have to wait for the disk.
func (s *Store) IsLoading() bool {
	select {
	case <-s.loaded.done:
		return false
	default:
		return true
	}
}
