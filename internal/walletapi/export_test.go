package walletapi

import (
	"path"
	"slices"
	"strings"
)

// Description is the embedded openapi.yaml.
var Description = description

// ListOperations returns "METHOD PATH PARAMETER..." for each route, with its query parameters and headers.
func ListOperations() (operations []string) {
	transfer := buildTransferRoute(accessWallet)
	transfer.path = TransferPath
	for _, route := range slices.Concat(listWalletRoutes(), listDaemonRoutes(), listAdministrationRoutes(), []route{transfer}) {
		fields := []string{route.method, route.path}
		if route.requiresKey {
			fields = append(fields, keyHeader)
		}
		if slices.Contains([]string{"send", "receive", "transfer", "mint"}, path.Base(route.path)) {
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
