package fleet

// BuildMessage returns the bytes that operators sign.
func (s *Succession) BuildMessage() []byte { return s.fields.buildMessage() }
