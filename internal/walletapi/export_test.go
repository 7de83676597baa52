package walletapi

import (
	"slices"
	"strings"
)

// Description is the embedded openapi.yaml.
var Description = description

// ListOperations returns "METHOD PATH PARAMETER..." for each route, with its query parameters and headers.
func ListOperations() (operations []string) {
	for _, route := range slices.Concat(listWalletRoutes(), listDaemonRoutes(), listAdministrationRoutes()) {
		fields := []string{route.method, route.path}
		if route.requiresKey {
			fields = append(fields, keyHeader)
		}
		if route.path == "/v1/send" || route.path == "/v1/receive" {
			fields = append(fields, restoreIDHeader)
		}
		operations = append(operations, strings.Join(append(fields, route.queryParameters...), " "))
	}
	return operations
}

// GetErrorStatuses returns the HTTP status of each error code.
func GetErrorStatuses() map[string]int {
	statuses := map[string]int{internalErrorKind.code: internalErrorKind.status}
	for _, kind := range errorKinds {
		statuses[kind.code] = kind.status
	}
	return statuses
}
