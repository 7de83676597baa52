// Package weakmap finds objects by number without keeping them in memory.
package weakmap

import (
	"iter"
	"runtime"
	"sync"
	"weak"
)

// loadLockCount is the number of loads that can run at once.
const loadLockCount = 1024

// Map holds each value until nothing else can reach it, so a key never has two values that are in use.
// The zero Map is empty. It is safe for concurrent use.
type Map[Value any] struct {
	// pointers maps a uint32 to a weak.Pointer[Value].
	pointers  sync.Map
	loadLocks [loadLockCount]sync.Mutex
}

// Find returns the value of key, or nil. It does not block.
func (m *Map[Value]) Find(key uint32) *Value {
	stored, _ := m.pointers.Load(key)
	pointer, _ := stored.(weak.Pointer[Value])
	return pointer.Value()
}

// FindOrLoad returns the value of key. If there is none, it adds the result of load, which must not call FindOrLoad.
func (m *Map[Value]) FindOrLoad(key uint32, load func() (*Value, error)) (*Value, error) {
	if value := m.Find(key); value != nil {
		return value, nil
	}
	lock := &m.loadLocks[key%loadLockCount]
	lock.Lock()
	defer lock.Unlock()
	if value := m.Find(key); value != nil {
		return value, nil
	}
	value, err := load()
	if err != nil {
		return nil, err
	}
	m.Add(key, value)
	return value, nil
}

// Add sets the value of key, for which no FindOrLoad may be running.
func (m *Map[Value]) Add(key uint32, value *Value) {
	pointer := weak.Make(value)
	m.pointers.Store(key, pointer)
	// A cleanup that referred to m strongly would keep alive whatever owns m, and through that perhaps value.
	owner := weak.Make(m)
	runtime.AddCleanup(value, func(key uint32) {
		if m := owner.Value(); m != nil {
			m.pointers.CompareAndDelete(key, pointer)
		}
	}, key)
}

// ListValues yields the values in no order. It may omit those that are added meanwhile.
func (m *Map[Value]) ListValues() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for _, stored := range m.pointers.Range {
			pointer, _ := stored.(weak.Pointer[Value])
			if value := pointer.Value(); value != nil && !yield(value) {
				return
			}
		}
	}
}
