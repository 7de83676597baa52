package channel

// SessionSize is the length of an encoded Session, in bytes.
const SessionSize = len(Nonce{}) + len(Session{}.replyKey)

// Append appends the encoding of s to buffer. It contains the reply key, and must stay on the server.
// s is that of a poll, and so never ticket-keyed.
func (s *Session) Append(buffer []byte) []byte {
	return append(append(buffer, s.requestNonce[:]...), s.replyKey[:]...)
}

// ParseSession is the inverse of Session.Append.
func ParseSession(encoded [SessionSize]byte) Session {
	return Session{requestNonce: Nonce(encoded[:]), replyKey: [32]byte(encoded[len(Nonce{}):])}
}
