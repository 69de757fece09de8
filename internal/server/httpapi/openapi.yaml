openapi: 3.0.3
info:
  title: rove
  version: "1"
  description: >-
    The HTTP interface of a rove node. Every node serves all of it. Answers may gain fields.
servers:
  - url: /
security:
  - token: []
  - {}
paths:
  /:
    get:
      operationId: getPage
      summary: The web page
      responses:
        "200":
          description: The page. It holds no data, and makes the calls below.
          content: {"text/html; charset=utf-8": {schema: {type: string}}}
        "401":
          description: The same page, which asks for the token.
          headers: {WWW-Authenticate: {schema: {type: string}}}
          content: {"text/html; charset=utf-8": {schema: {type: string}}}
  /v1/events:
    post:
      operationId: postEvents
      summary: Send events
      description: >-
        The body has one Event as JSON on each line, at most 256 KiB a line and 4 MiB in all.
        Blank lines are skipped, and repeats change nothing. The answer comes within 5 s.
      parameters:
        - {name: Rove-Age, in: header, description: How many seconds ago the body's youngest event was emitted., schema: {type: number, minimum: 0}}
      requestBody:
        content:
          application/x-ndjson:
            schema: {type: string}
            example: |
              {"entity":"parcel","key":"P1","type":"paid","source":"pay-3","seq":1,"attrs":{"amount":12}}
      responses:
        "200":
          description: The effect of every event is on the disks of two machines.
          content: {application/json: {schema: {$ref: "#/components/schemas/Acked"}}}
        "409":
          description: The listed events reuse an identity with other content. The rest is acknowledged.
          content: {application/json: {schema: {$ref: "#/components/schemas/Acked"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/Bad"}
        "429": {$ref: "#/components/responses/TryAgain"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/stream:
    get:
      operationId: openStream
      summary: Switch to the client libraries' binary protocol
      parameters:
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [rove-stream/1, rove-ring/1]}}
      responses:
        "101": {description: Binary frames follow.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts:
    get:
      operationId: getVerdicts
      summary: Read the whole cluster's verdicts
      description: >-
        Each line is a Verdict or a CursorLine. A cursor comes at least once a second. Without follow,
        the answer is whole only if its last line has "complete". A stream that ends early has the
        error's code in the trailer Rove-Error.
      parameters:
        - {name: follow, in: query, description: Go on with new verdicts., schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/OfEntity"}
        - {$ref: "#/components/parameters/OfRule"}
        - {$ref: "#/components/parameters/OfSet"}
        - {$ref: "#/components/parameters/Outcomes"}
        - {$ref: "#/components/parameters/Label"}
        - {$ref: "#/components/parameters/Record"}
        - {$ref: "#/components/parameters/Reasons"}
        - {$ref: "#/components/parameters/Causes"}
        - {$ref: "#/components/parameters/Step"}
        - {$ref: "#/components/parameters/Link"}
        - {$ref: "#/components/parameters/Service"}
        - {$ref: "#/components/parameters/Open"}
        - {$ref: "#/components/parameters/Resolved"}
        - {$ref: "#/components/parameters/Shadow"}
        - {name: part, in: query, description: "`I/N`: only the keys in the I-th of N shares, counting from 1.", schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}}
        - {name: after, in: query, description: "A cursor from any node, for the same filters, or `now` to skip all verdicts so far.", schema: {type: string}}
      responses:
        "200":
          description: JSON lines.
          content: {application/x-ndjson: {schema: {type: string}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410":
          description: The cursor would skip verdicts, after expiry or a restore. The answer has a cursor that resumes past the loss.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/TryAgain"}
    post:
      operationId: postVerdicts
      summary: The same as GET, for a cursor that is too long for a URL
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              properties: {follow: {type: boolean}, outcome: {type: string}, entity: {type: string}, rule: {type: string}, set: {type: string}, shadow: {type: boolean}, part: {type: string}, after: {type: string}}
              additionalProperties: {type: string, description: The other filters of GET.}
      responses:
        "200":
          description: JSON lines.
          content: {application/x-ndjson: {schema: {type: string}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410":
          description: The cursor would skip verdicts, after expiry or a restore. The answer has a cursor that resumes past the loss.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts/hold:
    post:
      operationId: holdVerdicts
      summary: Keep the verdicts after a cursor from expiring for 10 s, for a reader that is behind what it was sent
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [after]
              properties: {part: {type: string}, after: {type: string}}
      responses:
        "204": {description: The node has passed the cursor on to the shards.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts/newest:
    get:
      operationId: getNewest
      summary: List and count the newest verdicts, by entity, rule and outcome
      parameters:
        - {$ref: "#/components/parameters/OfEntity"}
        - {$ref: "#/components/parameters/OfRule"}
        - {$ref: "#/components/parameters/Outcomes"}
        - {$ref: "#/components/parameters/Shadow"}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 100}}
      responses:
        "200":
          description: What the shards that answered have.
          content: {application/json: {schema: {$ref: "#/components/schemas/Newest"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/TryAgain"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts/search:
    get:
      operationId: searchVerdicts
      summary: Page through the verdicts that match, the newest first
      parameters:
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/OfEntity"}
        - {$ref: "#/components/parameters/OfRule"}
        - {$ref: "#/components/parameters/OfSet"}
        - {$ref: "#/components/parameters/Outcomes"}
        - {$ref: "#/components/parameters/Label"}
        - {$ref: "#/components/parameters/Record"}
        - {$ref: "#/components/parameters/Reasons"}
        - {$ref: "#/components/parameters/Causes"}
        - {$ref: "#/components/parameters/Step"}
        - {$ref: "#/components/parameters/Link"}
        - {$ref: "#/components/parameters/Service"}
        - {$ref: "#/components/parameters/Open"}
        - {$ref: "#/components/parameters/Resolved"}
        - {$ref: "#/components/parameters/Shadow"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: reopened, in: query, description: "Only the `*` verdicts that were opened again at this time or later, which is written like `since`.", schema: {type: string}}
        - {name: page, in: query, description: The `next` of the page before., schema: {type: string}}
      responses:
        "200":
          description: What the shards that answered have.
          content: {application/json: {schema: {$ref: "#/components/schemas/Found"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/TryAgain"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts/resolve:
    post:
      operationId: resolveVerdicts
      summary: Store a resolution beside verdicts
      description: With a 404 no verdict has got it. After a 503 some may have, and repeating the call is harmless.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids, as]
              properties:
                ids: {type: array, minItems: 1, maxItems: 100000, items: {type: string}}
                as: {type: string, enum: [fixed, accepted, false-alarm]}
                note: {type: string, description: At most 500 bytes.}
                entity: {type: string}
                key: {type: string, description: "With entity, the monitor that has all the ids. The call then reads only its shard."}
      responses:
        "200":
          description: The resolution is as durable as a verdict.
          content: {application/json: {schema: {type: object, required: [resolved], properties: {resolved: {type: integer}}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412":
          description: The cluster's upgrade is not finalized.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "429": {$ref: "#/components/responses/TryAgain"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/token:
    get:
      operationId: getToken
      summary: Get a token that follows all of a key's events, for its repair
      parameters:
        - {name: entity, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Every node and sender has been heard.
          content:
            application/json:
              schema:
                type: object
                required: [token, after]
                properties:
                  token: {type: string, description: For a client library.}
                  after: {type: object, additionalProperties: {type: integer}, description: The same for an event that is posted.}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412":
          description: The key is pending, a sender has just been given up, or the cluster's upgrade is not finalized.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/verdicts/summary:
    get:
      operationId: summarizeVerdicts
      summary: Count the verdicts that a search would list
      parameters:
        - {$ref: "#/components/parameters/Since"}
        - {$ref: "#/components/parameters/Until"}
        - {$ref: "#/components/parameters/OfEntity"}
        - {$ref: "#/components/parameters/OfRule"}
        - {$ref: "#/components/parameters/OfSet"}
        - {$ref: "#/components/parameters/Outcomes"}
        - {$ref: "#/components/parameters/Label"}
        - {$ref: "#/components/parameters/Record"}
        - {$ref: "#/components/parameters/Reasons"}
        - {$ref: "#/components/parameters/Causes"}
        - {$ref: "#/components/parameters/Step"}
        - {$ref: "#/components/parameters/Link"}
        - {$ref: "#/components/parameters/Service"}
        - {$ref: "#/components/parameters/Open"}
        - {$ref: "#/components/parameters/Resolved"}
        - {$ref: "#/components/parameters/Shadow"}
        - {name: group_by, in: query, explode: false, schema: {type: array, items: {type: string, enum: [rule, reason, cause, link, minute]}}}
        - {name: minutes, in: query, description: How many are in a group by minute., schema: {type: integer, minimum: 1, maximum: 44640, default: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 100000, default: 10000}}
      responses:
        "200":
          description: What the shards that answered have.
          content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/TryAgain"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/monitors/{entity}/{key}:
    parameters:
      - {$ref: "#/components/parameters/Entity"}
      - {$ref: "#/components/parameters/Key"}
    get:
      operationId: getMonitor
      summary: Look up one monitor
      parameters:
        - {$ref: "#/components/parameters/Shadow"}
      responses:
        "200":
          description: The monitor.
          content: {application/json: {schema: {$ref: "#/components/schemas/Monitor"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/monitors/{entity}/{key}/events:
    parameters:
      - {$ref: "#/components/parameters/Entity"}
      - {$ref: "#/components/parameters/Key"}
    get:
      operationId: getTrace
      summary: Fetch one key's raw events from every node's trace log
      responses:
        "200":
          description: What the nodes that answered still have.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/monitors/{entity}/{key}/explanation:
    parameters:
      - {$ref: "#/components/parameters/Entity"}
      - {$ref: "#/components/parameters/Key"}
    get:
      operationId: getExplanation
      summary: Say why one key's verdicts are what they are
      parameters:
        - {$ref: "#/components/parameters/Shadow"}
      responses:
        "200":
          description: The causal graph, the monitor's route, and the causes of each verdict.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rules:
    get:
      operationId: getRules
      summary: Read the file of the rule set named default
      parameters:
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/RulesFile"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
    put:
      operationId: putRules
      summary: Replace the rule set named default, and leave the others alone
      parameters:
        - {$ref: "#/components/parameters/DryRun"}
        - {$ref: "#/components/parameters/ExistingKeys"}
        - {$ref: "#/components/parameters/Rollback"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
      requestBody:
        required: true
        description: YAML, at most 1 MiB.
        content: {application/yaml: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/RulesPut"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/Bad"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rule-sets:
    get:
      operationId: getRuleSets
      summary: List the rule sets
      responses:
        "200":
          description: The list.
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleSets"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rule-sets/{set}:
    parameters:
      - {$ref: "#/components/parameters/Set"}
    get:
      operationId: getRuleSet
      summary: Read the file of a rule set
      parameters:
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/RulesFile"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
    put:
      operationId: putRuleSet
      summary: Replace a rule set, and leave the others alone
      parameters:
        - {$ref: "#/components/parameters/DryRun"}
        - {$ref: "#/components/parameters/ExistingKeys"}
        - {$ref: "#/components/parameters/Rollback"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
      requestBody:
        required: true
        description: YAML, at most 1 MiB.
        content: {application/yaml: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/RulesPut"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "415": {$ref: "#/components/responses/Bad"}
        "503": {$ref: "#/components/responses/TryAgain"}
    delete:
      operationId: deleteRuleSet
      summary: Remove a rule set, and keep its history
      parameters:
        - {$ref: "#/components/parameters/DryRun"}
        - {$ref: "#/components/parameters/ExistingKeys"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200": {$ref: "#/components/responses/RulesPut"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rule-sets/{set}/history:
    parameters:
      - {$ref: "#/components/parameters/Set"}
    get:
      operationId: getRuleSetHistory
      summary: List the latest 20 puts of a rule set
      responses:
        "200":
          description: The list.
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleSetHistory"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rules/status:
    get:
      operationId: getRulesStatus
      summary: List the rules, whether their triggers were seen, and their verdict counts
      responses:
        "200":
          description: The rules.
          content: {application/json: {schema: {$ref: "#/components/schemas/RulesStatus"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rules/versions:
    get:
      operationId: getRulesVersions
      summary: Count the live monitors of each version of the rules
      responses:
        "200":
          description: The versions in use, newest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/RulesVersions"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rules/withdraw:
    post:
      operationId: withdrawRule
      summary: Stop a rule's verdicts on every monitor
      parameters:
        - {name: entity, in: query, required: true, schema: {type: string}}
        - {name: rule, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: No further verdict of the rule is published.
          content:
            application/json:
              schema: {type: object, required: [version], properties: {version: {$ref: "#/components/schemas/Count"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/connectors:
    get:
      operationId: listConnectors
      summary: List what the connectors have announced
      responses:
        "200":
          description: The connectors.
          content:
            application/json:
              schema: {type: object, required: [connectors], properties: {connectors: {type: array, items: {$ref: "#/components/schemas/Connector"}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
    post:
      operationId: announceConnector
      summary: Store what a connector says of itself, or remove it if it has only a name
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Connector"}}}}
      responses:
        "200":
          description: It is in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/Connector"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/connectors/cursors:
    post:
      operationId: storeConnectorCursors
      summary: Store and list how far the connectors have read a topic
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [topic]
              properties:
                topic: {type: string}
                store: {type: array, items: {$ref: "#/components/schemas/ConnectorCursor"}}
                local: {type: boolean, description: "The node may answer with what it has, which may be old."}
      responses:
        "200":
          description: The cursors of all topics with that name.
          content:
            application/json:
              schema:
                type: object
                required: [kept, cursors]
                properties:
                  kept: {type: boolean, description: "It is always true."}
                  inherited: {type: boolean, description: "A connector of the topic is older than the cluster's cursors."}
                  cursors: {type: array, items: {$ref: "#/components/schemas/ConnectorCursor"}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read this node's picture of the cluster
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/stats:
    get:
      operationId: getClusterStats
      summary: Read every node's counters, cached for a second
      responses:
        "200":
          description: The counters.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStats"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/recover:
    post:
      operationId: recover
      summary: Go on without data that is gone for good
      description: A cluster that has lost both its leader and data needs this call twice.
      responses:
        "200":
          description: Recovery has begun. GET /v1/cluster shows its progress.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: boolean}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/drop-filters:
    get:
      operationId: listDropFilters
      summary: List the filters of keys whose events clients dropped and could not name
      responses:
        "200":
          description: The filters in force.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DropFilters"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/drop-filters/end:
    post:
      operationId: endDropFilter
      summary: End a drop filter, so that it marks no more keys
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Every shard has ended it. These filters remain.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DropFilters"}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/archive/nodes:
    get:
      operationId: getArchiveNodes
      summary: List the nodes that may have events, for `rove archive`
      responses:
        "200": {description: An object that only `rove archive` reads., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/archive/events:
    post:
      operationId: readArchiveEvents
      summary: Read the next events in any node's trace log, for `rove archive`
      requestBody: {required: true, content: {application/json: {schema: {type: object, additionalProperties: true}}}}
      responses:
        "200": {description: Bytes that only `rove archive` reads., content: {application/octet-stream: {}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/archive/rules:
    get:
      operationId: getArchiveRules
      summary: List the next changes of the rules, and the rules in force, for `rove archive`
      parameters:
        - {name: after, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: An object that only `rove archive` reads., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/backup/view:
    get:
      operationId: backUpView
      summary: Copy the nodes, rules and secrets, for `rove backup`
      responses:
        "200":
          description: Bytes that only `rove restore` reads.
          content: {application/octet-stream: {}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/backup/shards/{shard}:
    get:
      operationId: backUpShard
      summary: Copy one shard with all that was acknowledged before the call, for `rove backup`
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: Bytes that only `rove restore` reads. The connection breaks if the copy fails half-way.
          content: {application/octet-stream: {}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/rules/confirm:
    post:
      operationId: confirmRules
      summary: Confirm all rule sets after a recovery or a restore, so that events are taken again
      responses:
        "200":
          description: The cluster takes events.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: boolean}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/stop-marking:
    post:
      operationId: stopMarking
      summary: Stop marking new keys after a recovery or a restore
      responses:
        "200":
          description: New keys are no longer marked.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: boolean}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/remove:
    post:
      operationId: removeNode
      summary: Take a node out of the cluster, running or not
      parameters:
        - {name: node, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The removal has begun. It has ended once the node's state is left.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: boolean}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Make the newest format that every running or awaited node has the active one
      responses:
        "200":
          description: The cluster after that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/cluster/restored:
    post:
      operationId: declareRestore
      summary: Declare that several disks were put back from a backup
      responses:
        "200":
          description: Every shard marks its monitors. GET /v1/cluster shows the progress.
          content:
            application/json:
              schema: {type: object, required: [accepted], properties: {accepted: {type: boolean}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/TryAgain"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: Read this description
      responses:
        "200": {description: The description., content: {application/yaml: {}}}
        "400": {$ref: "#/components/responses/Bad"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics
      responses:
        "200": {description: Prometheus text., content: {text/plain: {schema: {type: string}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
  /readyz:
    get:
      operationId: getReady
      summary: Ask whether this node takes events
      security: []
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        "503": {$ref: "#/components/responses/TryAgain"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed if the node has ROVE_TOKEN set.}
  parameters:
    Entity: {name: entity, in: path, required: true, schema: {type: string}}
    Key: {name: key, in: path, required: true, description: "Any text, percent-encoded.", schema: {type: string}}
    Set: {name: set, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_.-]{0,62}$"}}
    Shadow: {name: shadow, in: query, description: Include the verdicts of shadow rules., schema: {type: boolean, default: false}}
    Open: {name: open, in: query, description: Only those that are neither satisfied nor resolved., schema: {type: boolean, default: false}}
    Resolved: {name: resolved, in: query, description: Only those that are resolved., schema: {type: boolean, default: false}}
    Since: {name: since, in: query, description: "The earliest `time`: RFC 3339, or an age such as 90m or 2d.", schema: {type: string}}
    Until: {name: until, in: query, description: The first time that is left out., schema: {type: string}}
    OfEntity: {name: entity, in: query, schema: {type: string}}
    OfRule: {name: rule, in: query, description: "A rule's name, or `*` for the verdicts on whole monitors.", schema: {type: string}}
    OfSet: {name: set, in: query, description: "A rule set. A `*` verdict belongs to the set that gives its entity's own fields, or that alone has the entity, or else to default.", schema: {type: string}}
    Outcomes: {name: outcome, in: query, explode: false, schema: {type: array, items: {$ref: "#/components/schemas/Outcome"}}}
    Label: {name: label, in: query, description: NAME=VALUE. A verdict must have all., schema: {type: array, items: {type: string}}}
    Record: {name: record, in: query, description: NAME=VALUE of a recorded attribute. A verdict must have all., schema: {type: array, items: {type: string}}}
    Reasons: {name: reason, in: query, explode: false, schema: {type: array, items: {type: string}}}
    Causes: {name: cause, in: query, explode: false, schema: {type: array, items: {type: string, enum: [none, absent, reversed, unlinked, doubt, unmet]}}}
    Step: {name: step, in: query, schema: {type: string}}
    Link: {name: link, in: query, description: "As a summary names it: `payments -> shipping`, or one service.", schema: {type: string}}
    Service: {name: service, in: query, description: A service at either end of the link., schema: {type: string}}
    Version: {name: version, in: query, description: A version from the set's history., schema: {type: integer}}
    DryRun: {name: dry_run, in: query, description: Only check and say what would change., schema: {type: boolean, default: false}}
    ExistingKeys: {name: existing_keys, in: query, description: Live keys take the set at their next event., schema: {type: boolean, default: false}}
    Rollback: {name: Rove-Rollback, in: header, description: The history is to say whether this put undoes an earlier one., schema: {type: boolean}}
    IfMatch: {name: If-Match, in: header, description: 'The ETag that the set must have. "0" stands for no set.', schema: {type: string}}
    IfNoneMatch: {name: If-None-Match, in: header, description: "`*` if the set must not exist.", schema: {type: string}}
  responses:
    RulesFile:
      description: The file as it was put.
      headers:
        ETag: {required: true, description: "The version in which the set was put, in quotes. After a restore or recovery, a suffix follows the version.", schema: {type: string}}
        Rove-Rules-Version: {required: true, description: The newest version of all rules., schema: {type: integer}}
      content: {application/yaml: {}}
    RulesPut:
      description: New monitors everywhere get this version, unless it is a dry run.
      content: {application/json: {schema: {$ref: "#/components/schemas/RulesPut"}}}
    PreconditionFailed:
      description: The set is not at the version that the call asks for, and nothing was changed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Bad:
      description: The request is wrong, and nothing was taken.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized:
      description: The token is missing or wrong.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Forbidden:
      description: The token does not allow this call, or a browser sent it for a page from another origin.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: There is no such thing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TooLarge:
      description: The body or one of its lines is past the limit, and nothing was taken.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TryAgain:
      description: Make the same call again, on any node.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Connector:
      type: object
      required: [name]
      properties:
        name: {type: string}
        unnamed:
          description: The events that another may follow without naming them. The type `*` stands for all.
          type: array
          items: {type: object, required: [entity, type], properties: {entity: {type: string}, type: {type: string}}}
        log: {type: string, description: "What the sources of its events begin with."}
        ordered: {type: boolean, description: "The events of that log do name each other."}
        remade_at: {type: integer, format: int64, description: "The Unix time at which `log` last changed. The node sets it."}
        tracked: {type: boolean, description: "It has stored its cursors in the cluster from its first start on."}
        outbox: {type: boolean, description: "It is a database, and stays listed even with no `unnamed`. Doubt settles only while its relay runs."}
        again: {type: boolean, description: "The process has announced this before, so it takes nothing back."}
    ConnectorCursor:
      type: object
      required: [connector, partition, reader, version, after, text]
      properties:
        connector: {type: string}
        partition: {type: integer}
        reader: {type: integer, format: int64, description: "It is drawn at each assignment of the partition."}
        version: {type: integer, format: int64}
        after: {type: integer, format: int64, description: "It is stored only if no other reader has written since this version."}
        text: {type: string}
        gate: {type: string, description: "After a break, doubt towards the connector settles only on keys that have an event of this source."}
    Count: {type: integer, format: int64, minimum: 0}
    Seq: {type: integer, format: int64, minimum: 1}
    Names: {type: array, items: {type: string}}
    Outcome: {type: string, enum: [satisfied, violated, inconclusive]}
    NodeState: {type: string, enum: [up, leaving, down, left]}
    EventID:
      type: object
      required: [source, seq]
      properties:
        source: {type: string}
        seq: {$ref: "#/components/schemas/Seq"}
    Event:
      type: object
      required: [entity, key, source, seq]
      properties:
        entity: {type: string, minLength: 1}
        key: {type: string, minLength: 1}
        type: {type: string, description: Needed unless dropped is true.}
        source: {type: string, minLength: 1, description: One sequential writer.}
        seq: {$ref: "#/components/schemas/Seq"}
        after:
          type: object
          description: The seq of each other source's event that this one directly follows.
          additionalProperties: {$ref: "#/components/schemas/Seq"}
        attrs: {type: object, additionalProperties: true}
        time: {description: "For display only, unless the event is replayed."}
        replayed: {type: boolean, description: "Set by rove replay. Between two such events, `within` is also measured by `time`."}
        unsure: {type: boolean, description: "The event may have more past than `after` says. Verdicts that this could change are inconclusive, unless the entity has a settle time."}
        dropped: {type: boolean, description: Says that the event with this source and seq was dropped.}
        resumes: {type: boolean, description: Set by client libraries. The event follows all those of its process's earlier generations. It is unsure unless the header Rove-Resumes is `ordered`.}
        hint: {type: integer, description: Set by client libraries. The node where the monitor last ran.}
    Acked:
      type: object
      required: [acked]
      properties:
        acked: {$ref: "#/components/schemas/Count"}
        conflicts:
          type: array
          items:
            type: object
            required: [line, entity, key, source, seq]
            properties:
              line: {type: integer}
              entity: {type: string}
              key: {type: string}
              source: {type: string}
              seq: {$ref: "#/components/schemas/Seq"}
    Verdict:
      type: object
      required: [id, rule, entity, key, outcome, reason, message]
      properties:
        id: {type: string, description: "A function of rule, entity, key and trigger."}
        rule: {type: string, description: "* means that the monitor may have missed something."}
        entity: {type: string}
        key: {type: string}
        trigger: {$ref: "#/components/schemas/EventID"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        reason:
          type: string
          description: A later release may add reasons, so pass on any that you don't know.
          enum: [match, no_match, missing_event, dropped, conflict, state_lost, overdue, rule_error, limit, unordered, expired, no_start, unsure]
        message: {type: string}
        cause: {type: string, description: What the recorded order shows of step. A later release may add causes., enum: [absent, reversed, unlinked, doubt, unmet]}
        step: {type: string, description: The part of the rule that the cause is about.}
        services: {type: array, maxItems: 2, items: {type: string}, description: "The two services concerned, or the trigger's alone. A satisfied verdict has none."}
        record: {type: object, description: "The attributes of the trigger that its rule records, unless it is satisfied."}
        expiry: {type: integer, description: "Only in a mark with the reason expired, or one that follows an expired mark of a long key. It is part of the instance, so each has its own id."}
        labels: {type: object, additionalProperties: {type: string}, description: "Those of its rule, or of its entity for `*`."}
        annotations: {type: object, additionalProperties: {type: string}, description: "Likewise, unless it is satisfied."}
        set: {type: string, description: "Its rule set, unless that is default."}
        shadow: {type: boolean, description: Its rule is on trial.}
        settled: {type: boolean, description: It waited for a doubt to settle.}
        rules_version: {type: integer, description: The latest version that the monitor had taken. Verdicts stored in format 1 have none.}
        time: {type: string, format: date-time, description: "When it was committed, by one node's clock, for display. Verdicts stored in format 1 have none."}
        resolution: {$ref: "#/components/schemas/Resolution"}
        reopened:
          type: object
          description: It takes the place of the resolution of a `*` verdict once a new cause has come, which the note names.
          required: [note, time]
          properties: {note: {type: string}, time: {type: string, format: date-time}}
    Resolution:
      type: object
      description: What has become of a verdict. It is no part of the verdict, and may come or change later.
      required: [as, time]
      properties:
        as: {type: string, enum: [fixed, accepted, false-alarm, late]}
        note: {type: string}
        time: {type: string, format: date-time}
    Found:
      type: object
      required: [verdicts, more, shards_missing]
      properties:
        verdicts: {type: array, description: The newest first., items: {$ref: "#/components/schemas/Verdict"}}
        more: {type: boolean, description: Older verdicts match too.}
        next: {type: string, description: The page that has those.}
        shards_missing: {type: integer, description: The page leaves out this many shards.}
    Summary:
      type: object
      required: [groups, more, total, shards_missing]
      properties:
        groups:
          type: array
          description: The earliest minute first, and then those with the most verdicts that are not satisfied.
          items: {$ref: "#/components/schemas/Group"}
        more: {type: boolean, description: The limit has left groups out. The total counts those too.}
        total: {$ref: "#/components/schemas/Group"}
        whole_since: {type: string, format: date-time, description: Verdicts before this time may have expired. It is left out if the filter begins later.}
        shards_missing: {type: integer, description: The counts leave out this many shards.}
    Group:
      type: object
      required: [satisfied, violated, inconclusive]
      properties:
        minute: {type: string, format: date-time}
        entity: {type: string}
        rule: {type: string}
        shadow: {type: boolean}
        reason: {type: string}
        cause: {type: string}
        step: {type: string}
        link: {type: string}
        satisfied: {$ref: "#/components/schemas/Count"}
        violated: {$ref: "#/components/schemas/Count"}
        inconclusive: {$ref: "#/components/schemas/Count"}
        first: {type: string, format: date-time, description: The minute of its oldest verdict.}
        last: {type: string, format: date-time, description: The minute of its newest verdict.}
    Newest:
      type: object
      required: [verdicts, more, counts, shards_missing]
      properties:
        more: {type: boolean, description: "Older verdicts match too. With a limit of 0, it is false."}
        verdicts: {type: array, description: The newest first., items: {$ref: "#/components/schemas/Verdict"}}
        counts: {$ref: "#/components/schemas/RuleCounts"}
        shards_missing: {type: integer, description: The list and the counts leave out this many shards.}
    RuleCounts:
      type: array
      description: Verdicts that were ever published, including those that have expired.
      items:
        type: object
        required: [entity, rule, satisfied, violated, inconclusive]
        properties:
          entity: {type: string}
          rule: {type: string}
          shadow: {type: boolean}
          satisfied: {$ref: "#/components/schemas/Count"}
          violated: {$ref: "#/components/schemas/Count"}
          inconclusive: {$ref: "#/components/schemas/Count"}
    CursorLine:
      type: object
      required: [cursor]
      properties:
        cursor: {type: string}
        complete: {type: boolean}
        ready: {type: boolean, description: "False while /readyz fails on this node, which may then not hear of new verdicts."}
    Monitor:
      type: object
      required: [entity, key, status, host, holders, witnesses, spares, hops, events, rules_version, waiting_for, verdicts]
      properties:
        entity: {type: string}
        key: {type: string}
        status: {type: string, enum: [live, pending, inconclusive, ended]}
        host: {type: string, description: Where the monitor last ran.}
        holders: {$ref: "#/components/schemas/Names"}
        witnesses: {$ref: "#/components/schemas/Names"}
        spares: {$ref: "#/components/schemas/Names"}
        hops: {$ref: "#/components/schemas/Count"}
        events: {$ref: "#/components/schemas/Count"}
        rules_version: {$ref: "#/components/schemas/Count"}
        waiting_for: {type: array, items: {$ref: "#/components/schemas/EventID"}}
        verdicts: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
        verdicts_truncated: {type: boolean, description: "Only the newest 64 MiB of verdicts are listed."}
    Explanation:
      type: object
      required: [entity, key, status, hops, events_taken, route, gaps, events, awaited, findings]
      properties:
        entity: {type: string}
        key: {type: string}
        status: {type: string, enum: [live, pending, inconclusive, ended]}
        rules_version: {$ref: "#/components/schemas/Count"}
        host: {type: string}
        holders: {$ref: "#/components/schemas/Names"}
        hops: {$ref: "#/components/schemas/Count"}
        events_taken: {$ref: "#/components/schemas/Count"}
        route:
          type: array
          description: Where the events arrived, in the order of the nodes' own clocks.
          items:
            type: object
            required: [node, arrivals]
            properties: {node: {type: string}, arrivals: {$ref: "#/components/schemas/Count"}}
        hints: {type: array, items: {type: string}, description: Event types that look like typing errors.}
        gaps: {type: array, items: {type: string}, description: Why the key may have events that are not shown.}
        events: {type: array, items: {$ref: "#/components/schemas/GraphEvent"}, description: In causal order.}
        awaited:
          type: array
          items:
            type: object
            required: [event, text]
            properties:
              event: {$ref: "#/components/schemas/Place"}
              last_node: {type: string, description: Where its source last sent an event of this key.}
              text: {type: string}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}, description: The worst first.}
    Place: {type: integer, minimum: 0, description: An index into an explanation's events.}
    GraphEvent:
      type: object
      required: [source, seq, state, follows]
      properties:
        source: {type: string}
        seq: {$ref: "#/components/schemas/Count"}
        run: {type: integer, description: "It stands for this many absent events, up to seq."}
        state: {type: string, enum: [ready, waiting, missing, dropped, expired, unreachable]}
        type: {type: string}
        follows: {type: array, items: {$ref: "#/components/schemas/Place"}}
        attrs: {type: string, description: "JSON text, cut short if it is long."}
        nodes: {$ref: "#/components/schemas/Names"}
        at: {type: string, format: date-time}
        conflict: {type: boolean}
        unsure: {type: boolean, description: "It may have more past than is recorded, as may all that follow it."}
        doubt: {type: string, description: "The call at which that doubt began, such as `front -> tax:8400`."}
    Finding:
      type: object
      required: [rule, outcome, causes, marks]
      properties:
        rule: {type: string}
        shadow: {type: boolean}
        annotations: {type: object, additionalProperties: {type: string}}
        definition: {type: string}
        trigger: {$ref: "#/components/schemas/EventID"}
        outcome: {type: string, enum: [violated, inconclusive, pending, satisfied]}
        verdict_id: {type: string}
        resolution: {$ref: "#/components/schemas/Resolution"}
        reason: {type: string}
        settled: {type: boolean}
        message: {type: string}
        causes:
          type: array
          items:
            type: object
            required: [kind, text]
            properties:
              kind:
                type: string
                enum: [never_happened, afterwards, unlinked, wrong_order, guard, where, assert, intervened, out_of_sight, matched, late, awaiting, no_start, undetermined]
              text: {type: string}
              step: {type: string, description: "With never_happened: the term of the rule that no event fits. With awaiting: the one that is expected."}
              within: {type: string, description: "With awaiting: the time that the rule allows."}
              before: {type: integer, description: "With never_happened: the place in events of the one that the step should precede."}
              after: {type: integer, description: "With never_happened or awaiting in an expect rule: the place of the trigger, which the step should follow."}
              link:
                type: object
                required: [from, to]
                properties: {from: {$ref: "#/components/schemas/Place"}, to: {$ref: "#/components/schemas/Place"}}
        marks:
          type: array
          items:
            type: object
            required: [event, role]
            properties:
              event: {$ref: "#/components/schemas/Place"}
              role: {type: string, enum: [trigger, step, offender, awaited]}
    Trace:
      type: object
      required: [events, unreachable]
      properties:
        events:
          type: array
          description: One entry for each arrival, repeats included.
          items:
            type: object
            required: [node, at, event]
            properties:
              node: {type: string}
              at: {type: string, format: date-time, description: By that node's clock.}
              event: {$ref: "#/components/schemas/Event"}
              resolved: {$ref: "#/components/schemas/Event"}
        unreachable: {$ref: "#/components/schemas/Names"}
        truncated: {$ref: "#/components/schemas/Names"}
    RulesPut:
      type: object
      required: [version, set, set_version, added, changed, removed]
      properties:
        version: {type: integer, description: The newest version of all rules.}
        set: {type: string}
        set_version: {type: integer, description: "The version in which the set was last put, or 0 if there is no such set."}
        etag: {type: string, description: "The set's ETag at that version, without its quotes, if that is more than the version."}
        dry_run: {type: boolean}
        added: {$ref: "#/components/schemas/RuleChanges"}
        changed: {$ref: "#/components/schemas/RuleChanges"}
        removed: {$ref: "#/components/schemas/RuleChanges"}
        older_keys: {type: integer, description: "The live keys that have other rules of this set, if they could be counted."}
        entities_removed: {$ref: "#/components/schemas/Names"}
        ended_elsewhere: {$ref: "#/components/schemas/Names"}
    RuleChanges:
      type: array
      items:
        type: object
        required: [entity]
        properties:
          entity: {type: string}
          rule: {type: string, description: "Without it, the change is in the entity's own fields."}
          before: {type: string}
          after: {type: string}
    RuleSets:
      type: object
      required: [sets]
      properties:
        sets:
          type: array
          items:
            type: object
            required: [name, entities, latest]
            properties:
              name: {type: string}
              entities: {$ref: "#/components/schemas/Names"}
              latest: {$ref: "#/components/schemas/Revision"}
              etag: {type: string, description: "The set's ETag, without its quotes, if that is more than the version."}
    RuleSetHistory:
      type: object
      required: [revisions]
      properties:
        etag: {type: string, description: "The set's ETag, without its quotes, if that is more than the version."}
        revisions: {type: array, description: The newest first., items: {$ref: "#/components/schemas/Revision"}}
        deleted: {type: boolean, description: The newest was a deletion.}
        withdrawals:
          type: array
          description: The last of each rule, the newest first.
          items:
            type: object
            required: [version, time, change, set, entity, rule]
            properties:
              version: {$ref: "#/components/schemas/Count"}
              time: {type: string, format: date-time}
              change: {type: string, enum: [withdraw]}
              by: {type: string, description: As in a revision.}
              set: {type: string}
              entity: {type: string}
              rule: {type: string}
    Revision:
      type: object
      required: [version, added, changed, removed]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time, description: A release without rule sets recorded no time and no counts.}
        by: {type: string, description: "The token's name, `administrator` or `set:NAME`, if the node had tokens."}
        added: {$ref: "#/components/schemas/Count"}
        changed: {$ref: "#/components/schemas/Count"}
        removed: {$ref: "#/components/schemas/Count"}
        existing_keys: {type: boolean}
        rollback: {type: boolean, description: Whether the put undid an earlier one. It is absent if that is not known.}
    RulesVersions:
      type: object
      required: [version, in_use, shards_missing]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        shards_missing: {type: integer, description: The counts leave out this many shards.}
        in_use:
          type: array
          items:
            type: object
            required: [entity, version, monitors]
            properties:
              entity: {type: string}
              version: {$ref: "#/components/schemas/Count"}
              base: {type: integer, description: The version that they have but for the later puts for existing keys.}
              monitors: {$ref: "#/components/schemas/Count"}
    RulesStatus:
      type: object
      required: [version, rules, others, shards_missing, unreachable]
      properties:
        others: {$ref: "#/components/schemas/RuleCounts"}
        shards_missing: {type: integer, description: The counts leave out this many shards.}
        version: {$ref: "#/components/schemas/Count"}
        unreachable: {$ref: "#/components/schemas/Names"}
        rules:
          type: array
          items:
            type: object
            required: [entity, rule, kind, triggers, seen, unseen_types, satisfied, violated, inconclusive]
            properties:
              entity: {type: string}
              rule: {type: string}
              set: {type: string}
              shadow: {type: boolean}
              kind: {type: string, enum: [require, forbid, expect, never, assert, until]}
              triggers: {$ref: "#/components/schemas/Names"}
              seen: {type: boolean, description: "An event with one of the trigger's types has arrived, unless all may have gone to keys that lack the rule."}
              unseen_types: {$ref: "#/components/schemas/Names"}
              labels: {type: object, additionalProperties: {type: string}}
              judged: {type: integer, description: The verdicts that are satisfied or violated.}
              last_judged: {type: string, format: date-time}
              keys_not_covered: {type: integer, description: "The live keys that lack the rule as it is now, if they could be counted."}
              withdrawn: {type: boolean}
              satisfied: {$ref: "#/components/schemas/Count"}
              violated: {$ref: "#/components/schemas/Count"}
              inconclusive: {$ref: "#/components/schemas/Count"}
    Cluster:
      type: object
      required: [id, self, version, ready, leader, voters, nodes, shards, under_replicated, shards_unavailable, shards_lost, voters_behind, epochs, rules_version]
      properties:
        id: {type: string}
        self: {type: string, description: The node that answered.}
        version: {type: string}
        ready: {type: boolean}
        leader: {type: string, description: Empty while this node hears from none.}
        voters: {$ref: "#/components/schemas/Names"}
        nodes:
          type: array
          items:
            type: object
            required: [id, state, addr, voter, holds_shards, homes, seats]
            properties:
              id: {type: string}
              state: {$ref: "#/components/schemas/NodeState"}
              addr: {type: string}
              voter: {type: boolean}
              holds_shards: {type: boolean}
              homes: {$ref: "#/components/schemas/Count"}
              seats: {$ref: "#/components/schemas/Count"}
              zone: {type: string}
              slow: {type: string, enum: [disk, process, network], description: Why the node has stayed far slower than the others.}
              restarting: {type: boolean, description: It has announced a restart and keeps its seats.}
              room: {type: string, enum: [low, full], description: Set if its disk is short of room.}
              format: {type: integer, description: The newest that its release can work in.}
              reserve: {type: boolean, description: The cluster has enough nodes with shards without it.}
              cramped: {type: boolean, description: Its seats move to nodes with larger disks.}
              removed: {type: boolean, description: An operator has said that it is not coming back.}
              awaited: {type: boolean, description: It is down and expected back.}
              disk_needed: {type: boolean, description: Its disk may not be thrown away.}
              strays: {type: boolean, description: Its disk has monitors and verdicts which the cluster went on without.}
        shards: {$ref: "#/components/schemas/Count"}
        under_replicated: {type: integer, format: int64, minimum: 0, description: "Shards that are not fully copied, plus voters_behind. A node that hears no leader counts all shards."}
        shards_unavailable: {type: integer, format: int64, minimum: 0, description: "Shards that are not serving."}
        shards_lost: {type: integer, format: int64, minimum: 0, description: "Those of them that wait for a missing machine, or for `rove recover`."}
        format: {type: integer, description: The active format.}
        shards_full: {type: integer, description: "Shards that take no events, since a disk is full."}
        rules_unconfirmed: {type: array, items: {type: string}, description: The rule sets that must be put or confirmed before events are taken again.}
        shards_marking: {type: integer, description: "Shards that mark each new key, since it may be one that they lost."}
        voters_behind: {type: integer, format: int64, minimum: 0, description: "Voters that are down or behind, or must move for the group to outlive a zone."}
        epochs: {$ref: "#/components/schemas/Count"}
        rules_version: {$ref: "#/components/schemas/Count"}
        retain_ms: {type: integer, minimum: 1, description: "How long a repeated event is recognised. A sender must give up sooner."}
        retain_ms_of: {type: object, additionalProperties: {type: integer}, description: "The same for each entity with a shorter retention, if there are any, and under the empty name for all others."}
        problem: {type: string, description: "What is wrong, in plain words. Absent if all is well."}
    DropFilters:
      type: object
      required: [filters, shards_missing]
      properties:
        filters:
          type: array
          items:
            type: object
            required: [id, entity, keys, others_marked, ends_in_ms]
            properties:
              id: {type: string}
              entity: {type: string, description: Empty if it has keys of any entity.}
              keys: {type: integer, minimum: 0, description: An estimate of the keys that lost events.}
              others_marked: {type: number, minimum: 0, maximum: 1, description: An estimate of the share of the other keys that it marks too.}
              ends_in_ms: {$ref: "#/components/schemas/Count"}
        shards_missing: {$ref: "#/components/schemas/Count"}
    ClusterStats:
      type: object
      required: [nodes, read_at_ms]
      properties:
        read_at_ms: {type: integer, description: "When the counters were read, in Unix time by the answering node's clock."}
        nodes:
          type: array
          items:
            type: object
            required: [id, state, reachable]
            properties:
              id: {type: string}
              state: {$ref: "#/components/schemas/NodeState"}
              reachable: {type: boolean}
              stats: {$ref: "#/components/schemas/Stats"}
    Stats:
      type: object
      description: One node's counters since it started, and its gauges.
      properties:
        events_acked: {$ref: "#/components/schemas/Count"}
        events_retried: {$ref: "#/components/schemas/Count"}
        events_dropped: {$ref: "#/components/schemas/Count"}
        streams_broken_off: {$ref: "#/components/schemas/Count"}
        conflicts: {$ref: "#/components/schemas/Count"}
        events_waiting: {$ref: "#/components/schemas/Count"}
        keys_in_flight: {$ref: "#/components/schemas/Count"}
        resident: {$ref: "#/components/schemas/Count"}
        births: {$ref: "#/components/schemas/Count"}
        hops: {$ref: "#/components/schemas/Count"}
        hops_from: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        refolds: {$ref: "#/components/schemas/Count"}
        commits: {$ref: "#/components/schemas/Count"}
        homes: {$ref: "#/components/schemas/Count"}
        seats: {$ref: "#/components/schemas/Count"}
        subscribers: {$ref: "#/components/schemas/Count"}
        bad_messages: {$ref: "#/components/schemas/Count"}
        peer_sent_bytes: {$ref: "#/components/schemas/Count"}
        peers: {$ref: "#/components/schemas/Count"}
        syncs: {$ref: "#/components/schemas/Count"}
        sync_seconds: {type: number}
        disk:
          type: object
          description: In bytes, for a node with shards.
          required: [used, room]
          properties:
            used: {$ref: "#/components/schemas/Count"}
            room: {$ref: "#/components/schemas/Count"}
            growth:
              type: object
              description: Absent until the node has had the same seats for a minute.
              required: [per_day, levels_off_from, levels_off_by]
              properties:
                per_day: {type: integer}
                levels_off_from: {$ref: "#/components/schemas/Count"}
                levels_off_by: {$ref: "#/components/schemas/Count"}
        verdicts_published: {$ref: "#/components/schemas/Count"}
    Error:
      type: object
      required: [code, error]
      properties:
        code:
          type: string
          enum: [bad_request, bad_event, unknown_entity, bad_rules, bad_cursor, unauthorized, forbidden, not_found,
            method_not_allowed, cursor_gone, precondition_failed, too_large, unsupported_encoding, busy, not_ready, unavailable]
        error: {type: string, description: The cause in plain words.}
        line: {type: integer, description: "The first bad line of the body, from 1."}
        cursor: {type: string, description: "With cursor_gone: resumes with every unread verdict that the cluster still has."}
        mistakes:
          type: array
          description: Everything that is wrong with a rules file.
          items:
            type: object
            required: [line, column, message]
            properties:
              line: {type: integer}
              column: {type: integer}
              rule: {type: string}
              message: {type: string}
              hint: {type: string}
