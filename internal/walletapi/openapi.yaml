openapi: 3.0.3
info:
  title: Lodestone wallet API
  version: "1"
  description: |
    The API of `lodestone wallet serve`. Amounts and balances are values in the smallest part of the fleet's unit,
    such as cents. In a fleet without a unit, every coin is worth 1. Responses may gain
    fields; a request with an unknown or repeated field or query parameter is refused.
    A request body has at most 2 MiB, or 64 MiB for /v1/receive and /v1/preview.
servers:
  - url: http://127.0.0.1:7480
    description: A daemon with one wallet.
  - url: http://127.0.0.1:7480/wallets/{wallet}
    description: One wallet of a host.
    variables: {wallet: {default: alice}}
  - url: http://127.0.0.1:7480/closed-accounts/{wallet}
    description: One closed account of a host, for the administrator. It lacks /v1/receive, /v1/preview and /v1/events.
    variables: {wallet: {default: alice}}
security:
  - bearerToken: []

paths:
  /v1/balance:
    get:
      operationId: getBalance
      summary: Add up the coins as the wallet last knew them
      responses:
        "200":
          description: The value of the coins in each state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Balance"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/gap:
    get:
      operationId: getGap
      summary: Get the restore ID, and whether the wallet may have forgotten operations
      responses:
        "200":
          description: The latest gap.
          content: {application/json: {schema: {$ref: "#/components/schemas/Gap"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/gap/acknowledge:
    post:
      operationId: acknowledgeGap
      summary: Close the gap, once no caller will repeat a send from before it
      requestBody: {$ref: "#/components/requestBodies/Acknowledgement"}
      responses:
        "200":
          description: The closed gap. A repeat succeeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Gap"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/coins:
    get:
      operationId: listCoins
      summary: List coins in ascending order of ID
      parameters:
        - {name: from, in: query, description: The `next` of the previous page., schema: {$ref: "#/components/schemas/CoinID"}}
        - $ref: "#/components/parameters/Limit"
        - {name: state, in: query, description: Only the coins in this state., schema: {$ref: "#/components/schemas/CoinState"}}
      responses:
        "200":
          description: One page of coins.
          content: {application/json: {schema: {$ref: "#/components/schemas/CoinPage"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/history:
    get:
      operationId: listHistory
      summary: List payments and repairs, newest first or, with `after`, oldest first
      parameters:
        - {name: before, in: query, description: The `next` of the previous page., schema: {$ref: "#/components/schemas/OperationID"}}
        - name: after
          in: query
          description: The ID of the last operation already read, or 0 for the start. It excludes `before`.
          schema: {type: integer, format: int64, minimum: 0}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page of operations.
          content: {application/json: {schema: {$ref: "#/components/schemas/HistoryPage"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/history/{id}:
    get:
      operationId: getOperation
      summary: Get one operation, with what has become of its coins
      parameters:
        - $ref: "#/components/parameters/OperationIDInPath"
      responses:
        "200":
          description: The operation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Operation"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/lookup:
    get:
      operationId: findOperation
      summary: Get the operation that an Idempotency-Key belongs to
      parameters:
        - {name: idempotency_key, in: query, required: true, schema: {type: string, minLength: 1}}
      responses:
        "200":
          description: The operation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Operation"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/payments/{id}:
    get:
      operationId: getPayment
      summary: Get an earlier payment again, even if it was claimed or cancelled
      parameters:
        - $ref: "#/components/parameters/OperationIDInPath"
        - {name: qr, in: query, description: "Adds `qr_png`. A payment of more than 5 coins is then `too_large`.", schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/PaymentReply"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/send:
    post:
      operationId: sendCoins
      summary: Mark coins as sent and return their payment
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RestoreIDHeader"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SendRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/PaymentReply"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/transfer:
    description: Only for an open account of a host.
    servers: [{url: "http://127.0.0.1:7480/wallets/{wallet}", variables: {wallet: {default: alice}}}]
    post:
      operationId: transferAmount
      summary: Move an amount to another account of the host, whole or not at all
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RestoreIDHeader"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to, amount]
              properties:
                to: {$ref: "#/components/schemas/WalletID"}
                amount: {$ref: "#/components/schemas/PositiveAmount"}
      responses:
        "200":
          description: The payee has saved the amount, and the payer any change.
          content: {application/json: {schema: {$ref: "#/components/schemas/AccountTransfer"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/preview:
    post:
      operationId: previewPayment
      summary: Get a payment's amount and state without taking or reserving it
      parameters:
        - $ref: "#/components/parameters/RequiredCount"
        - $ref: "#/components/parameters/Timeout"
      requestBody: {$ref: "#/components/requestBodies/PaymentBody"}
      responses:
        "200":
          description: The state of the payment's coins, claimable or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/PaymentPreview"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/receive:
    post:
      operationId: receivePayment
      summary: Take ownership of a payment's coins
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RestoreIDHeader"
        - $ref: "#/components/parameters/RequiredCount"
        - name: amount
          in: query
          description: The price. A payment of less is refused with `wrong_amount`. For one of more, the result has `change`, or the answer is `no_change` and no coin is taken. It implies `all_or_nothing`.
          schema: {$ref: "#/components/schemas/PositiveAmount"}
        - name: all_or_nothing
          in: query
          description: Unless every coin is saved, the error's `result` has the saved ones as `refund`.
          schema: {type: boolean}
        - $ref: "#/components/parameters/Timeout"
      requestBody: {$ref: "#/components/requestBodies/PaymentBody"}
      responses:
        "200": {$ref: "#/components/responses/Transfer"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/cancel:
    post:
      operationId: cancelPayment
      summary: Take back sent coins that the payee has not claimed
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CancelRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Transfer"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/rotate:
    post:
      operationId: rotateCoins
      summary: Replace the secrets of owned coins, which also clears an abandoned transfer
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: Without `coins` it selects the coins that are not restored or, with `restored`, those that are.
        content:
          application/json:
            schema:
              type: object
              properties:
                coins: {$ref: "#/components/schemas/CoinList"}
                restored: {type: boolean, description: "The user's consent to void the payments that the wallet has forgotten in a gap."}
      responses:
        "200": {$ref: "#/components/responses/Transfer"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/check:
    post:
      operationId: checkCoins
      summary: Ask all 25 servers about coins, and drop those that have a new owner
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: {$ref: "#/components/requestBodies/CoinSelection"}
      responses:
        "200":
          description: The state of each coin, healthy or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckReport"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/repair:
    post:
      operationId: repairCoins
      summary: Make coins pass on every reachable server now
      description: It changes no owner. /v1/events reports its progress.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: {$ref: "#/components/requestBodies/CoinSelection"}
      responses:
        "200":
          description: The state of the coins after the repair, healthy or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/RepairReport"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream changes and repair progress
      responses:
        "200":
          description: |
            Server-sent events. Each is named by its kind, and its data is an Event. The first
            is a change. A client that falls 64 events behind loses the oldest.
          content: {text/event-stream: {schema: {$ref: "#/components/schemas/Event"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description
      responses:
        "200":
          description: The OpenAPI document.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/backup:
    description: Requires the token in backup.token. A daemon with a passphrase also accepts the one in api.token.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: writeBackup
      summary: Get a backup, from which `lodestone wallet restore` recreates the wallet, or the whole host
      requestBody: {$ref: "#/components/requestBodies/BackupBody"}
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/event-log:
    description: On a host it has the events of all wallets, and needs the administrator's token or that of --read-token-file.
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: readEventLog
      summary: List the events of the last 30 days, oldest first
      parameters:
        - name: after
          in: query
          description: The `next` of the previous page, or `latest` for the newest event. Without it the page starts at the oldest event.
          schema: {type: string}
        - $ref: "#/components/parameters/Limit"
        - {name: wait_ms, in: query, description: The longest wait for a first event., schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: One page of events, which is empty if none came in time.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/wallets:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: listWallets
      summary: List the IDs of the hosted wallets in ascending order
      parameters:
        - {name: after, in: query, description: The `next` of the previous page., schema: {type: string}}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One page of wallets.
          content: {application/json: {schema: {$ref: "#/components/schemas/WalletPage"}}}
        default: {$ref: "#/components/responses/ErrorReply"}
    post:
      operationId: createWallet
      summary: Create an empty wallet and its token
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {$ref: "#/components/schemas/WalletID"}
                recover: {type: boolean, description: "Wait for a search of the servers for the coins of this ID. The wallet may exist; if it has a token, that stays valid and none is returned."}
      responses:
        "200": {$ref: "#/components/responses/WalletTokenReply"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/wallets/{wallet}/token:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: replaceToken
      summary: Give a wallet a new token, which ends the previous one with the same scopes and its running requests
      parameters:
        - {name: wallet, in: path, required: true, schema: {$ref: "#/components/schemas/WalletID"}}
      requestBody:
        description: Without `scopes` the token has all rights.
        content: {application/json: {schema: {type: object, properties: {scopes: {$ref: "#/components/schemas/Scopes"}}}}}
      responses:
        "200": {$ref: "#/components/responses/WalletTokenReply"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/wallets/{wallet}/close:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: closeAccount
      summary: Close a wallet permanently
      description: With allow_coins it first finishes the pending transfers, or answers no_quorum. Afterwards its token only repeats stored transfers, the administrator pays out its coins under /closed-accounts/{wallet}, and its ID cannot be used again. A repeat succeeds.
      parameters:
        - {name: wallet, in: path, required: true, schema: {$ref: "#/components/schemas/WalletID"}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                allow_coins: {type: boolean, description: "Also close a wallet with coins, which only the administrator can then pay out."}
      responses:
        "200":
          description: The account is closed.
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {$ref: "#/components/schemas/WalletID"}}}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/wallets/{wallet}/mint:
    description: Only on a host with --mint-key, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: mintCoins
      summary: Create coins in a wallet
      parameters:
        - {name: wallet, in: path, required: true, schema: {$ref: "#/components/schemas/WalletID"}}
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RestoreIDHeader"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amount]
              properties:
                amount: {$ref: "#/components/schemas/PositiveAmount"}
                denomination: {type: integer, minimum: 1, description: The value of each coin. Without it the coins are a mix.}
      responses:
        "200": {$ref: "#/components/responses/Transfer"}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/host/balance:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: getHostBalance
      summary: Add up the balances of the open and the closed accounts
      responses:
        "200":
          description: The sums omit the damaged wallets. A coin paid within the host also counts as sent until its payer sees the claim, as for `send.claimed`.
          content: {application/json: {schema: {$ref: "#/components/schemas/HostBalance"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/host/gap:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: getHostGap
      summary: Get the latest gap of the whole host
      responses:
        "200":
          description: The gap, whose restore ID the wallets share.
          content: {application/json: {schema: {$ref: "#/components/schemas/HostGap"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/host/gap/acknowledge:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: acknowledgeHostGap
      summary: Close the host's gap in each wallet that has it, and in those created later
      requestBody: {$ref: "#/components/requestBodies/Acknowledgement"}
      responses:
        "200":
          description: The closed gap. A repeat succeeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/HostGap"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/host/gap/resume-tokens:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: resumeTokens
      summary: Accept the wallets' tokens again after PostgreSQL has lost commits
      description: First repeat the token replacements and closures that may be lost.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [restore_id]
              properties:
                restore_id: {$ref: "#/components/schemas/RestoreID"}
                has_all_wallets:
                  type: boolean
                  description: Every lost wallet has been created again, so later ones need not search for coins.
      responses:
        "200":
          description: The gap, which stays open. A repeat succeeds.
          content: {application/json: {schema: {$ref: "#/components/schemas/HostGap"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /v1/host/rotate:
    description: Only on a host, for the administrator.
    servers: [{url: "http://127.0.0.1:7480"}]
    post:
      operationId: rotateHostCoins
      summary: Rotate the restored coins of every open account
      description: It first finishes the restores, and voids the forgotten payments that are unclaimed. A repeat rotates no coin twice.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [restored], properties: {restored: {type: boolean, enum: [true]}}}
      responses:
        "200":
          description: No restored coin is left.
          content: {application/json: {schema: {$ref: "#/components/schemas/HostRotation"}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /healthz:
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: getHealth
      summary: Test whether the daemon serves
      description: It asks no server.
      security: []
      responses:
        "200":
          description: The daemon serves.
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /readyz:
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: getReadiness
      summary: Test whether the daemon should get requests
      description: A standby, and a daemon that cannot reach its database, answer `unavailable`.
      security: []
      responses:
        "200":
          description: The daemon serves its wallets.
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}
        default: {$ref: "#/components/responses/ErrorReply"}

  /metrics:
    servers: [{url: "http://127.0.0.1:7480"}]
    get:
      operationId: getMetrics
      summary: Get the Prometheus metrics
      security: [{metricsToken: []}, {bearerToken: []}]
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/ErrorReply"}

components:
  securitySchemes:
    metricsToken: {type: http, scheme: bearer, description: The content of metrics.token in the wallet directory.}
    bearerToken: {type: http, scheme: bearer, description: "The content of api.token in the wallet directory, or the token of a hosted wallet."}

  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: New for each change and the same for each retry, also after a restart of the daemon.
      schema: {type: string, pattern: "^[ -~]{1,255}$"}
    RestoreIDHeader:
      name: Restore-Id
      in: header
      description: The wallet's restore ID at the time when the caller created the idempotency key. While a gap is open, a key that the wallet lacks answers `outcome_unknown` unless this is the current one.
      schema: {type: string, pattern: "^[0-9a-f]{16}$"}
    Timeout:
      name: timeout_ms
      in: query
      description: The longest wait for the servers. The default is 10 s plus 1 ms for each coin. A small request that waits this long for memory answers `timeout`.
      schema: {type: integer, minimum: 1, maximum: 600000}
    RequiredCount:
      name: required_count
      in: query
      description: A payment of any other value is refused with `wrong_amount`, and no coin is taken.
      schema: {$ref: "#/components/schemas/PositiveAmount"}
    Limit:
      {name: limit, in: query, description: The page size., schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    OperationIDInPath:
      {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/OperationID"}}

  requestBodies:
    Acknowledgement:
      required: true
      content:
        application/json:
          schema: {type: object, required: [restore_id], properties: {restore_id: {$ref: "#/components/schemas/RestoreID"}}}
    BackupBody:
      content:
        application/json:
          schema:
            type: object
            properties:
              passphrase: {type: string, description: "Encrypts the backup. It must be valid Unicode text without U+FFFD. A daemon that has a passphrase uses that and refuses this field."}
              seed_only: {type: boolean, description: "Leaves out the fleet file, the coins and the history."}
              skip_damaged: {type: boolean, description: "Leaves out the rows that damage has hit. Without it, damage fails the backup."}
    PaymentBody:
      required: true
      content:
        application/json: {schema: {$ref: "#/components/schemas/ReceiveRequest"}}
        text/plain: {schema: {type: string, description: The content of a payment file.}}
    CoinSelection:
      description: Without `coins`, or without a body, every coin is selected.
      content:
        application/json:
          schema:
            type: object
            properties:
              coins: {$ref: "#/components/schemas/CoinList"}

  responses:
    WalletTokenReply:
      description: The wallet's token. The daemon stores only its digest, so it cannot show it again.
      content: {application/json: {schema: {$ref: "#/components/schemas/WalletToken"}}}
    Backup:
      description: The content of a backup file. After an error, the connection closes before the end of the chunked body, or for HTTP/1.0 before its Content-Length.
      headers:
        Lodestone-Encrypted: {schema: {type: boolean}}
      content: {text/plain: {schema: {type: string, pattern: "^lodestone-"}}}
    PaymentReply:
      description: The payment. Whoever has its text can take the coins.
      content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
    Transfer:
      description: Every coin is saved. Any other outcome is an Error with a `result`.
      content: {application/json: {schema: {$ref: "#/components/schemas/TransferResult"}}}
    ErrorReply:
      description: After a 5xx status, repeat the request with the same Idempotency-Key.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    CoinID: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    CoinList: {type: array, minItems: 1, items: {$ref: "#/components/schemas/CoinID"}}
    OperationID: {type: integer, format: int64, minimum: 1}
    Count: {type: integer, format: int64, minimum: 0, description: "In a balance, an operation, a payment, a preview or a transfer's result, a value in the fleet's smallest unit."}
    PositiveAmount: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991, description: "A value in the fleet's smallest unit: with 2 decimals, 1250 is 12.50."}
    Unit:
      type: object
      description: Absent in a fleet without a unit, whose coins are all worth 1.
      required: [name, decimals]
      properties:
        name: {type: string}
        decimals: {type: integer, minimum: 0, maximum: 8}
    Repayment:
      type: object
      description: Change or a refund, to hand to the payer. It is a send like any other, and whoever has its text can take the coins. Once a cancel has taken back any of its coins, it is the result's `cancelled_repayment`, which has the value of those coins and no text.
      required: [id, amount]
      properties:
        id: {$ref: "#/components/schemas/OperationID"}
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        payment: {type: string, pattern: "^lodestone-payment-"}
    Generation: {type: integer, format: int64, minimum: 0, description: The number of the coin's ownership changes.}
    ServerList: {type: array, items: {type: integer, minimum: 0, maximum: 24}}
    CoinState:
      type: string
      enum: [owned, sent, incoming, rotating]
      description: A sent coin is not known to be claimed. An incoming or rotating coin has a pending transfer.

    WalletID: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
    WalletToken:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/WalletID"}
        token: {type: string}
        scopes: {$ref: "#/components/schemas/Scopes"}
    Scopes: {type: array, minItems: 1, items: {type: string, enum: [read, receive, send]}}
    WalletPage:
      type: object
      description: The last page has no `next`.
      required: [wallets]
      properties:
        wallets: {type: array, items: {$ref: "#/components/schemas/WalletID"}}
        next: {$ref: "#/components/schemas/WalletID"}

    SendRequest:
      type: object
      description: Exactly one of `amount`, its earlier name `count`, and `coins`, for at most 100,000 coins. Without exact coins the send overpays as little as it can, up to `max_amount`, or answers `no_exact_coins`.
      properties:
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        count: {$ref: "#/components/schemas/PositiveAmount"}
        max_amount: {$ref: "#/components/schemas/PositiveAmount"}
        qr: {type: boolean, description: "Adds `qr_png`. A new payment of more than 5 coins is then refused with `too_large`."}
        coins: {$ref: "#/components/schemas/CoinList"}
    ReceiveRequest:
      type: object
      required: [payment]
      properties:
        payment: {type: string, description: "White space, quoting and surrounding text are ignored."}
    CancelRequest:
      type: object
      description: Exactly one of the fields.
      properties:
        payment_id: {$ref: "#/components/schemas/OperationID"}
        coins: {$ref: "#/components/schemas/CoinList"}
        all: {type: boolean}

    RestoreID: {type: string, pattern: "^[0-9a-f]{16}$", description: It changes with each gap. Before the first it is all zeros.}
    GapCause: {type: string, enum: [restore, older_copy, copy, unexplained_transfer, move]}
    Gap:
      type: object
      description: The latest return of the wallet to an earlier state. `cause` is absent before the first.
      required: [restore_id, is_open]
      properties:
        restore_id: {$ref: "#/components/schemas/RestoreID"}
        is_open: {type: boolean, description: The gap is not acknowledged.}
        cause: {$ref: "#/components/schemas/GapCause"}
    HostGap:
      type: object
      description: "`open_count` counts the wallets with an open gap, also one of their own."
      required: [restore_id, is_open, open_count]
      properties:
        restore_id: {$ref: "#/components/schemas/RestoreID"}
        is_open: {type: boolean}
        cause: {$ref: "#/components/schemas/GapCause"}
        open_count: {$ref: "#/components/schemas/Count"}
        tokens_suspended: {type: boolean, description: Present while the wallets' tokens are refused.}
    HostRotation:
      type: object
      description: "`saved` counts the coins that are spendable now, and `taken` those that a payee claimed first."
      required: [wallet_count, saved, taken, pending]
      properties:
        wallet_count: {$ref: "#/components/schemas/Count"}
        saved: {$ref: "#/components/schemas/Count"}
        taken: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
    RestoreUnfinished:
      type: boolean
      description: Present while a restore is unfinished, so that the result may lack coins or list spent ones. The daemon continues it.
    Balance:
      type: object
      description: The value of the coins in each state. `suspect` counts the coins, in any state, that are not known to pass on all 25 servers.
      required: [owned, sent, incoming, rotating, suspect]
      properties:
        owned: {$ref: "#/components/schemas/Count"}
        sent: {$ref: "#/components/schemas/Count"}
        incoming: {$ref: "#/components/schemas/Count"}
        rotating: {$ref: "#/components/schemas/Count"}
        suspect: {$ref: "#/components/schemas/Count"}
        restored: {type: integer, minimum: 1, description: The owned coins that a forgotten payment may contain. No send takes them.}
        reserved: {type: integer, minimum: 1, description: The owned coins that an unfinished receive may pay as change or as a refund.}
        unit: {$ref: "#/components/schemas/Unit"}
        is_capped: {type: boolean, description: A value is above what this 32-bit daemon can represent.}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}
    HostBalance:
      type: object
      description: The sum of each field of `Balance`, and the numbers of open, restoring and damaged accounts.
      required: [owned, sent, incoming, rotating, suspect, wallet_count, restoring_count, damaged_count]
      properties:
        owned: {$ref: "#/components/schemas/Count"}
        sent: {$ref: "#/components/schemas/Count"}
        incoming: {$ref: "#/components/schemas/Count"}
        rotating: {$ref: "#/components/schemas/Count"}
        suspect: {$ref: "#/components/schemas/Count"}
        restored: {$ref: "#/components/schemas/Count"}
        reserved: {$ref: "#/components/schemas/Count"}
        unit: {$ref: "#/components/schemas/Unit"}
        is_capped: {type: boolean}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}
        wallet_count: {$ref: "#/components/schemas/Count"}
        restoring_count: {$ref: "#/components/schemas/Count"}
        damaged_count: {$ref: "#/components/schemas/Count"}
    Coin:
      type: object
      required: [id, generation, state]
      properties:
        id: {$ref: "#/components/schemas/CoinID"}
        generation: {$ref: "#/components/schemas/Generation"}
        state: {$ref: "#/components/schemas/CoinState"}
        suspect_servers: {$ref: "#/components/schemas/ServerList"}
        is_restored: {type: boolean, description: A forgotten payment may contain the coin.}
        value: {type: integer, minimum: 1, description: Absent in a fleet without a unit.}
    CoinPage:
      type: object
      description: The last page has no `next`.
      required: [coins]
      properties:
        coins: {type: array, items: {$ref: "#/components/schemas/Coin"}}
        next: {$ref: "#/components/schemas/CoinID"}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}

    Operation:
      type: object
      description: |
        `saved` counts the coins that the wallet got or repaired, `taken` those that it did not
        get, and `pending` the rest. For a send they count the coins that were taken back,
        claimed, and not known to be claimed. `servers` lists the servers that a repair fixed.
        `already_received` counts the coins that another operation or another copy of the wallet got first,
        and `invalid` those of `taken` whose spend tokens matched no record. Kind `spent`
        holds those that another copy spent. `claim_time` is when the wallet last saw a coin of a send
        claimed. Over the history, `balance_change` adds up to the owned, sent and rotating coins.
      required: [id, kind, time, coin_count, pending, saved, taken, balance_change, coins]
      properties:
        id: {$ref: "#/components/schemas/OperationID"}
        kind: {type: string, enum: [send, receive, mint, cancel, rotate, repair, restore, spent]}
        time: {type: string, format: date-time}
        idempotency_key: {type: string}
        amount: {$ref: "#/components/schemas/Count"}
        distinct_coins: {type: integer, minimum: 0, description: "The number of coins. `amount`, and its earlier name `coin_count`, is their value."}
        price: {type: integer, minimum: 1, description: "The `amount` parameter of a receive, or the `amount` of a transfer."}
        peer: {type: string, description: The other account of an operation that belongs to a transfer inside a host.}
        is_unsettled: {type: boolean, description: The receive may still pay change or a refund.}
        is_capped: {type: boolean, description: A value may be above what this 32-bit daemon can represent.}
        is_withheld: {type: boolean, description: As in a TransferResult.}
        purpose: {type: string, enum: [change, refund], description: "Set in a receive that has paid something back, which has `repayment_id`, and in that send, which has `receive_id`."}
        repayment_id: {$ref: "#/components/schemas/OperationID"}
        receive_id: {$ref: "#/components/schemas/OperationID"}
        coin_count: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
        saved: {$ref: "#/components/schemas/Count"}
        taken: {$ref: "#/components/schemas/Count"}
        already_received: {$ref: "#/components/schemas/Count"}
        invalid: {$ref: "#/components/schemas/Count"}
        uncertain: {type: integer, minimum: 0, description: "Of a send's `saved` and `taken`, the coins of which a restored wallet cannot tell whether they were claimed or taken back. Of a receive's or cancel's `taken`, those with the outcome `uncertain`."}
        balance_change: {type: integer}
        claim_time: {type: string, format: date-time}
        coins: {type: array, maxItems: 100, description: The first 100 coins., items: {$ref: "#/components/schemas/CoinID"}}
        servers: {$ref: "#/components/schemas/ServerList"}
    HistoryPage:
      type: object
      description: The last page has no `next`.
      required: [operations]
      properties:
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        unit: {$ref: "#/components/schemas/Unit"}
        next: {$ref: "#/components/schemas/OperationID"}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}

    Payment:
      type: object
      required: [id, amount, coin_count, payment]
      properties:
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        change_due: {type: integer, minimum: 1, description: The part of `amount` above the requested one. Only the payee can return it.}
        notice: {type: string, description: A message for people about `change_due`.}
        unit: {$ref: "#/components/schemas/Unit"}
        qr_png: {type: string, format: byte, description: "The QR code of `payment`, as a PNG image."}
        id: {$ref: "#/components/schemas/OperationID"}
        coin_count: {$ref: "#/components/schemas/Count"}
        is_repeat: {type: boolean, description: An earlier request made this payment.}
        payment: {type: string, pattern: "^lodestone-payment-"}
    PaymentPreview:
      type: object
      description: The other counts add up to `coin_count`. The payer can still cancel a claimable coin.
      required: [coin_count, claimable, already_received, pending, taken, invalid, no_quorum]
      properties:
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        unit: {$ref: "#/components/schemas/Unit"}
        coin_count: {$ref: "#/components/schemas/Count"}
        claimable: {$ref: "#/components/schemas/Count"}
        already_received: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
        taken: {$ref: "#/components/schemas/Count"}
        invalid: {$ref: "#/components/schemas/Count"}
        no_quorum: {$ref: "#/components/schemas/Count"}
    CoinOutcome:
      type: object
      required: [id, outcome]
      properties:
        id: {$ref: "#/components/schemas/CoinID"}
        outcome: {type: string, enum: [saved, already_received, pending, taken, invalid, uncertain]}
    AccountTransfer:
      type: object
      description: "`id` is the send in the payer's history, and `receive_id` the receive in the payee's. `change` went to the payee and back."
      required: [id, receive_id, amount]
      properties:
        id: {$ref: "#/components/schemas/OperationID"}
        receive_id: {$ref: "#/components/schemas/OperationID"}
        amount: {$ref: "#/components/schemas/PositiveAmount"}
        change: {$ref: "#/components/schemas/PositiveAmount"}
        is_repeat: {type: boolean}
        unit: {$ref: "#/components/schemas/Unit"}
    TransferResult:
      type: object
      description: Only saved coins are new money. `id` is absent if the request stored no operation.
      required: [saved, already_received, pending, taken, invalid, coins]
      properties:
        id: {$ref: "#/components/schemas/OperationID"}
        is_repeat: {type: boolean, description: An earlier request with this Idempotency-Key started the transfer.}
        saved: {$ref: "#/components/schemas/Count"}
        already_received: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
        taken: {$ref: "#/components/schemas/Count"}
        invalid: {$ref: "#/components/schemas/Count"}
        uncertain: {type: integer, minimum: 0, description: "The coins that this receive or cancel may have got, and that a copy or an earlier state of the wallet has then spent."}
        kept: {type: integer, minimum: 1, description: "What a receive with `amount` or `all_or_nothing` has added for good: `saved`, less `change` or `refund`."}
        change: {$ref: "#/components/schemas/Repayment"}
        refund: {$ref: "#/components/schemas/Repayment"}
        cancelled_repayment: {$ref: "#/components/schemas/Repayment"}
        is_repayment_uncertain: {type: boolean, description: "A coin of the change or refund is spent, and after a gap the wallet cannot tell whether the payer has claimed it or a forgotten cancel has taken it back."}
        settled_receives: {type: array, items: {$ref: "#/components/schemas/OperationID"}, description: "The receives with `amount` or `all_or_nothing` that a resume has finished. The counts omit them, and a repeat of each returns its result."}
        is_capped: {type: boolean, description: A value may be above what this 32-bit daemon can represent.}
        is_withheld: {type: boolean, description: "The receive has paid no change or refund, because a copy or an earlier state of the wallet may have paid it."}
        unit: {$ref: "#/components/schemas/Unit"}
        coins: {type: array, items: {$ref: "#/components/schemas/CoinOutcome"}}

    CoinStatus:
      type: object
      required: [id, generation, health, servers]
      properties:
        id: {$ref: "#/components/schemas/CoinID"}
        generation: {$ref: "#/components/schemas/Generation"}
        health: {type: string, enum: [healthy, fractured, pending, claimed, spent, no_quorum, unknown]}
        servers:
          type: string
          pattern: "^[.ONVSF?]{25}$"
          description: |
            One character for each server: `.` passes, `O` older record, `N` record without its secret,
            `V` voted for a new owner, `S` newer record (perhaps this wallet's) or rival record,
            `F` still recovering, `?` no answer.
    CheckReport:
      type: object
      required: [healthy, fractured, pending, claimed, spent, no_quorum, unknown, coins]
      properties:
        healthy: {$ref: "#/components/schemas/Count"}
        fractured: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
        claimed: {$ref: "#/components/schemas/Count"}
        spent: {$ref: "#/components/schemas/Count"}
        no_quorum: {$ref: "#/components/schemas/Count"}
        unknown: {$ref: "#/components/schemas/Count"}
        coins: {type: array, items: {$ref: "#/components/schemas/CoinStatus"}}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}
    RepairReport:
      type: object
      description: "`fixed` counts the coins that were fixed on at least one server."
      required: [healthy, fractured, pending, claimed, spent, no_quorum, unknown, fixed, unhealthy]
      properties:
        healthy: {$ref: "#/components/schemas/Count"}
        fractured: {$ref: "#/components/schemas/Count"}
        pending: {$ref: "#/components/schemas/Count"}
        claimed: {$ref: "#/components/schemas/Count"}
        spent: {$ref: "#/components/schemas/Count"}
        no_quorum: {$ref: "#/components/schemas/Count"}
        unknown: {$ref: "#/components/schemas/Count"}
        fixed: {$ref: "#/components/schemas/Count"}
        unhealthy: {type: array, items: {$ref: "#/components/schemas/CoinStatus"}}
        restore_unfinished: {$ref: "#/components/schemas/RestoreUnfinished"}

    Event:
      type: object
      description: A change has `balance`, a progress has `progress`, and a repair has `coin_count` and `servers`.
      required: [kind]
      properties:
        kind: {type: string, enum: [change, progress, repair]}
        balance: {$ref: "#/components/schemas/Balance"}
        progress: {$ref: "#/components/schemas/Progress"}
        coin_count: {$ref: "#/components/schemas/Count"}
        servers: {$ref: "#/components/schemas/ServerList"}
    EventCursor: {type: string, pattern: "^[0-9]+-[0-9a-f]{16}$", description: The ID of an event. No ID recurs.}
    LogEvent:
      type: object
      description: "`operation` is the item of the history as of the event's commit. Skip a `type` that you do not know."
      required: [id, type, time]
      properties:
        id: {$ref: "#/components/schemas/EventCursor"}
        type: {type: string, example: send.claimed}
        time: {type: string, format: date-time}
        wallet: {$ref: "#/components/schemas/WalletID"}
        operation: {$ref: "#/components/schemas/Operation"}
        gap: {$ref: "#/components/schemas/Gap"}
        recovery: {$ref: "#/components/schemas/Recovery"}
    Recovery:
      type: object
      description: The server may lack the coins that were received or repaired from `horizon` on. Without `horizon_time` it may lack any.
      required: [server, incarnation, horizon]
      properties:
        server: {type: integer, minimum: 0, maximum: 24}
        incarnation: {type: integer, format: int64, minimum: 2}
        horizon: {type: integer, format: int64, minimum: 0, description: "The fleet's logical time, in units of 250 ms."}
        horizon_time: {type: string, format: date-time}
    EventPage:
      type: object
      description: The events after `after`, up to `next`. A webhook has it as `data`.
      required: [events, after, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/LogEvent"}}
        unit: {$ref: "#/components/schemas/Unit"}
        after: {$ref: "#/components/schemas/EventCursor"}
        next: {$ref: "#/components/schemas/EventCursor"}
    Progress:
      type: object
      required: [done, total]
      properties:
        done: {$ref: "#/components/schemas/Count"}
        total: {$ref: "#/components/schemas/Count"}

    Error:
      type: object
      description: "`result` gives each coin's outcome when a transfer did not save all of them. `no_quorum` with `result` means that the transfer is stored; from a send, which needs a quorum only during a restore, it means that no payment was made."
      required: [error, code]
      properties:
        error: {type: string, description: A message for people. Its wording may change.}
        code:
          type: string
          enum:
            - invalid_request
            - idempotency_key_required
            - malformed_payment
            - other_fleet
            - unauthorized
            - forbidden_host
            - insufficient_scope
            - cursor_expired
            - not_found
            - unknown_cursor
            - method_not_allowed
            - wallet_exists
            - idempotency_key_reused
            - outcome_unknown
            - insufficient_coins
            - no_exact_coins
            - no_change
            - transfer_returned
            - transfer_unfinished
            - restored_coins
            - other_gap
            - not_owned
            - transfer_pending
            - spent
            - unknown_coin
            - already_received
            - wrong_amount
            - account_not_empty
            - account_closed
            - too_large
            - storage_failed
            - data_damaged
            - internal
            - no_quorum
            - timeout
            - busy
            - result_unavailable
            - shutting_down
            - unavailable
            - tokens_suspended
            - token_replaced
        result: {$ref: "#/components/schemas/TransferResult"}
        cursor: {$ref: "#/components/schemas/CursorError"}
        lowest_amount: {type: integer, minimum: 1, description: "Comes with `no_exact_coins`: the lowest `max_amount` that the wallet can pay."}

    CursorError:
      type: object
      description: Comes with `unknown_cursor`. The history lacks the operation `after`, as after a restore.
      required: [after, resume_after, preceding]
      properties:
        after: {$ref: "#/components/schemas/OperationID"}
        resume_after: {type: integer, minimum: 0, description: The cursor with which no reader misses an operation. Skip the IDs that you have.}
        preceding: {type: integer, minimum: 0, description: "The newest operation below `after`, or 0. A reader that has it may resume there instead."}
