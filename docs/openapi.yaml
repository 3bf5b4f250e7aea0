openapi: 3.1.0
info:
  title: tipfleet
  version: '1'
  description: >-
    The HTTP interface, but for the routes that only tipfleet import calls. Queries go to any gateway or replica, or to a balancer in front of them. Blocks go to a feed, and
    administration to any coordinator node. Hex is read in either case and written in lower case. Every GET on a
    gateway or replica also takes HEAD and OPTIONS. Later releases may add members to any object. docs/api.md explains the
    guarantees, and lists the errors that any request can get, such as those for its size or for an overloaded server.
    A trusted proxy also gets the header Ledger-Cost with each answer. Every query takes Ledger-Timing, Ledger-Quota and X-Request-Id,
    and can get Server-Timing or the response OverQuota, as /v1/tip shows. docs/quotas.md explains them.
servers:
  - {url: '/', description: 'The gateway or replica that serves this file'}
  - {url: 'http://127.0.0.1:8080', description: 'A gateway, a replica or a balancer'}
tags:
  - {name: upstream, description: Served by a gateway that has an upstream node.}
  - {name: queries, description: On any gateway or replica. Open to all origins.}
  - {name: monitoring, description: On every node.}
  - {name: feed, description: On any feed.}
  - {name: administration, description: On any coordinator node.}
security: []

paths:
  /v1/tip:
    get:
      operationId: getTip
      tags: [queries]
      summary: The tip's header
      parameters:
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: Ledger-Timing, in: header, description: Asks for the header Server-Timing., schema: {type: string, enum: ['true']}}
        - {name: Ledger-Quota, in: header, description: 'From a proxy: the cost that this client may spend in 10 s, unless the gateway has a quota for it.', schema: {type: integer, minimum: 1}}
        - {name: X-Request-Id, in: header, description: Names the request in the slow log., schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/Header'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '429': {$ref: '#/components/responses/OverQuota'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/blocks/at:
    get:
      operationId: getBlockAtTime
      tags: [queries]
      summary: The header of the last block at or before a time, or of the first at or after it
      parameters:
        - {name: time, in: query, required: true, description: Seconds since 1970., schema: {$ref: '#/components/schemas/Count'}}
        - {name: closest, in: query, schema: {type: string, enum: [before, after], default: before}}
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Header'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/blocks/{block}:
    get:
      operationId: getBlock
      tags: [queries]
      summary: The header of a block on the tip's chain
      parameters:
        - $ref: '#/components/parameters/Block'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Header'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/blocks/{block}/transactions:
    get:
      operationId: listBlockTransactions
      tags: [queries]
      summary: A page of a block's transactions, in block order
      parameters:
        - $ref: '#/components/parameters/Block'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transactions'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transactions/{hash}:
    get:
      operationId: getTransaction
      tags: [queries]
      summary: A transaction on the tip's chain, and its place
      parameters:
        - $ref: '#/components/parameters/Hash'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transaction'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transactions/{hash}/receipt:
    get:
      operationId: getReceipt
      tags: [queries]
      summary: A transaction's outcome
      parameters:
        - $ref: '#/components/parameters/Hash'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transactions/{hash}/logs:
    get:
      operationId: listLogs
      tags: [queries]
      summary: A page of a transaction's logs, in their order
      parameters:
        - $ref: '#/components/parameters/Hash'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Logs'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transactions/{hash}/transfers:
    get:
      operationId: listTransactionTransfers
      tags: [queries]
      summary: A transaction's transfers of every kind, in their order
      parameters:
        - $ref: '#/components/parameters/Hash'
        - $ref: '#/components/parameters/Order'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transfers'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts:
    get:
      operationId: listAccounts
      tags: [queries]
      summary: Several accounts as of one block, in the order asked
      parameters:
        - $ref: '#/components/parameters/Addresses'
        - $ref: '#/components/parameters/Height'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Accounts'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}:
    get:
      operationId: getAccount
      tags: [queries]
      summary: An account's balance and nonce; "0" and 0 if it is unknown
      parameters:
        - $ref: '#/components/parameters/Address'
        - $ref: '#/components/parameters/Height'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Account'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}/transactions:
    get:
      operationId: listAccountTransactions
      tags: [queries]
      summary: A page of the transactions that name an account, newest first
      parameters:
        - $ref: '#/components/parameters/Address'
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transactions'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/blocks/{block}/payments:
    get:
      operationId: listPayments
      tags: [queries]
      summary: All that a block's successful transactions paid and transferred, in block order
      parameters:
        - $ref: '#/components/parameters/Block'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Payments'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}
    post:
      operationId: listPaymentsOfAccounts
      tags: [queries]
      summary: The same, but only the items whose `from` or `to` is one of these accounts
      parameters:
        - $ref: '#/components/parameters/Block'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/LedgerAfter'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accounts]
              properties:
                accounts: {type: array, maxItems: 10000, items: {type: string, pattern: '^0[xX][0-9a-fA-F]{40}$'}}
      responses:
        '200': {$ref: '#/components/responses/Payments'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transactions:
    get:
      operationId: listTransactions
      tags: [queries]
      summary: A page of all the chain's transactions, newest first
      parameters:
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transactions'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}/transactions/count:
    get:
      operationId: countAccountTransactions
      tags: [queries]
      summary: How many transactions an account's history has
      parameters:
        - $ref: '#/components/parameters/Address'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/HistoryCount'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}/assets:
    get:
      operationId: listAccountAssets
      tags: [queries]
      summary: A page of the tokens that an account has ever sent or received, the latest to appear first
      parameters:
        - $ref: '#/components/parameters/Address'
        - {name: kinds, in: query, description: Give each token's kind. A page then has at most 100., schema: {type: boolean}}
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Assets'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/transfers:
    get:
      operationId: listTransfers
      tags: [queries]
      summary: A page of the transfers of an account, of a token or of both, newest first
      parameters:
        - {name: account, in: query, schema: {$ref: '#/components/schemas/AnyCaseAddress'}}
        - {name: asset, in: query, schema: {$ref: '#/components/schemas/AnyCaseAddress'}}
        - {name: kind, in: query, description: Only this kind., schema: {type: string, enum: [coin, creation, token, wrap, unwrap, erc721, erc1155]}}
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Transfers'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/logs:
    get:
      operationId: searchLogs
      tags: [queries]
      summary: A page of logs, newest first. Give an address, a topic or both
      parameters:
        - {name: address, in: query, schema: {$ref: '#/components/schemas/AnyCaseAddress'}}
        - {name: topic0, in: query, schema: {$ref: '#/components/schemas/AnyCaseHash'}}
        - {name: topic1, in: query, schema: {$ref: '#/components/schemas/AnyCaseHash'}}
        - {name: topic2, in: query, schema: {$ref: '#/components/schemas/AnyCaseHash'}}
        - {name: topic3, in: query, schema: {$ref: '#/components/schemas/AnyCaseHash'}}
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/PlacedLogs'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}/balances:
    get:
      operationId: getTokenBalances
      tags: [upstream]
      summary: An account's balances of some tokens, which a gateway asks of its upstream node
      parameters:
        - $ref: '#/components/parameters/Address'
        - {name: asset, in: query, required: true, explode: true, schema: {type: array, minItems: 1, maxItems: 25, items: {$ref: '#/components/schemas/AnyCaseAddress'}}}
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/TokenBalances'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/accounts/{address}/holdings:
    get:
      operationId: listHoldings
      tags: [upstream]
      summary: A page of up to 100 of an account's tokens, in the order of its assets, without those whose balance is 0
      parameters:
        - $ref: '#/components/parameters/Address'
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Holdings'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/tokens/{address}:
    get:
      operationId: getToken
      tags: [upstream]
      summary: A token's name, symbol, decimals and supply, which a gateway asks of its upstream node
      parameters:
        - $ref: '#/components/parameters/Address'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Token'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/stream:
    get:
      operationId: streamTips
      tags: [queries]
      summary: Server-sent events of tips, blocks or some accounts' payments, forks and marks
      description: >-
        The data of a `tip`, `block`, `searched`, `safe`, `finalized` or `following` event is a HeaderAnswer, of a `fork` event a
        ForkAnswer, of a `payments` event a WatchedPaymentsAnswer, of a `lost` event an Absence, and of the closing `unavailable` event a Refusal.
      parameters:
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: blocks, in: query, description: Send every block in place of tips., schema: {type: string, enum: [all]}}
        - name: account
          in: query
          description: Send these accounts' payments in place of tips, one event for each block that has any. Not together with `blocks`.
          schema: {type: array, maxItems: 100, items: {type: string, pattern: '^0[xX][0-9a-fA-F]{40}$'}}
        - name: after
          in: query
          description: The last block that the client has. Last-Event-ID wins over it.
          schema: {$ref: '#/components/schemas/BlockText'}
        - {name: Last-Event-ID, in: header, schema: {$ref: '#/components/schemas/BlockText'}}
      responses:
        '200':
          description: The stream, which begins with the present tip.
          headers:
            Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
            Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
            Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
            Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
          content: {text/event-stream: {schema: {type: string}}}
        '400': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /rpc:
    get:
      operationId: openWebSocket
      tags: [queries]
      summary: A WebSocket for Ethereum JSON-RPC and its subscriptions, which docs/json-rpc.md describes
      parameters:
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: ledger, in: query, description: 'Each message then has a member `ledger`, which names its block.', schema: {type: string, enum: ['1']}}
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [websocket]}}
      responses:
        '101': {description: The connection is a WebSocket from here on.}
    post:
      operationId: callEthereum
      tags: [queries]
      summary: Ethereum JSON-RPC; a whole batch is answered from one tip. A POST to / does the same
      parameters:
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: lost, in: query, description: Answer from the dead branch while the ledger is lost., schema: {type: string, enum: [serve]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: '#/components/schemas/RpcCall'
                - {type: array, minItems: 1, items: {$ref: '#/components/schemas/RpcCall'}}
      responses:
        '200':
          description: Results and errors. The block headers are left out when no reply comes from the tip, or any is an upstream node's own.
          headers:
            Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
            Ledger-Epoch: {schema: {type: integer}}
            Ledger-Token: {schema: {type: string}}
            Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
          content: {application/json: {schema: {$ref: '#/components/schemas/RpcReplies'}}}
        '204': {description: The request held only notifications.}
        '413': {$ref: '#/components/responses/Rejected'}
        '429':
          description: A retryable refusal, as error -32005 for each call that has an id. It has no Retry-After.
          content: {application/json: {schema: {$ref: '#/components/schemas/RpcReplies'}}}

  /api:
    get:
      operationId: callEtherscan
      tags: [queries]
      summary: Etherscan's dialect, whose actions and their parameters are in etherscan.md. A POST of a form works too
      parameters:
        - {name: module, in: query, required: true, schema: {type: string, enum: [account, block, logs, stats, transaction, proxy]}}
        - {name: action, in: query, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: others, in: query, explode: true, schema: {type: object, additionalProperties: true}}
      responses:
        '200': {$ref: '#/components/responses/Etherscan'}
        '429': {$ref: '#/components/responses/Etherscan'}

  /v2/api:
    get:
      operationId: callEtherscanV2
      tags: [queries]
      summary: Etherscan's dialect, whose actions and their parameters are in etherscan.md. A POST of a form works too
      parameters:
        - {name: module, in: query, required: true, schema: {type: string, enum: [account, block, logs, stats, transaction, proxy]}}
        - {name: action, in: query, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/LedgerAfter'
        - {name: others, in: query, explode: true, schema: {type: object, additionalProperties: true}}
      responses:
        '200': {$ref: '#/components/responses/Etherscan'}
        '429': {$ref: '#/components/responses/Etherscan'}

  /health/live:
    get:
      operationId: getLiveness
      tags: [monitoring]
      summary: Whether the process answers at all
      responses:
        '200': {$ref: '#/components/responses/Healthy'}

  /health/ready:
    get:
      operationId: getReadiness
      tags: [monitoring]
      summary: Whether the node should get new requests
      description: >-
        A gateway or replica is ready if a query would be answered now, it has room for a connection or an idle one to close, and no stop has begun. A feed or
        coordinator node is ready while it hears a leader.
      responses:
        '200': {$ref: '#/components/responses/Healthy'}
        '503': {$ref: '#/components/responses/Refused'}

  /:
    get:
      operationId: getIndex
      tags: [queries]
      summary: A page that says what this port serves. A POST or a WebSocket here is as at /rpc
      responses:
        '200':
          description: HTML.
          content: {text/html: {schema: {type: string}}}

  /openapi.yaml:
    get:
      operationId: getOpenApi
      tags: [queries]
      summary: This file
      responses:
        '200':
          description: YAML.
          content: {application/yaml: {schema: {type: string}}}

  /metrics:
    get:
      operationId: getMetrics
      tags: [monitoring]
      summary: The node's metrics
      responses:
        '200':
          description: Prometheus text.
          content: {text/plain: {schema: {type: string}}}

  /v1/blocks:
    get:
      operationId: listBlocks
      tags: [queries]
      summary: A page of the headers of the tip's chain, newest first
      parameters:
        - $ref: '#/components/parameters/Before'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Order'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/At'
        - $ref: '#/components/parameters/IfNoneMatch'
        - $ref: '#/components/parameters/LedgerAfter'
      responses:
        '200': {$ref: '#/components/responses/Headers'}
        '304': {$ref: '#/components/responses/NotModified'}
        '400': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Absent'}
        '409': {$ref: '#/components/responses/Absent'}
        '413': {$ref: '#/components/responses/TooMuch'}
        '503': {$ref: '#/components/responses/Refused'}
    post:
      operationId: publishBlock
      tags: [feed]
      security: [token: []]
      summary: Publishes a block, which becomes the ledger's head unless it is spent or to be staged
      parameters:
        - name: wait
          in: query
          description: Answer only when the block or a newer one is the tip. The status is abandoned if that one is on another branch.
          schema: {type: string, enum: [tip]}
        - {name: head, in: query, description: "False stages the block, and true makes it the head at once. Without it, a fork that is no higher than the head is provisional, unless it has wait=tip or ends a run of head=false. It is then not served until it outgrows the head.", schema: {type: boolean}}
        - {name: after, in: query, description: Move the head only if it is this block., schema: {$ref: '#/components/schemas/Hash'}}
        - {name: afterOrder, in: query, description: Move the head only if this is the headOrder of /v1/ledger., schema: {$ref: '#/components/schemas/Count'}}
        - {name: current, in: query, description: The ledger stands on this block now. It needs after or afterOrder. With afterOrder a spent block becomes the head again., schema: {type: boolean}}
        - {name: rewind, in: query, description: "The block is of a branch that forks below the final height. It needs after, and head=false on all but the last block, which needs afterOrder.", schema: {type: boolean}}
        - {name: safe, in: query, description: The ledger's safe height as of this block., schema: {$ref: '#/components/schemas/Count'}}
        - {name: finalized, in: query, description: The ledger's finalized height as of this block., schema: {$ref: '#/components/schemas/Count'}}
        - {name: stateFrom, in: query, description: The first height at which every account is known., schema: {$ref: '#/components/schemas/Count'}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/PublishedBlock'}}
          application/vnd.tipfleet.block: {}
          application/vnd.tipfleet.branch: {}
      responses:
        '202':
          description: Registered, with two durable copies. Posting a known block again is also 202.
          content:
            application/json:
              schema:
                type: object
                required: [height, hash, status]
                properties:
                  height: {$ref: '#/components/schemas/Count'}
                  hash: {$ref: '#/components/schemas/Hash'}
                  status: {type: string, enum: [accepted, staged, tip, abandoned]}
                  storedForMicros: {type: [integer, 'null'], description: How long this feed has had the block's file.}
                  hint: {type: string, description: "How to make the block the head. It comes only with the status staged, for a post that did not ask for that."}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '409':
          $ref: '#/components/responses/Rejected'
          description: The code is unknown_parent, before_first_block, conflicting_block, fork_too_deep, head_moved, marks_needed or too_many_staged.
        '413': {$ref: '#/components/responses/Rejected'}
        '429': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger:
    get:
      operationId: getLedger
      tags: [feed]
      security: [token: []]
      summary: What a publisher needs to carry on where the fleet is
      responses:
        '200':
          description: The ledger as the feed knows it.
          content:
            application/json:
              schema:
                type: object
                required: [head, tip, finalHeight, blocks, staged, missing]
                properties:
                  head: {oneOf: [$ref: '#/components/schemas/Header', type: 'null']}
                  tip: {oneOf: [$ref: '#/components/schemas/Header', type: 'null']}
                  finalHeight: {type: integer, description: "A fork that replaces a block at or below it takes a rewind. Such a block can still be undone, so credit deposits by `finalized`."}
                  stateFrom: {type: integer, description: "The first height at which every account is known, or 0."}
                  safe: {type: [integer, 'null'], description: "The head's mark."}
                  finalized: {type: [integer, 'null'], description: "The head's mark."}
                  blocks:
                    description: The newest final block and every spent block that is not settled, parents first.
                    type: array
                    items: {$ref: '#/components/schemas/Header'}
                  staged:
                    description: The blocks that have not been the head and have no descendant that has, parents first.
                    type: array
                    items: {$ref: '#/components/schemas/Header'}
                  missing:
                    description: Unserved blocks that no live feed has, and served ones that a replica needs and of which no copy is left. Post them again with head=false.
                    type: array
                    items: {$ref: '#/components/schemas/Hash'}
                  headOrder: {type: [integer, 'null'], description: "For afterOrder. It rises with each move of the head, and is null below feature level 1."}
                  rewinding: {type: boolean, description: "Whether the fleet is on its way to the head by a rewind. It takes no new block meanwhile."}
                  rewindPermit:
                    description: "What `tipfleet rewind` has allowed, until it is used or the head moves."
                    type: [object, 'null']
                    properties: {to: {$ref: '#/components/schemas/Hash'}, pastFinalized: {type: boolean}}
                  turn: {type: [string, 'null'], description: "For the next report on the head. It changes with each report, and with the coordinator's leader."}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/accounts/{hash}:
    get:
      operationId: getPostedAccounts
      tags: [feed]
      security: [token: []]
      summary: The accounts that a recent block was posted with
      parameters:
        - $ref: '#/components/parameters/Hash'
      responses:
        '200':
          description: The block's accounts.
          content:
            application/json:
              schema:
                type: array
                items: {$ref: '#/components/schemas/Account'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/blocks/{height}:
    get:
      operationId: getPublishedHeader
      tags: [feed]
      security: [token: []]
      summary: A header of the tip's branch, even while queries are refused
      parameters:
        - {name: height, in: path, required: true, description: "A height, or first for the first block that was posted to the fleet.", schema: {type: string}}
      responses:
        '200':
          description: The header, or null if there is none.
          content:
            application/json:
              schema:
                type: object
                properties:
                  block: {type: [object, 'null']}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/chain:
    get:
      operationId: getPublishedChain
      tags: [feed]
      security: [token: []]
      summary: The chain id that recent blocks were posted with
      responses:
        '200':
          description: The id, or null if they name none.
          content:
            application/json:
              schema:
                type: object
                properties:
                  chainId: {type: [string, 'null']}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/head:
    post:
      operationId: reportHead
      tags: [feed]
      security: [token: []]
      summary: Say that the ledger has left the head, or is on it again
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [head, lost]
              properties:
                head: {$ref: '#/components/schemas/Hash'}
                lost: {type: boolean, description: Whether queries are to be refused with ledger_lost until the tip is on the branch of a new head.}
                turn: {type: [string, 'null'], description: "From /v1/ledger. If it is no longer the turn, the report gets 409 turn_over."}
      responses:
        '200': {description: The report is in the coordinator's log.}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '409': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/fork:
    post:
      operationId: reportFork
      tags: [feed]
      security: [token: []]
      summary: Say that a branch which is still being staged is to replace the head
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [head, height, hash, parent]
              properties:
                head: {$ref: '#/components/schemas/Hash'}
                height: {type: integer, format: int64, minimum: 0, description: "Like hash and parent, that of the branch's first block."}
                hash: {$ref: '#/components/schemas/Hash'}
                parent: {$ref: '#/components/schemas/Hash'}
                current: {type: boolean, description: True if it is so even though that block has been the head before.}
                turn: {type: string, description: "From GET /v1/ledger. A copy that comes after a later report on the head then gets 409 turn_over."}
                newest:
                  type: object
                  description: "The branch's newest block, if the ledger is on it and its end is not known. From feature level 3, queries then get ledger_lost unless the head moves within 30 s."
                  required: [height, hash, parent]
                  properties:
                    height: {type: integer, format: int64, minimum: 0}
                    hash: {$ref: '#/components/schemas/Hash'}
                    parent: {$ref: '#/components/schemas/Hash'}
      responses:
        '200': {description: "If that is a fork, clients are warned unless the tip follows within 30 s."}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '409': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/ledger/publisher:
    post:
      operationId: reportPublisher
      tags: [feed]
      security: [token: []]
      summary: Say, at least every 5 s, that this publisher runs and whether it is stuck
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string, maxLength: 500}
                stalled: {type: [string, 'null'], maxLength: 500, description: Why it cannot follow the ledger. That raises publisher_stalled.}
      responses:
        '200': {description: The feed passes the report on.}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/fleet:
    get:
      operationId: getFleet
      tags: [administration]
      security: [token: []]
      summary: The leader, the tip and each replica's state
      parameters:
        - {name: local, in: query, description: "Answer from this node's own log, without asking the leader.", schema: {type: boolean, enum: [true]}}
      responses:
        '200':
          description: A follower's view may be slightly old.
          content: {application/json: {schema: {$ref: '#/components/schemas/Fleet'}}}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}

  /v1/drain:
    post:
      operationId: drainReplica
      tags: [administration]
      security: [token: []]
      summary: Keeps a replica from serving, or lets it serve again
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
      responses:
        '200':
          description: The change is in the archive or, if that took over 4 s, on every coordinator node's disk. With 503 `not_durable` it is only in force.
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        '409': {$ref: '#/components/responses/Rejected'}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/rewind:
    post:
      operationId: permitRewind
      tags: [administration]
      security: [token: []]
      summary: Lets the fleet follow a branch that forks at this block, until a new block becomes the head
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to, pastFinalized]
              properties: {to: {$ref: '#/components/schemas/Hash'}, pastFinalized: {type: boolean}}
      responses:
        '200':
          description: The permit is committed.
          content: {application/json: {schema: {type: object}}}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Rejected'}
        '409': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/members/replace:
    post:
      operationId: replaceCoordinator
      tags: [administration]
      security: [token: []]
      summary: Moves a coordinator's seat to another address; `tipfleet members` calls it
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seat, address]
              properties:
                seat: {type: string}
                address: {type: string, description: 'HOST:PORT'}
                force: {type: boolean, description: 'The old process is dead. Without it, the call needs a leader and the archive.'}
      responses:
        '200':
          description: The move that this node recorded.
          content: {application/json: {schema: {type: object, required: [seat, generation, endpoint]}}}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '404': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/archive/claim:
    post:
      operationId: claimArchive
      tags: [administration]
      security: [token: []]
      summary: Has the leader claim a backup that has taken the archive's place; `tipfleet restore` calls it
      description: A backup that may be of a lost history gives 409 `other_history`. A node that does not lead gives 503.
      responses:
        '200':
          description: The archive is the fleet's own.
          content:
            application/json:
              schema:
                type: object
                required: [claimed]
                properties:
                  claimed: {type: boolean, description: False if it was the fleet's own already.}
        '400': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '409': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

  /v1/restore:
    post:
      operationId: restoreCoordinator
      tags: [administration]
      security: [token: []]
      summary: Lets a coordinator node found a generation from the archive although no node has a log; `tipfleet restore` calls it
      parameters:
        - name: force
          in: query
          description: The fleet's former coordinator nodes are dead. A call without it or `clone` gives 409 `nodes_may_be_alive`.
          schema: {type: boolean}
        - name: clone
          in: query
          description: This makes a second fleet from a backup on which no fleet has run. Any other archive gives 409 `archive_may_be_live`.
          schema: {type: boolean}
      responses:
        '200':
          description: The node may do so for the next minute, or for 12 s if the restore is refused. One that is running ignores the call.
          content: {application/json: {schema: {type: object}}}
        '400': {$ref: '#/components/responses/Rejected'}
        '409': {$ref: '#/components/responses/Rejected'}
        '401': {$ref: '#/components/responses/Rejected'}
        '403': {$ref: '#/components/responses/Rejected'}
        '503': {$ref: '#/components/responses/Refused'}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        The file `token` in a holder's folder of credentials, or `token` in a local fleet's fleet.json. An unknown token gets 401, and
        one of another role 403. Posting blocks takes a publisher's, and administration an operator's. A monitor's and an operator's may
        read /v1/fleet and /v1/ledger.

  parameters:
    LedgerAfter:
      name: Ledger-After
      in: header
      description: A Ledger-Token, or a Ledger-Block, from any fleet of this ledger. The answer is from that block or a newer one, or is refused with ahead_of_tip.
      schema: {type: string}
    Block:
      name: block
      in: path
      required: true
      description: A decimal height, a hash, `latest`, `earliest` for the fleet's first block, or one of the ledger's marks.
      schema: {type: string, pattern: '^([0-9]+|0[xX][0-9a-fA-F]{64}|latest|earliest|safe|finalized)$'}
    Height:
      name: height
      in: query
      description: The block that the state is as of, by decimal height, hash, `latest` or mark. It is the tip by default, and cannot go with `at`.
      schema: {type: string, pattern: '^([0-9]+|0[xX][0-9a-fA-F]{64}|latest|earliest|safe|finalized)$'}
    At:
      name: at
      in: query
      description: >-
        HEIGHT:HASH of one of the 16 newest blocks of the tip's chain. `data` then leaves out all later blocks, and has `asOf`. A higher block is refused with
        ahead_of_tip, an older one gets 409 block_too_old, and another hash at that height 409 block_abandoned.
      schema: {type: string, pattern: '^[0-9]+:0[xX][0-9a-fA-F]{64}$'}
    Before: {name: before, in: query, description: Only heights below this., schema: {$ref: '#/components/schemas/Count'}}
    After: {name: after, in: query, description: Only heights above this., schema: {$ref: '#/components/schemas/Count'}}
    Hash: {name: hash, in: path, required: true, schema: {$ref: '#/components/schemas/AnyCaseHash'}}
    Addresses:
      name: address
      in: query
      required: true
      explode: true
      schema: {type: array, minItems: 1, maxItems: 100, items: {$ref: '#/components/schemas/AnyCaseAddress'}}
    Address: {name: address, in: path, required: true, schema: {$ref: '#/components/schemas/AnyCaseAddress'}}
    Order: {name: order, in: query, description: Oldest or newest first. Each list's summary gives its default., schema: {type: string, enum: [asc, desc]}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 25}}
    Cursor:
      name: cursor
      in: query
      description: The `next` of the page before in the same list, from any replica.
      schema: {type: string}
    IfNoneMatch: {name: If-None-Match, in: header, schema: {type: string}}

  headers:
    LedgerBlock: {required: true, description: The tip that answered., schema: {$ref: '#/components/schemas/BlockText'}}
    LedgerEpoch: {required: true, description: Rises with each new tip., schema: {type: integer}}
    LedgerToken: {required: true, description: Opaque. Send it as Ledger-After to keep your order between fleets., schema: {type: string}}
    ServerTiming: {description: 'Sent if the request has Ledger-Timing: the milliseconds of tip, replica, archive, upstream and total.', schema: {type: string}}
    LedgerLost: {description: Sent while the ledger has left the branch that the fleet serves., schema: {type: string, enum: ['true']}}
    ETag: {required: true, description: The tip's hash., schema: {type: string, pattern: '^"0x[0-9a-f]{64}"$'}}

  responses:
    Header:
      description: A block's header.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/HeaderAnswer'}}}
    Headers:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/HeaderPageAnswer'}}}
    Transaction:
      description: A transaction.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/TransactionAnswer'}}}
    Transactions:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/TransactionPageAnswer'}}}
    Receipt:
      description: A receipt.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/ReceiptAnswer'}}}
    Logs:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/LogPageAnswer'}}}
    Account:
      description: An account.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/AccountAnswer'}}}
    Accounts:
      description: The accounts.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/AccountListAnswer'}}}
    Payments:
      description: A large answer is sent in chunks, and has no ETag.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {description: The tip's hash., schema: {type: string}}
      content: {application/json: {schema: {$ref: '#/components/schemas/PaymentListAnswer'}}}
    HistoryCount:
      description: A count.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/HistoryCountAnswer'}}}
    Assets:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/HeldAssetPageAnswer'}}}
    Transfers:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/PlacedTransferPageAnswer'}}}
    PlacedLogs:
      description: A page. Only a null `next` marks the last one.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
      content: {application/json: {schema: {$ref: '#/components/schemas/PlacedLogPageAnswer'}}}
    TokenBalances:
      description: In the order asked. If the upstream node is anvil, neither the headers nor the body name a block.
      headers:
        Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
        Ledger-Epoch: {schema: {type: integer}}
        Ledger-Token: {schema: {type: string}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {schema: {type: string}}
      content: {application/json: {schema: {$ref: '#/components/schemas/TokenBalanceListAnswer'}}}
    Holdings:
      description: If the upstream node is anvil, neither the headers nor the body name a block.
      headers:
        Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
        Ledger-Epoch: {schema: {type: integer}}
        Ledger-Token: {schema: {type: string}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {schema: {type: string}}
      content: {application/json: {schema: {$ref: '#/components/schemas/HoldingPageAnswer'}}}
    Token:
      description: If the upstream node is anvil, neither the headers nor the body name a block.
      headers:
        Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
        Ledger-Epoch: {schema: {type: integer}}
        Ledger-Token: {schema: {type: string}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {schema: {type: string}}
      content: {application/json: {schema: {$ref: '#/components/schemas/TokenAnswer'}}}
    Etherscan:
      description: A result or an error. With status 429, a refusal. Only a reply from the tip has the block's headers.
      headers:
        Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
        Ledger-Epoch: {schema: {type: integer}}
        Ledger-Token: {schema: {type: string}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
      content: {application/json: {schema: {anyOf: [{$ref: '#/components/schemas/EtherscanReply'}, {$ref: '#/components/schemas/RpcReply'}]}}}
    NotModified:
      description: The tip is still the one in If-None-Match.
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
        ETag: {$ref: '#/components/headers/ETag'}
    Absent:
      description: At this tip there is no such thing (404), or a fork took away the block of the cursor or of `at`, or that of `at` is too old (409).
      headers:
        Ledger-Block: {$ref: '#/components/headers/LedgerBlock'}
        Ledger-Epoch: {$ref: '#/components/headers/LedgerEpoch'}
        Ledger-Token: {$ref: '#/components/headers/LedgerToken'}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
      content: {application/json: {schema: {$ref: '#/components/schemas/Absence'}}}
    TooMuch:
      description: Ask for less, as the message says. `too_many_assets` names its block. `too_slow` depends on time, and `not_indexed` on an operator, so they name none.
      headers:
        Ledger-Block: {schema: {$ref: '#/components/schemas/BlockText'}}
        Ledger-Epoch: {schema: {type: integer}}
        Ledger-Token: {schema: {type: string}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
      content: {application/json: {schema: {$ref: '#/components/schemas/Excess'}}}
    Rejected:
      description: The request is wrong, and the message says how. It names no block.
      content: {application/json: {schema: {$ref: '#/components/schemas/Failure'}}}
    Refused:
      description: Try again, on another node if there is one. It names no block.
      headers:
        Retry-After: {required: true, schema: {type: integer}}
        Ledger-Lost: {$ref: '#/components/headers/LedgerLost'}
      content: {application/json: {schema: {$ref: '#/components/schemas/Refusal'}}}
    OverQuota:
      description: The client has spent its quota. It names no block.
      headers:
        Retry-After: {required: true, description: The seconds until a request would be let in., schema: {type: integer}}
        Server-Timing: {$ref: '#/components/headers/ServerTiming'}
      content: {application/json: {schema: {$ref: '#/components/schemas/Refusal'}}}
    Healthy:
      description: Healthy.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string}}}}}

  schemas:
    Hash: {type: string, pattern: '^0x[0-9a-f]{64}$'}
    Address: {type: string, pattern: '^0x[0-9a-f]{40}$'}
    AnyCaseHash: {type: string, pattern: '^0[xX][0-9a-fA-F]{64}$'}
    AnyCaseAddress: {type: string, pattern: '^0[xX][0-9a-fA-F]{40}$'}
    Amount: {type: string, pattern: '^[0-9]+$', description: 'Decimal, up to 2^256-1.'}
    Count: {type: integer, format: int64, minimum: 0}
    Nonce: {type: integer, format: int64, minimum: 0, description: 'Unsigned. It passes 2^63-1 only on a ledger that has set it so, as a test chain may.'}
    BlockText: {type: string, pattern: '^[0-9]+:0x[0-9a-f]{64}$', description: 'HEIGHT:HASH'}
    BlockName:
      type: object
      required: [height, hash]
      properties:
        height: {$ref: '#/components/schemas/Count'}
        hash: {$ref: '#/components/schemas/Hash'}
    HeaderAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Header'}
    HeaderPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/HeaderPage'}
    TransactionAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Transaction'}
    TransactionPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/TransactionPage'}
    ReceiptAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Receipt'}
    LogPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/LogPage'}
    AccountAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Account'}
    AccountListAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/AccountList'}
    ForkAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Fork'}
    Fork:
      type: object
      required: [abandoned, commonAncestor, tooOld]
      properties:
        abandoned: {$ref: '#/components/schemas/BlockName'}
        commonAncestor: {$ref: '#/components/schemas/Ancestor'}
        tooOld: {type: boolean, description: The abandoned branch is not known as far down as the chain.}
    Ancestor:
      description: The newest block that both branches have. Null with tooOld, or if block 0 was replaced.
      type: [object, 'null']
      required: [height, hash]
      properties:
        height: {$ref: '#/components/schemas/Count'}
        hash: {$ref: '#/components/schemas/Hash'}
    Header:
      type: object
      required: [height, hash, parent, time, transactionCount]
      properties:
        height: {$ref: '#/components/schemas/Count'}
        hash: {$ref: '#/components/schemas/Hash'}
        parent: {$ref: '#/components/schemas/Hash'}
        time: {$ref: '#/components/schemas/Count'}
        transactionCount: {$ref: '#/components/schemas/Count'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    HeaderPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Header'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    HistoryFrom:
      description: The height of the fleet's first block. It is given if that is above 0, and the ledger's older blocks could change this answer.
      type: integer
      minimum: 1
    Outcome: {type: string, enum: [success, failed]}
    Transaction:
      type: object
      required: [hash, from, to, value, fee, nonce, status, data, blockHeight, blockHash, blockTime, index]
      properties:
        hash: {$ref: '#/components/schemas/Hash'}
        from: {$ref: '#/components/schemas/Address'}
        to: {type: [string, 'null'], pattern: '^0x[0-9a-f]{40}$'}
        value: {$ref: '#/components/schemas/Amount'}
        fee: {$ref: '#/components/schemas/Amount'}
        nonce: {$ref: '#/components/schemas/Nonce'}
        status: {$ref: '#/components/schemas/Outcome'}
        data: {type: string, pattern: '^0x[0-9a-f]*$'}
        transfers: {type: array, items: {$ref: '#/components/schemas/Transfer'}}
        blockHeight: {$ref: '#/components/schemas/Count'}
        blockHash: {$ref: '#/components/schemas/Hash'}
        blockTime: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Count'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    TransactionPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Transaction'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    Transfer:
      description: A token's transfer, or with a null asset, a payment that a contract made.
      type: object
      required: [asset, from, to, value]
      properties:
        asset: {type: [string, 'null'], pattern: '^0x[0-9a-f]{40}$'}
        from: {$ref: '#/components/schemas/Address'}
        to: {$ref: '#/components/schemas/Address'}
        value: {$ref: '#/components/schemas/Amount'}
    Receipt:
      type: object
      required: [hash, fee, status, logCount, ethereum, blockHeight, blockHash, blockTime, index]
      properties:
        hash: {$ref: '#/components/schemas/Hash'}
        fee: {$ref: '#/components/schemas/Amount'}
        status: {$ref: '#/components/schemas/Outcome'}
        logCount: {$ref: '#/components/schemas/Count'}
        ethereum: {type: object, additionalProperties: true, description: The published receipt's other fields.}
        blockHeight: {$ref: '#/components/schemas/Count'}
        blockHash: {$ref: '#/components/schemas/Hash'}
        blockTime: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Count'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    Log:
      description: A log as it was published, with hex for numbers.
      type: object
      additionalProperties: true
      properties:
        address: {type: string}
        topics: {type: array, items: {type: string}}
        data: {type: string}
        logIndex: {type: string}
    LogPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Log'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    Account:
      type: object
      required: [address, balance, nonce]
      properties:
        address: {$ref: '#/components/schemas/Address'}
        balance: {$ref: '#/components/schemas/Amount'}
        nonce: {$ref: '#/components/schemas/Nonce'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    AccountList:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Account'}}
        asOf: {$ref: '#/components/schemas/BlockName'}
    PaymentListAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/PaymentList'}
    PaymentList:
      type: object
      required: [blockHeight, blockHash, items]
      properties:
        blockHeight: {$ref: '#/components/schemas/Count'}
        blockHash: {$ref: '#/components/schemas/Hash'}
        items: {type: array, items: {$ref: '#/components/schemas/Payment'}}
        asOf: {$ref: '#/components/schemas/BlockName'}
    WatchedPaymentsAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data:
          type: object
          required: [height, hash, items]
          properties:
            height: {$ref: '#/components/schemas/Count'}
            hash: {$ref: '#/components/schemas/Hash'}
            items: {type: array, minItems: 1, items: {$ref: '#/components/schemas/Payment'}}
    TransferKind: {type: string, enum: [payment, coin, creation, token, wrap, unwrap, erc721, erc1155]}
    Asset: {type: [string, 'null'], pattern: '^0x[0-9a-f]{40}$', description: "A token's contract, or null for the ledger's own coin."}
    Payment:
      type: object
      required: [kind, asset, from, to, value, transactionHash, index, position]
      properties:
        kind: {$ref: '#/components/schemas/TransferKind'}
        asset: {$ref: '#/components/schemas/Asset'}
        from: {$ref: '#/components/schemas/Address'}
        to: {$ref: '#/components/schemas/Address'}
        value: {$ref: '#/components/schemas/Amount'}
        tokenId: {$ref: '#/components/schemas/Amount'}
        transactionHash: {$ref: '#/components/schemas/Hash'}
        index: {$ref: '#/components/schemas/Count'}
        position: {type: [integer, 'null'], description: Null for the transaction's own value.}
    HistoryCountAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/HistoryCount'}
    HistoryCount:
      type: object
      required: [count]
      properties:
        count: {$ref: '#/components/schemas/Count'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    HeldAssetPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/HeldAssetPage'}
    HeldAssetPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/HeldAsset'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    PlacedTransferPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/PlacedTransferPage'}
    PlacedTransferPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/PlacedTransfer'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    PlacedLogPageAnswer:
      type: object
      required: [block, data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/PlacedLogPage'}
    PlacedLogPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/PlacedLog'}}
        next: {type: [string, 'null'], pattern: '^[A-Za-z0-9_-]+$'}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    HeldAsset:
      type: object
      required: [asset]
      properties:
        asset: {$ref: '#/components/schemas/Address'}
        kind: {$ref: '#/components/schemas/TokenKind'}
    PlacedTransfer:
      type: object
      required: [kind, asset, from, to, value, status, transactionHash, position, blockHeight, blockHash, blockTime, index]
      properties:
        kind: {$ref: '#/components/schemas/TransferKind'}
        asset: {$ref: '#/components/schemas/Asset'}
        from: {$ref: '#/components/schemas/Address'}
        to: {$ref: '#/components/schemas/Address'}
        value: {$ref: '#/components/schemas/Amount'}
        tokenId: {$ref: '#/components/schemas/Amount'}
        status: {$ref: '#/components/schemas/Outcome'}
        transactionHash: {$ref: '#/components/schemas/Hash'}
        position: {$ref: '#/components/schemas/Count'}
        blockHeight: {$ref: '#/components/schemas/Count'}
        blockHash: {$ref: '#/components/schemas/Hash'}
        blockTime: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Count'}
    PlacedLog:
      description: A log as it was published, and its place.
      type: object
      required: [address, transactionHash, position, blockHeight, blockHash, blockTime, index]
      properties:
        address: {type: string}
        topics: {type: array, items: {type: string}}
        data: {type: string}
        logIndex: {type: string}
        transactionHash: {$ref: '#/components/schemas/Hash'}
        position: {$ref: '#/components/schemas/Count'}
        blockHeight: {$ref: '#/components/schemas/Count'}
        blockHash: {$ref: '#/components/schemas/Hash'}
        blockTime: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Count'}
    TokenBalanceListAnswer:
      type: object
      required: [data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/TokenBalanceList'}
    TokenBalanceList:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/TokenBalance'}}
        asOf: {$ref: '#/components/schemas/BlockName'}
    TokenBalance:
      description: A member is null if the contract has no such function.
      type: object
      required: [asset, balance, symbol, decimals]
      properties:
        asset: {$ref: '#/components/schemas/Address'}
        balance: {type: [string, 'null'], pattern: '^[0-9]+$'}
        symbol: {type: [string, 'null']}
        decimals: {type: [integer, 'null']}
    HoldingPageAnswer:
      type: object
      required: [data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/HoldingPage'}
    HoldingPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Holding'}}
        next: {type: [string, 'null']}
        historyFrom: {$ref: '#/components/schemas/Count'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    Holding:
      description: A member is null if the contract has no such function. So is the balance of an erc1155, which has one for each id.
      type: object
      required: [asset, kind, balance, symbol, decimals]
      properties:
        asset: {$ref: '#/components/schemas/Address'}
        kind: {$ref: '#/components/schemas/TokenKind'}
        balance: {type: [string, 'null'], pattern: '^[0-9]+$'}
        symbol: {type: [string, 'null']}
        decimals: {type: [integer, 'null']}
    TokenKind:
      description: That of the account's first transfer of the token.
      type: string
      enum: [token, erc721, erc1155]
    TokenAnswer:
      type: object
      required: [data]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        data: {$ref: '#/components/schemas/Token'}
    Token:
      description: A member is null if the contract has no such function.
      type: object
      required: [address, name, symbol, decimals, supply]
      properties:
        address: {$ref: '#/components/schemas/Address'}
        name: {type: [string, 'null']}
        symbol: {type: [string, 'null']}
        decimals: {type: [integer, 'null']}
        supply: {type: [string, 'null'], pattern: '^[0-9]+$'}
        asOf: {$ref: '#/components/schemas/BlockName'}
    EtherscanReply:
      type: object
      required: [status, message, result]
      properties:
        status: {type: string, enum: ['0', '1']}
        message: {type: string}
        result: {description: A message if the status is 0 and this is no empty array.}
    Absence:
      type: object
      required: [block, error]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        error: {$ref: '#/components/schemas/Error'}
    Excess:
      type: object
      required: [error]
      properties:
        block: {$ref: '#/components/schemas/BlockName'}
        error: {$ref: '#/components/schemas/Error'}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean}
        historyFrom: {$ref: '#/components/schemas/HistoryFrom'}
    Failure:
      type: object
      required: [error]
      properties: {error: {$ref: '#/components/schemas/Error'}}
    Refusal:
      type: object
      required: [error]
      properties:
        error: {$ref: '#/components/schemas/RetryableError'}
    RetryableError:
      type: object
      required: [code, message, retryable]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean, enum: [true]}
    RpcCall:
      type: object
      required: [jsonrpc, method]
      properties:
        jsonrpc: {type: string, enum: ['2.0']}
        id: {type: [string, number, 'null']}
        method: {type: string}
        params: {type: array}
    RpcReply:
      type: object
      required: [jsonrpc, id]
      properties:
        jsonrpc: {type: string, enum: ['2.0']}
        id: {type: [string, number, 'null']}
        result: {}
        error: {type: object, required: [code, message], properties: {code: {type: integer}, message: {type: string}}}
    RpcReplies:
      oneOf:
        - $ref: '#/components/schemas/RpcReply'
        - {type: array, items: {$ref: '#/components/schemas/RpcReply'}}
    PublishedBlock:
      type: object
      required: [height, hash, parent, time, transactions, accounts]
      properties:
        height: {$ref: '#/components/schemas/Count'}
        hash: {$ref: '#/components/schemas/AnyCaseHash'}
        parent: {$ref: '#/components/schemas/AnyCaseHash'}
        time: {$ref: '#/components/schemas/Count'}
        ethereum: {type: object, description: Further header fields for JSON-RPC.}
        transactions:
          type: array
          items:
            type: object
            required: [hash, from, to, value, fee, nonce, status]
            properties:
              hash: {$ref: '#/components/schemas/AnyCaseHash'}
              from: {$ref: '#/components/schemas/AnyCaseAddress'}
              to: {type: [string, 'null'], pattern: '^0[xX][0-9a-fA-F]{40}$'}
              value: {$ref: '#/components/schemas/Amount'}
              fee: {$ref: '#/components/schemas/Amount'}
              nonce: {$ref: '#/components/schemas/Nonce'}
              status: {$ref: '#/components/schemas/Outcome'}
              data: {type: string, pattern: '^0[xX][0-9a-fA-F]*$', default: '0x'}
              transfers:
                type: array
                maxItems: 100000
                items:
                  type: object
                  required: [asset, from, to, value]
                  properties:
                    asset: {type: [string, 'null'], pattern: '^0[xX][0-9a-fA-F]{40}$'}
                    from: {$ref: '#/components/schemas/AnyCaseAddress'}
                    to: {$ref: '#/components/schemas/AnyCaseAddress'}
                    value: {$ref: '#/components/schemas/Amount'}
              ethereum: {type: object, description: 'The signature, receipt and logs. JSON-RPC reads them, and receipts, logs and some transfers are made from them.'}
        accounts:
          description: The state, after this block, of every account that it changed.
          type: array
          items:
            type: object
            required: [address, balance, nonce]
            properties:
              address: {$ref: '#/components/schemas/AnyCaseAddress'}
              balance: {$ref: '#/components/schemas/Amount'}
              nonce: {$ref: '#/components/schemas/Nonce'}
    Fleet:
      type: object
      required: [leader, tip, replicas]
      additionalProperties: true
      properties:
        leader: {type: [string, 'null']}
        source: {type: string, description: The node whose knowledge this is.}
        tip:
          type: [object, 'null']
          required: [height, hash]
          properties:
            height: {$ref: '#/components/schemas/Count'}
            hash: {$ref: '#/components/schemas/Hash'}
            epoch: {type: integer}
            finalHeight: {type: integer}
            ageMillis: {type: integer}
        replicas:
          type: array
          items:
            type: object
            required: [id, state]
            properties:
              id: {type: string}
              state: {type: string, enum: [serving, benched, catching_up, gone]}
              zone: {type: [string, 'null']}
              drained: {type: boolean}
              url: {type: [string, 'null']}
              height: {type: [integer, 'null']}
              trouble: {type: [string, 'null']}
              report: {$ref: '#/components/schemas/NodeReport'}
        blocks:
          description: The tree of blocks that are not settled yet, oldest first.
          type: array
          items: {type: object, required: [height, hash, parent, sizeBytes, onTipChain, onHeadChain]}
        waitingFor:
          type: [string, 'null']
          description: >-
            Why the tip is not moving at this moment: copies, most_replicas, stragglers, archive or record.
        holdingBack: {type: array, items: {type: string}, description: The serving replicas that lack the next block.}
        alarms: {type: array, items: {$ref: '#/components/schemas/Error'}}
        coordinators: {type: array, items: {type: object, required: [id, url, role, generation, term, logIndex]}}
        featureLevel: {type: [integer, 'null'], description: It rises when every node has a release that supports the next.}
        zones: {type: array, items: {type: object, required: [name, replicas, serving, coordinators, feeds, busyPercent, slow]}}
        gateways:
          description: Each gateway's own word on its last ten seconds. Those of release 0.8.0 are not listed.
          type: array
          items:
            type: object
            required: [address, zone, version, connections, replicas, replicasReady, traffic]
            properties:
              traffic: {type: object, required: [requestsPerSecond, p99Millis, meanWaitMillis, refusalsPerSecond]}
        feedUrl: {type: [string, 'null']}
        feeds:
          type: array
          items:
            type: object
            required: [id, url]
            properties:
              report: {$ref: '#/components/schemas/NodeReport'}
        storage:
          description: How many live nodes have the tip and the head, and how far behind the archive is. Only the leader knows.
          type: [object, 'null']
          required: [tipAtReplicas, headAtReplicas, headAtFeeds, unrecordedMillis, unarchivedBlocks, archiveReads]
    NodeReport:
      description: A node's own word on itself, which is a few seconds old at most.
      type: [object, 'null']
      required: [version, diskBytes, diskBudgetBytes, unarchivedBlocks, archiveReads]
    Drain:
      type: object
      required: [replica, drained]
      properties:
        unlessLast: {type: boolean, description: 'Refuse with 409 `last_replica` if no other replica serves. It needs feature level 2.'}
        replica: {type: string}
        drained: {type: boolean}
