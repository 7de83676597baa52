package simulator

import (
	"math/rand/v2"
	"reflect"
)

// maxExamples is the number of latest values that a falsifier keeps of each type.
const maxExamples = 16

// falsifier changes and invents values of any type by reflection, so that it covers each new message and field.
// It prefers examples from the simulation, since random bytes rarely pass a receiver's first check.
type falsifier struct {
	random   *rand.Rand
	examples map[reflect.Type][]reflect.Value
}

// visitParts calls visit with value and with the exported fields and elements in it. A byte array is one part.
func visitParts(value reflect.Value, visit func(reflect.Value)) {
	kind := value.Kind()
	if value.CanSet() && kind != reflect.Pointer {
		visit(value)
	}
	switch {
	case kind == reflect.Pointer && !value.IsNil():
		visitParts(value.Elem(), visit)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			visitParts(value.Field(index), visit)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && value.Type().Elem() != reflect.TypeFor[byte]():
		for index := range min(value.Len(), maxExamples) {
			visitParts(value.Index(index), visit)
		}
	}
}

// addExamples keeps the parts of the target of pointer, which must not change afterwards.
func (f falsifier) addExamples(pointer any) {
	visitParts(reflect.ValueOf(pointer), func(part reflect.Value) {
		known := f.examples[part.Type()]
		f.examples[part.Type()] = append(known[max(len(known)+1-maxExamples, 0):], part)
	})
}

// mutate changes one to three parts of the target of pointer.
func (f falsifier) mutate(pointer any) {
	for range 1 + f.random.IntN(3) {
		var parts []reflect.Value
		visitParts(reflect.ValueOf(pointer), func(part reflect.Value) { parts = append(parts, part) })
		f.mutatePart(parts[f.random.IntN(len(parts))])
	}
}

func (f falsifier) mutatePart(part reflect.Value) {
	switch kind := part.Kind(); {
	case kind == reflect.Bool:
		part.SetBool(!part.Bool())
	case kind == reflect.Struct || f.random.IntN(4) == 0:
		f.invent(part)
	case part.CanUint():
		part.SetUint(f.mutateInteger(part.Uint(), part.Type().Bits()))
	case part.CanInt():
		part.SetInt(int64(f.mutateInteger(uint64(part.Int()), part.Type().Bits()-1)))
	case kind == reflect.Array && part.Len() > 0:
		f.mutatePart(part.Index(f.random.IntN(part.Len())))
	case kind == reflect.Slice && part.Len() > 0 && f.random.IntN(2) == 0:
		part.SetLen(f.random.IntN(part.Len()))
	case kind == reflect.Slice:
		f.invent(appendZero(part))
	}
}

func (f falsifier) mutateInteger(value uint64, bitCount int) uint64 {
	return [...]uint64{0, value + 1, value + 1, value - 1, value ^ 1<<f.random.IntN(bitCount), 1<<bitCount - 1}[f.random.IntN(6)]
}

// appendZero extends slice, in new memory, and returns the new element.
func appendZero(slice reflect.Value) reflect.Value {
	slice.Set(reflect.Append(slice.Slice3(0, slice.Len(), slice.Len()), reflect.Zero(slice.Type().Elem())))
	return slice.Index(slice.Len() - 1)
}

// invent sets part to an example of its type, mostly the latest, or builds it from invented parts.
func (f falsifier) invent(part reflect.Value) {
	kind, known := part.Kind(), f.examples[part.Type()]
	switch isComposite := kind == reflect.Struct || kind == reflect.Slice; {
	case !part.CanSet():
	case len(known) > 0 && (!isComposite || f.random.IntN(2) == 0):
		copyDeeply(part, known[min(f.random.IntN(3*len(known)), len(known)-1)])
	case kind == reflect.Struct:
		for index := range part.NumField() {
			f.invent(part.Field(index))
		}
	case kind == reflect.Slice:
		part.SetZero()
		f.invent(appendZero(part))
	case part.CanUint():
		part.SetUint(f.random.Uint64N(3))
	}
}

// copyDeeply makes destination equal to source without sharing memory.
func copyDeeply(destination, source reflect.Value) {
	switch kind := source.Kind(); {
	case !destination.CanSet():
	case kind == reflect.Struct:
		for index := range source.NumField() {
			copyDeeply(destination.Field(index), source.Field(index))
		}
	case kind == reflect.Pointer && !source.IsNil():
		destination.Set(reflect.New(source.Type().Elem()))
		copyDeeply(destination.Elem(), source.Elem())
	case kind == reflect.Slice:
		destination.Set(reflect.MakeSlice(source.Type(), source.Len(), source.Len()))
		for index := range source.Len() {
			copyDeeply(destination.Index(index), source.Index(index))
		}
	default:
		destination.Set(source)
	}
}
