openapi: 3.1.0
info:
  title: Redwater netdb router
  version: "1"
  description: >-
    Publishes and looks up records through one router. Every request needs a Host header that is localhost,
    an IP address or a name in api_hosts. Responses may gain fields in later releases.
  license: { name: MIT, identifier: MIT }
servers:
  - url: http://127.0.0.1:7651
security:
  - token: []

paths:
  /v1/records/{target}:
    get:
      operationId: lookupRecord
      summary: Look up a service or a router. Ends within 10 seconds. Without max_age it is never answered from a cache.
      description: Closing the connection cancels the lookup.
      parameters:
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Client"
        - $ref: "#/components/parameters/Timeout"
        - name: last_known
          in: query
          description: >-
            When a key without a quorum ends as UNAVAILABLE with its last known record. With early, the lookup does not wait for
            missing replicas to return.
          schema: { type: string, enum: [deadline, early], default: deadline }
        - name: max_age
          in: query
          description: >-
            Accept the answer to an earlier lookup with max_age of the same client identity, if it began less than this long ago, up to 1h.
            It is never expired, nor older than a version that the identity has seen.
          schema: { type: string, default: 0s, examples: [30s] }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/verifications:
    post:
      operationId: verifyRecord
      summary: Check a record that a peer has passed on, without any traffic.
      description: >-
        FOUND, never confirmed, if the record is authentic, unexpired, readable and no older than any version that the client identity
        has seen. The identity then refuses older versions. Any other record is REJECTED. A newer version may exist.
      parameters:
        - $ref: "#/components/parameters/Client"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [target, signed_record]
              properties:
                target: { type: string, description: As in the path of lookupRecord. }
                signed_record: { type: string, description: That field of a FOUND result. }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/records:
    post:
      operationId: publishRecord
      summary: Publish one version of a service's record. The router does not store the key.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/components/requestBodies/Publish" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/withdrawals:
    post:
      operationId: withdrawRecord
      summary: Withdraw the record that any host has published for a service. The router does not store the key.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              additionalProperties: false
              properties:
                key: { $ref: "#/components/schemas/ServiceKey" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/publications:
    post:
      operationId: streamPublication
      summary: Publish and republish a service for as long as this connection stays open.
      parameters:
        - name: resume
          in: query
          description: If true and the router's last save of an equal record is live, that is the first result, and its schedule continues. Use it to reconnect. It excludes widen_readers.
          schema: { type: boolean, default: false }
      requestBody: { $ref: "#/components/requestBodies/Publish" }
      responses:
        "200":
          description: An endless stream with one Result per line, one for each publish attempt.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Result" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
  /v1/services:
    post:
      operationId: registerService
      summary: Register a service, or update its record.
      description: >-
        The router stores the key and republishes the record, also after restarts. The response is the result of
        the first publish. If the network is busy or unavailable, the service stays registered and the router retries.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/components/requestBodies/Publish" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
    get:
      operationId: listServices
      summary: List the registered services.
      responses:
        "200":
          description: The services, without their keys.
          content:
            application/json:
              schema:
                type: object
                required: [services]
                properties:
                  services: { type: array, items: { $ref: "#/components/schemas/RegisteredService" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /v1/services/{address}:
    delete:
      operationId: withdrawService
      summary: Unregister a service and publish its withdrawal. Once that is saved, lookups return NOT_FOUND.
      description: On a standby that has not taken over, the withdrawal is REJECTED and changes nothing. With an expired or retired key, or if a standby's lookup fails or finds another host's live record, the service is unregistered and the result is UNAVAILABLE.
      parameters:
        - { name: address, in: path, required: true, schema: { $ref: "#/components/schemas/Address" } }
        - name: withdraw
          in: query
          description: If false, the record stays until it expires or another host replaces it, the status is UNREGISTERED, and timeout is not allowed.
          schema: { type: boolean, default: true }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/batches/register:
    post:
      operationId: registerBatch
      summary: Register or update many services in one paced operation.
      requestBody: { $ref: "#/components/requestBodies/Registrations" }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
  /v1/batches/withdraw:
    post:
      operationId: withdrawBatch
      summary: Unregister many services and withdraw their records in one paced operation.
      requestBody: { $ref: "#/components/requestBodies/Addresses" }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
  /v1/batches/unregister:
    post:
      operationId: unregisterBatch
      summary: Unregister many services, and leave their records.
      requestBody: { $ref: "#/components/requestBodies/Addresses" }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
  /v1/floodfills:
    get:
      operationId: listFloodfills
      summary: List the local floodfill table, without traffic.
      responses:
        "200":
          description: The established floodfills and then the known candidates, each by position.
          content:
            application/json:
              schema:
                type: object
                required: [floodfills]
                properties:
                  floodfills:
                    type: array
                    items:
                      type: object
                      required:
                        [key, udp, opted_in_at, senior, candidate, reply_state, clustered, min_version, max_version]
                      properties:
                        key: { $ref: "#/components/schemas/RouterKey" }
                        udp: { type: string }
                        opted_in_at: { type: string, format: date-time }
                        senior: { type: boolean }
                        candidate:
                          description: It is on probation, and so not in the table yet.
                          type: boolean
                        reply_state:
                          description: The result of this router's own queries in the last 10 minutes.
                          enum: [answering, silent, unknown]
                        clustered:
                          description: It is closer to others in the key space than chance explains.
                          type: boolean
                        min_version: { type: integer }
                        max_version: { type: integer }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /v1/replicas/{target}:
    get:
      operationId: listReplicas
      summary: List the floodfills that hold a record now, from the local table and without traffic.
      parameters:
        - $ref: "#/components/parameters/Target"
      responses:
        "200":
          description: Both replica groups, each closest first.
          content:
            application/json:
              schema:
                type: object
                required: [closest, senior]
                properties:
                  closest: { type: array, maxItems: 8, items: { $ref: "#/components/schemas/RouterKey" } }
                  senior: { type: array, maxItems: 8, items: { $ref: "#/components/schemas/RouterKey" } }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /v1/watches/{target}:
    get:
      operationId: watchRecord
      summary: Follow a record for as long as this connection and the client identity stay open.
      description: >-
        The router looks the record up again before it expires. A lookupRecord of the same target with the same client
        updates the watch at once.
      parameters:
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Client"
        - name: interval
          in: query
          description: Also look the record up at most this long after each result, from 1s to 1d.
          schema: { type: string, examples: [30s] }
      responses:
        "200":
          description: >-
            An endless stream with one Result per line: the first, then each newer version, NOT_FOUND, or a failure while
            no usable record is known.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Result" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "429": { $ref: "#/components/responses/Busy" }
  /v1/options:
    get:
      operationId: getOptions
      summary: Get the options of this router's record.
      responses:
        "200":
          description: The options.
          content:
            application/json:
              schema:
                type: object
                required: [options]
                properties:
                  options: { $ref: "#/components/schemas/Options" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
    put:
      operationId: replaceOptions
      summary: Replace the options, store them and publish the record. After BUSY or UNAVAILABLE the router retries.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/components/requestBodies/RouterOptions" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
    patch:
      operationId: updateOptions
      summary: Like replaceOptions, but options that the request does not name are kept.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/components/requestBodies/RouterOptions" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/network:
    get:
      operationId: exportNetwork
      summary: Get a network file with the latest document, and with seeds from the floodfill table.
      responses:
        "200":
          description: The file.
          content:
            application/json:
              schema:
                type: object
                required: [network_file, fingerprint, document_version, floodfill_count, healthy]
                properties:
                  network_file: { type: string, description: The text of network.toml. }
                  fingerprint: { type: string, pattern: "^[0-9a-f]{32}$" }
                  document_version: { type: integer, description: 0 if there is no document. }
                  floodfill_count: { type: integer }
                  healthy: { type: boolean, description: "If false, the seeds may be outdated." }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /v1/network/document:
    post:
      operationId: submitDocument
      summary: Check a signed network document, store it and send it to floodfills.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [document]
              additionalProperties: false
              properties:
                document: { type: string, description: "The field of that name from: netdb document inspect --json" }
      responses:
        "200":
          description: The router and at least one floodfill have the document. Polls spread it.
          content:
            application/json:
              schema:
                type: object
                required: [status, version, holder_count, asked_count]
                properties:
                  status: { type: string, enum: [SAVED] }
                  version: { type: integer }
                  holder_count: { type: integer, description: How many of the asked floodfills have it. }
                  asked_count: { type: integer, maximum: 32 }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/samples:
    post:
      operationId: sampleRouters
      summary: Get random, verified records of reachable routers. The filter does not leave this router.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [count]
              additionalProperties: false
              properties:
                count: { type: integer, minimum: 1, maximum: 32 }
                options:
                  description: Options that a router must have. Null accepts any value.
                  type: object
                  additionalProperties: { type: [string, "null"] }
      responses:
        "200":
          description: Distinct routers in random order; fewer than count if too few of the sample match.
          content:
            application/json:
              schema:
                type: object
                required: [routers]
                properties:
                  routers: { type: array, maxItems: 32, items: { $ref: "#/components/schemas/SampledRouter" } }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "413": { $ref: "#/components/responses/BodyTooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /v1/clients:
    get:
      operationId: listClients
      summary: List the open client identities.
      responses:
        "200": { $ref: "#/components/responses/Clients" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /v1/clients/{name}:
    delete:
      operationId: closeClient
      summary: Close an identity's tunnels. It still remembers the versions that it has seen.
      parameters:
        - { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/ClientName" } }
      responses:
        "200": { $ref: "#/components/responses/Clients" }
        "400": { $ref: "#/components/responses/BadInput" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "404": { $ref: "#/components/responses/NotFound" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the router's health, role, peers, tunnels and load.
      responses:
        "200":
          description: The status, also of a router that is not healthy.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /proof/{nonce}:
    get:
      operationId: getProof
      summary: Prove that this connection ends at a router that knows the token. Verify it before sending a secret.
      security: []
      parameters:
        - name: nonce
          in: path
          required: true
          description: 16 fresh random bytes.
          schema: { type: string, pattern: "^[0-9a-fA-F]{32}$" }
      responses:
        "200":
          description: >-
            HMAC-SHA-256 in lowercase hexadecimal, keyed with the token, of "netdb api proof", the nonce, and the
            client's and the server's end of the TCP connection. Each end is one byte with 4 or 6, the address, and
            the port in 2 bytes, big-endian.
          content:
            text/plain:
              schema: { type: string }
        "400": { $ref: "#/components/responses/BadInput" }
        "403": { $ref: "#/components/responses/ForeignHost" }
  /health:
    get:
      operationId: getHealth
      summary: 200 once lookups work and, on a floodfill, it has caught up; otherwise 503.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Health" }
        "403": { $ref: "#/components/responses/ForeignHost" }
        "503": { $ref: "#/components/responses/Health" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the metrics.
      security: []
      responses:
        "200":
          description: Prometheus text format.
          content:
            text/plain:
              schema: { type: string }
        "403": { $ref: "#/components/responses/ForeignHost" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: The contents of api.token in the router's data directory. }

  parameters:
    Client:
      name: client
      in: query
      description: The client identity, created on first use. Identities share no tunnel and no state.
      schema: { $ref: "#/components/schemas/ClientName" }
    Target:
      name: target
      in: path
      required: true
      description: >-
        A service address, a router key, or ADDRESS.CLIENT_KEY for a service that admits only authorized clients.
        Letter case and surrounding spaces are ignored.
      schema: { type: string }
    Timeout:
      name: timeout
      in: query
      description: >-
        How long to wait for the result: a number with a unit, from 1ms to 10s. After it the status is UNAVAILABLE.
        A lookup is then cancelled. A publish continues, and may still be saved.
      schema: { type: string, default: 10s, examples: [500ms, 1.5s] }

  requestBodies:
    RouterOptions:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [options]
            additionalProperties: false
            properties:
              options:
                description: Null removes an option. Names and values, plus 4 bytes per option, total at most 800 bytes.
                type: object
                additionalProperties: { type: [string, "null"] }
    Publish:
      required: true
      content:
        application/json:
          schema: { $ref: "#/components/schemas/PublishRequest" }
    Registrations:
      description: One PublishRequest per line. Blank lines are skipped, and an invalid line refuses the whole batch.
      required: true
      content:
        application/x-ndjson:
          schema: { $ref: "#/components/schemas/PublishRequest" }
    Addresses:
      description: One address per line. Blank lines are skipped, and an invalid line refuses the whole batch.
      required: true
      content:
        text/plain:
          schema: { type: string }

  responses:
    Batch:
      description: One Result per line as each service's call ends, with line, completed_count and total_count. After a disconnection no further call starts.
      content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/Result" } } }
    Success:
      description: FOUND, SAVED, STANDBY, SUPERSEDED or UNREGISTERED.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    BadInput:
      description: REJECTED. The message names the invalid parameter.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    Unauthorized:
      description: The token is missing or wrong.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    ForeignHost:
      description: The Host header is missing or names another host.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    NotFound:
      description: There is no such record, registered service or open client identity.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    BodyTooLarge:
      description: The request body exceeds 32 KiB, or 16 MiB for a batch.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    Busy:
      description: >-
        BUSY. The call has waited until its deadline because the router, its relays or the floodfills are overloaded,
        or it exceeds a limit on calls or services.
      headers:
        Retry-After: { description: Seconds to wait., required: true, schema: { type: integer } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    Unavailable:
      description: >-
        UNAVAILABLE. There is no tunnel, too few floodfills answered, or the timeout has passed. The record may exist,
        and a publish may still be saved.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    Clients:
      description: The identities that are open.
      content:
        application/json:
          schema:
            type: object
            required: [clients]
            properties:
              clients: { type: array, maxItems: 32, items: { $ref: "#/components/schemas/ClientName" } }
    Health:
      description: Whether the router is healthy, and if not, why.
      content:
        application/json:
          schema:
            type: object
            required: [healthy, problems]
            properties:
              healthy: { type: boolean }
              problems: { type: array, items: { type: string } }

  schemas:
    RouterKey: { type: string, pattern: "^[0-9a-f]{64}$" }
    Address: { type: string, pattern: "^rwsa[a-z2-7]{84}$" }
    ClientName: { type: string, pattern: "^[A-Za-z0-9_-]{1,32}$" }
    Options:
      description: Data for the application. The whole signed record is at most 4,110 bytes.
      type: object
      additionalProperties: { type: string }
    EntryPoint:
      type: object
      required: [gateway, tunnel_id]
      properties:
        gateway: { $ref: "#/components/schemas/RouterKey" }
        tunnel_id: { type: integer, format: int64, minimum: 0, maximum: 4294967295 }
        expires_at:
          description: If absent or null, the entry point lasts as long as its record. Always set in a lookup's result.
          type: [string, "null"]
          format: date-time
        expires_in:
          description: In place of expires_at, a duration such as "40s" from each publish. The router republishes in time. Never in a lookup's result.
          type: [string, "null"]
    EntryPoints: { type: array, maxItems: 16, items: { $ref: "#/components/schemas/EntryPoint" } }
    ServiceKey: { type: string, description: The contents of the file that "netdb keygen" or "netdb delegate" wrote. }
    AuthorizedClients:
      description: The public keys of the only clients that can read the record. If absent, everyone with the address can.
      type: array
      maxItems: 127
      items: { type: string, pattern: "^rwcp[a-z2-7]{60}$" }
    PublishRequest:
      type: object
      required: [key, entry_points]
      additionalProperties: false
      properties:
        key: { $ref: "#/components/schemas/ServiceKey" }
        authorized_clients: { $ref: "#/components/schemas/AuthorizedClients" }
        widen_readers:
          type: boolean
          description: Permit this request to add authorized clients or to admit everyone. Otherwise that is REJECTED.
        standby:
          type: boolean
          description: >-
            Publish only if no other host's record is live, or when it is about to lapse. Not for /v1/records.
            If absent, a registered service keeps its role.
        entry_points: { $ref: "#/components/schemas/EntryPoints" }
        options: { $ref: "#/components/schemas/Options" }
    Result:
      type: object
      required: [status, confirmed, version, expires_at, entry_points]
      properties:
        status:
          type: string
          enum: [SAVED, FOUND, NOT_FOUND, BUSY, UNAVAILABLE, REJECTED, STANDBY, SUPERSEDED, UNREGISTERED]
          description: With STANDBY and SUPERSEDED, version and expires_at are those of another host's record.
        authorized_clients: { $ref: "#/components/schemas/AuthorizedClients" }
        confirmed: { type: boolean, description: Whether complete quorums back the result. }
        version:
          type: [integer, "null"]
          format: int64
          description: >-
            Null without a record. It rises while a service is live, but can be lower after a lapse. A client identity's latest
            result is its newest, so do not compare versions.
        expires_at: { type: [string, "null"], format: date-time }
        entry_points: { $ref: "#/components/schemas/EntryPoints" }
        options: { $ref: "#/components/schemas/Options" }
        address: { $ref: "#/components/schemas/Address" }
        router: { $ref: "#/components/schemas/Router" }
        public_key: { type: string, description: "If FOUND, the owner's Ed25519 public key in hexadecimal." }
        signing_key:
          {
            type: string,
            description: "If FOUND, the key that has signed this version: public_key, or a delegated one.",
          }
        signed_record: { type: string, description: "If FOUND, the record in base64, for verifyRecord." }
        message: { type: string, description: Present unless FOUND or SAVED. }
        line: { type: integer, minimum: 1, description: "In a batch, the line of the request that this result is for." }
        completed_count: { type: integer, minimum: 1, description: "In a batch, the number of results so far." }
        total_count: { type: integer, minimum: 1, description: "In a batch, the number of services." }
        retry_after_seconds: { type: integer, minimum: 1, description: Present if BUSY. }
        last_known:
          type: object
          description: >-
            Present if a lookup is UNAVAILABLE but has seen an authentic, unexpired version, which may be outdated.
            It has the fields of a FOUND result.
    Router:
      description: A router's contact record.
      type: object
      required: [udp, floodfill, encryption_key]
      properties:
        udp: { type: [string, "null"], description: "HOST:PORT, or null if the router is firewalled." }
        floodfill: { type: boolean }
        encryption_key: { type: string, description: An X25519 public key in hexadecimal. }
        min_version: { type: integer, description: The lowest protocol version that the router speaks. }
        max_version: { type: integer, description: The highest one. }
    SampledRouter:
      type: object
      required: [key, version, expires_at, router, options]
      properties:
        key: { $ref: "#/components/schemas/RouterKey" }
        version: { type: integer, format: int64 }
        expires_at: { type: string, format: date-time }
        router: { $ref: "#/components/schemas/Router" }
        options: { $ref: "#/components/schemas/Options" }
    RegisteredService:
      type: object
      required: [address, entry_points, options]
      properties:
        address: { $ref: "#/components/schemas/Address" }
        entry_points: { $ref: "#/components/schemas/EntryPoints" }
        options: { $ref: "#/components/schemas/Options" }
        authorized_clients: { $ref: "#/components/schemas/AuthorizedClients" }
        standby: { type: boolean }
        delegation_expires_at:
          { type: string, format: date-time, description: Absent if the router has the master key. }
        last_result: { $ref: "#/components/schemas/Result" }
    Status:
      type: object
      required:
        [
          healthy,
          problems,
          key,
          udp,
          reachability,
          role,
          role_reason,
          probation_remaining_ms,
          clock_offset_ms,
          protocol,
          peers,
          tunnels,
          load,
          crypto_engines,
        ]
      properties:
        healthy: { type: boolean }
        problems: { type: array, items: { type: string } }
        key: { $ref: "#/components/schemas/RouterKey" }
        udp: { type: string, description: The local address of the UDP socket. }
        reachability: { type: string, enum: [unknown, public, firewalled] }
        role: { type: string, enum: [client, relay, candidate, floodfill] }
        role_reason: { type: string, description: Why the router is or is not a floodfill. }
        probation_remaining_ms: { type: integer, format: int64, description: 0 unless the role is candidate. }
        clock_offset_ms: { type: integer, format: int64, description: The local clock minus the peers' median. }
        protocol:
          type: object
          properties:
            min_version: { type: integer, description: The lowest protocol version that this release speaks. }
            max_version: { type: integer, description: The highest one. }
            active_version: { type: integer, description: The highest version whose features the router uses. }
            required_version: { type: integer, description: Most floodfills speak no lower version. }
            upgrade_required: { type: boolean, description: Whether calls are refused because this release is too old. }
        document:
          type: object
          properties:
            has_operators: { type: boolean, description: Whether the network file has operator keys. }
            version: { type: integer, description: "The network document's version, or 0." }
            next_change_at: { type: [string, "null"], format: date-time, description: When parameters change next. }
            settled: { type: boolean, description: Whether all changes are known to have reached the floodfills. }
        peers:
          type: object
          properties:
            floodfill_count: { type: integer }
            candidate_count: { type: integer }
            relay_count: { type: integer }
            bridge_count: { type: integer, description: Floodfills that forward the queries of a router without IPv4. }
        quota:
          description: The monthly traffic quota, or null without one.
          type: [object, "null"]
          properties:
            limit_bytes: { type: integer, format: int64 }
            used_bytes: { type: integer, format: int64, description: Sent and received in the current period. }
            resets_at: { type: string, format: date-time, description: When the next period begins. }
            suspended_until:
              { type: [string, "null"], format: date-time, description: Set while the router serves no one. }
        tunnels:
          type: object
          properties:
            own_count: { type: integer }
            transit_count: { type: integer, description: Tunnels that the router relays for others. }
        load:
          description: Rates are averages over the last 10 to 20 seconds.
          type: object
          properties:
            sent_bytes_per_second: { type: number }
            received_bytes_per_second: { type: number }
            bandwidth_kbytes_per_second: { type: integer, description: The configured limit on sending. }
            lookups_per_second: { type: number, description: Lookups by the router's own clients. }
            answers_per_second: { type: number, description: Queries answered as a floodfill. }
            busy_replies_per_second: { type: number }
            stored_record_count: { type: integer }
        crypto_engines:
          description: The library that implements each primitive on this platform. All give the same results.
          type: object
          properties:
            curve25519: { type: string, description: Conscrypt (native) or Bouncy Castle. }
            chacha20: { type: string, description: Conscrypt (native) or JDK. }
            sha256: { type: string }
