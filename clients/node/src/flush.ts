import { AsyncLocalStorage } from "node:async_hooks";

/**
 * The transform whose `flush` the running code is, or follows from. That code has heard the end of all that came in,
 * whatever later buffers hold, although it shares its flow with their reader.
 */
export const flushing = new AsyncLocalStorage<object>();
