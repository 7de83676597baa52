# openapi.yaml disagreed with the daemon

Case: `openapi-omits-host-balance-unit`. Testers, which are models, found it.

**Symptoms.** The host's balance lacked `unit`, `reserved` and `is_capped`. oapi-codegen refused the file, because six names each stood for components of several kinds. The text still called a balance a number of coins, and described a removed export.

**Cause.** No test compared the schemas with the Go types, or the names with each other.

**Fix.** `HostBalance` is a schema with every field. The parameters, bodies and responses that shared a name have a suffix; the schemas keep theirs. oapi-codegen 2.9.0 generates a client that builds.

**Rejected.** `allOf` with `Balance` conflicts with the tests' validation, which forbids undescribed fields in every named schema.

**Tests.** `TestDescriptionListsEveryFieldOfTheBalances`, `TestComponentNamesAreDistinct`.
