package store

// NeedsMigration reports whether the rounds and votes of the table are of the earlier voting rules,
// so that only package migrate/votes may use them. It is true for the data of an earlier format version.
func (s *Store) NeedsMigration() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needsMigration
}

// PutNeedsMigration replaces the result of NeedsMigration, in order with the Puts.
func (s *Store) PutNeedsMigration(needsMigration bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsMigration = needsMigration
	s.extendBuffer(append(s.buffer, entryIsMigrationMark, encodeBool(needsMigration), 0, 0, 0))
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
