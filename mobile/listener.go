package mobile

import "sync"

// ChangeListener is implemented by the application.
type ChangeListener interface {
	// OnChange follows a change of the balance or the history. Calls come from a background thread, one at a
	// time, and one may stand for several changes. It may call any method of the wallet, and delays none.
	OnChange(balance *Balance)
}

// SetChangeListener replaces the listener, which outlasts Suspend, and gives it a first call with the current balance.
// A nil listener ends the calls, apart from one that has begun. Pass nil to let the platform free the listener.
func (w *Wallet) SetChangeListener(listener ChangeListener) {
	w.notifier.mutex.Lock()
	w.notifier.listener = listener
	w.notifier.mutex.Unlock()
	w.notifier.signalChange()
}

// changeNotifier calls a ChangeListener. It has a goroutine only while a call is due or running.
type changeNotifier struct {
	getBalance func() *Balance

	// mutex guards the fields below.
	mutex            sync.Mutex
	listener         ChangeListener
	isDue, isRunning bool
}

// signalChange makes a call due. It does not wait for the listener.
func (n *changeNotifier) signalChange() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDue = n.listener != nil
	if n.isDue && !n.isRunning {
		n.isRunning = true
		go n.deliverChanges()
	}
}

func (n *changeNotifier) deliverChanges() {
	for listener := n.takeDueListener(); listener != nil; listener = n.takeDueListener() {
		listener.OnChange(n.getBalance())
	}
}

// takeDueListener returns the listener if a call is due. Otherwise it returns nil, and the goroutine must end.
func (n *changeNotifier) takeDueListener() ChangeListener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isRunning, n.isDue = n.isDue && n.listener != nil, false
	if !n.isRunning {
		return nil
	}
	return n.listener
}
