//! The Redis wire format, RESP2 and RESP3.
