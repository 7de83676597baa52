package operation

import "sync"

// keyLocks lets one call at a time hold a key. The zero value has no holder.
type keyLocks struct {
	mutex sync.Mutex
	// waiters has an element for each held key. It is nil while there is none.
	waiters map[string][]func()
}

// tryAcquire takes the lock name, or returns false. The holder's release then calls wake, unless that is nil.
func (k *keyLocks) tryAcquire(name string, wake func()) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if waiters, isHeld := k.waiters[name]; isHeld {
		if wake != nil {
			k.waiters[name] = append(waiters, wake)
		}
		return false
	}
	if k.waiters == nil {
		k.waiters = map[string][]func(){}
	}
	k.waiters[name] = nil
	return true
}

func (k *keyLocks) release(name string) {
	k.mutex.Lock()
	waiters := k.waiters[name]
	delete(k.waiters, name)
	if len(k.waiters) == 0 {
		k.waiters = nil
	}
	k.mutex.Unlock()
	for _, wake := range waiters {
		wake()
	}
}

func getCallerKeyName(key string) string { return "k" + key }

func getAutomaticKeyName(record *Record) string {
	return string(append([]byte{'r', byte(record.Kind)}, record.RequestDigest...))
}
