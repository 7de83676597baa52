package simulator

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// faultyServer is the one server whose disk and messages may be arbitrary. No check trusts or judges it.
type faultyServer struct {
	world *world
	// servers holds it, and is empty before its first step and after its replacement. everFaulty stays.
	servers, everFaulty quorum.Set
	falsifier           falsifier
	// rules holds the steps with actionFalsify.
	rules   []*Step
	batches []*forgedBatch
}

func (m *machine) isFaulty() bool { return m.world.faulty.servers.Has(m.index) }

// execute makes the first of step.Servers the faulty server, if there is none and the rollback bound
// has room for it, and then applies step to the faulty server.
func (f *faultyServer) execute(step *Step) {
	w := f.world
	if f.servers == 0 {
		if step.Servers == 0 || !w.machines[step.Servers.First()].markLost() {
			return
		}
		f.servers, f.falsifier = newSet(step.Servers.First()), falsifier{w.random, map[reflect.Type][]reflect.Value{}}
		f.everFaulty = f.servers
		w.checker.addFaultyServerToTallies()
	}
	switch p := w.machines[f.servers.First()].process; {
	case step.Action == actionFalsify:
		f.rules = append(f.rules, step)
	case p == nil:
	case step.Action == actionForge:
		f.forgeMessage(p, step)
	case step.Action == actionCoordinate:
		f.coordinate(p, step)
	case !p.view.isServing:
	case step.Action == actionCorruptCoin:
		p.call(func(p *process) { f.corruptCoin(p, step) })
	case !p.isFlushing:
		f.corruptLineage(p, step)
	}
}

// edit applies step.Edit to the target of pointer, or else a random change. A Count above 0 seeds that
// change, so that every receiver gets the same one.
func (f *faultyServer) edit(step *Step, pointer any) {
	switch {
	case step.Edit != nil:
		step.Edit(pointer, f.world.machines[f.servers.First()].process.view)
	case step.Count > 0:
		falsifier{rand.New(rand.NewPCG(uint64(step.Count), 3)), f.falsifier.examples}.mutate(pointer)
	case step.Action != actionFalsify && step.Action != actionForge || f.world.drawPercent(40):
		f.falsifier.mutate(pointer)
	}
	switch edited := pointer.(type) {
	case *wire.Heartbeat:
		f.signIncarnations(edited.Set)
	case *wire.SetReply:
		f.signIncarnations(edited.Set)
	}
}

// signIncarnations gives a valid signature to the entries of set that name the faulty server and its current key.
func (f *faultyServer) signIncarnations(set []replica.Incarnation) {
	m := f.world.machines[f.servers.First()]
	signer := m.getSigner()
	for index, incarnation := range set {
		if incarnation.Server != m.index || incarnation.KeyNumber != signer.KeyNumber {
			continue
		}
		if _, isSigned := m.history.lineage.Set.GetTrust(incarnation); !isSigned {
			set[index] = signer.Sign(incarnation)
		}
	}
}

func (f *faultyServer) corruptCoin(p *process, step *Step) {
	state := p.store.Get(step.Coin)
	if step.Lie != lieNone {
		state = f.buildState(step.Lie, step.Coin)
	} else {
		f.edit(step, &state)
	}
	f.world.logf("S%d stores %s for coin %d", p.machine.index, f.world.checker.describeState(step.Coin, &state), step.Coin)
	f.world.coverage[pathDiskCorrupted]++
	p.store.Put(step.Coin, state)
	p.RequestFlush()
}

// corruptLineage changes the stored lineage and stamp, and restarts the server on them.
func (f *faultyServer) corruptLineage(p *process, step *Step) {
	stored := struct {
		Lineage replica.Lineage
		Stamp   uint32
	}{Stamp: p.store.GetStamp()}
	copyDeeply(reflect.ValueOf(&stored.Lineage).Elem(), reflect.ValueOf(p.view.lineage))
	f.edit(step, &stored)
	f.signIncarnations(stored.Lineage.Set)
	if _, err := replica.ParseLineage(stored.Lineage.Encode()); err != nil {
		return // The server would refuse to start.
	}
	f.world.logf("S%d stores %+v", p.machine.index, stored)
	p.store.PutMeta(stored.Lineage.Encode())
	p.store.PutStamp(stored.Stamp)
	p.flushedView = nil
	if _, err := p.store.Flush(); err != nil {
		p.machine.handleDiskError(err)
		return
	}
	f.world.coverage[pathDiskCorrupted]++
	p.machine.crash(crashProcess)
	p.machine.start()
}

// forgeMessage sends step.Peers an invented message of each of step.Kinds, which mostly names the state of step.Coin.
func (f *faultyServer) forgeMessage(p *process, step *Step) {
	f.falsifier.addExamples(&struct {
		ID    coin.ID
		State replica.State
		Epoch quorum.Epoch
	}{step.Coin, p.store.Get(step.Coin), p.view.epoch})
	for bit := range wire.PeerKindCount {
		message := newPeerMessage(bit)
		if step.Kinds&(1<<bit) == 0 || message == nil {
			continue
		}
		f.falsifier.invent(reflect.ValueOf(message).Elem())
		f.edit(step, message)
		f.world.logf("S%d forges %v", p.machine.index, loggedMessage{message})
		f.world.coverage[pathMessageFalsified]++
		for peer := range (step.Peers & f.world.layout.Size.All() &^ f.servers).Members() {
			f.world.network.sendPeer(p.machine.index, peer, wire.EncodePeerMessage(message))
		}
	}
}

// findRule returns the latest rule for the messages of kind to any of peers, or nil.
func (f *faultyServer) findRule(kind KindSet, peers quorum.Set) *Step {
	for _, rule := range slices.Backward(f.rules) {
		if rule.Kinds&kind != 0 && rule.Peers&peers != 0 {
			return rule
		}
	}
	return nil
}

// falsifyPeerMessage returns what the faulty server sends to peer in place of data.
func (f *faultyServer) falsifyPeerMessage(peer coin.ServerIndex, data []byte) []byte {
	w, rule := f.world, f.findRule(getKind(data), newSet(peer))
	if rule == nil {
		return data
	}
	w.coverage[pathMessageFalsified]++
	original, err := wire.ParsePeerMessage(data)
	if err != nil && rule.Lie != lieNone {
		return data
	}
	if err != nil {
		// A batch of frames has no message type. Its first byte stays, since that is its kind.
		if data = slices.Clone(data); len(data) > 1 {
			data[1+w.random.IntN(len(data)-1)] ^= 1 << w.random.IntN(8)
		}
		return data
	}
	message, _ := wire.ParsePeerMessage(data)
	if rule.Lie != lieNone {
		f.lieToPeer(rule.Lie, peer, message)
	} else {
		f.edit(rule, message)
	}
	f.falsifier.addExamples(original)
	w.logf("S%d falsifies for S%d: %v", f.servers.First(), peer, loggedMessage{message})
	return wire.EncodePeerMessage(message)
}

// falsifyReply changes a reply of the faulty server that a wallet has opened and accepted as an answer.
func (f *faultyServer) falsifyReply(request *wire.Request, reply *wire.Reply) {
	rule := f.findRule(kindWalletReply, f.world.layout.Size.All())
	if rule == nil {
		return
	}
	changed, _ := wire.ParseReply(reply.Append(nil))
	if rule.Lie != lieNone {
		f.lieToWallet(rule.Lie, request, &changed)
	} else {
		f.edit(rule, &changed)
	}
	if changed.Op != reply.Op || changed.Status != reply.Status {
		return
	}
	if changed.Notice != nil {
		f.falsifier.inventPushedTickets(changed.Notice)
	}
	changed, err := wire.ParseReply(changed.Append(nil))
	if err == nil && len(changed.Reports) == len(reply.Reports) && len(changed.Results) == len(reply.Results) {
		f.world.logf("S%d falsifies that reply: incarnation %d stamp %d %+v %+v %+v",
			f.servers.First(), changed.Incarnations, changed.Stamp, changed.Reports, jsonValue{changed.Notice}, changed.Scan)
		*reply = changed
	}
}

// inventPushedTickets adds the tickets without which the invented coins of notice have no encoding.
func (f falsifier) inventPushedTickets(notice *wire.Notice) {
	for index := range notice.Repairs {
		if repair := &notice.Repairs[index]; len(repair.Coins) > 0 && repair.Tickets == nil {
			repair.Tickets = new(wire.CollectReply)
			f.invent(reflect.ValueOf(repair.Tickets).Elem())
		}
	}
}
