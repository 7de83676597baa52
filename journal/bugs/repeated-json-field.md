# A repeated JSON field took its last value

**Found by** a tester, a model. A body with two `payment` fields used the second without an error, so an application that had checked the first could receive another payment.

**Cause.** `encoding/json` accepts repeated names, and matches names in any case. `encoding/json/v2` is still an experiment in Go 1.26.

**Fix.** Bodies are decoded by `UnmarshalStrict` of `sigs.k8s.io/json`, the decoder of Kubernetes, which refuses a repeated field with `invalid_request`.

**Cost.** One more dependency. Names are now case-sensitive, so `Payment`, which worked but was never documented, is an unknown field.

**Test.** `TestBodyWithARepeatedFieldIsRefused`.
