package wallet

import (
	"sync/atomic"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/wire"
)

// watcher is a client without coins or a store, which reads the servers' public state.
type watcher struct {
	client     *client.Client
	connection *walletnet.Connection
	answers    answerLog
}

func openWatcher(servers *fleet.Fleet) (*watcher, error) {
	var receiver atomic.Pointer[client.Client]
	connection, err := walletnet.Open(servers, false, func(envelope wire.Envelope) {
		if c := receiver.Load(); c != nil {
			c.HandleEnvelope(envelope)
		}
	})
	if err != nil {
		return nil, err
	}
	w, config := &watcher{connection: connection}, connection.BuildConfig(0, generateSecret())
	config.Driver, config.Observer, config.ForEach = storelessDriver{connection}, &w.answers, runInParallel
	w.answers.follower = walletnet.NewFollower("", servers, connection.SetFleet)
	w.client = client.New(config, nil)
	receiver.Store(w.client)
	return w, nil
}

func (w *watcher) close() error {
	w.client.Close()
	w.answers.follower.Close()
	return w.connection.Close()
}

// storelessDriver implements client.Driver for a Client without coins.
type storelessDriver struct{ group.Network }

func (storelessDriver) Append(_ []client.Entry, done func(error)) {
	if done != nil {
		go done(nil)
	}
}
