export { type Attrs, Client, type TokenText } from "./client.js";
export type { Clock, EventID } from "./clock.js";
export { all, currentToken, fork } from "./flow.js";
export type { StampedEvent } from "./frames.js";
export { fetcher, handler, HEADER } from "./http.js";
export { JOIN_TYPE, type Receipt, type Stats } from "./ledger.js";
export { type Options, RoveError } from "./options.js";
export { Token } from "./token.js";
