// The classes are ioredis's in all but what they send.
export { Cluster, Redis } from "ioredis";

/** The request may or may not have run. */
export class UncertainError extends Error {}
